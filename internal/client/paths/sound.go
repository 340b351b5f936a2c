package paths

import (
	"iter"
	"time"
)

const (
	ms = time.Millisecond

	heavyAbove = 0.1
	// Beyond nearRTT, resends come too late for the sound, and a link's loss counts for up to mostForDistance times as much.
	nearRTT, mostForDistance = 80 * ms, 3
	// A link has room for full copies if it carries them for each voice beside a picture.
	voiceBps, pictureBps = 150_000, 525_000
	// One that has lacked that room needs regainBps more.
	regainBps = 125_000
	// On a link under thinBps, plain sound leaves too little to drain a queue. Such a link mostly dips again, so that is kept in mind for thinReports.
	// An uplink's estimate is lower for the same link, and dips for a policer too.
	thinBps, thinUplinkBps, thinReports = 330_000, 200_000, 10
)

// Sound is how a microphone is sent.
type Sound int

// The sounds. Lean has no more bytes than Plain, and Thin and Sparse have fewer.
const (
	Plain Sound = iota
	Lean
	Full
	Dense
	Thin
	Sparse
)

var sounds = [...]struct {
	opusBps   int
	distances []time.Duration
}{
	Plain:  {64_000, nil},
	Lean:   {20_000, []time.Duration{60 * ms, 140 * ms}},
	Full:   {24_000, []time.Duration{40 * ms, 100 * ms, 140 * ms}},
	Dense:  {16_000, []time.Duration{20 * ms, 40 * ms, 80 * ms, 120 * ms, 140 * ms, 180 * ms}},
	Thin:   {20_000, nil},
	Sparse: {16_000, []time.Duration{80 * ms}},
}

// OpusBps is the encoder's rate.
func (s Sound) OpusBps() int { return sounds[s].opusBps }

// Distances says, in rising order, how much older the frames are that each packet repeats.
func (s Sound) Distances() []time.Duration { return sounds[s].distances }

// Listener is the way from a microphone to one other person.
type Listener struct {
	way, worseLink Path
	thinFor        int // reports
}

// Lossy reports whether it calls for copies.
func (l *Listener) Lossy() bool { return l.way.Loss > 0 }

// Next takes a report, and returns the sound that follows this one. Others counts who else is there. An absent listener's link is nil.
func (s Sound) Next(own *Link, others int, listeners iter.Seq2[*Listener, *Link]) Sound {
	besideBps := pictureBps
	if s == Lean || s == Sparse {
		besideBps += regainBps
	}
	lacksRoom := func(l *Link, voices int) bool { return l.LimitBps > 0 && l.LimitBps < besideBps+voices*voiceBps }
	isThin := func(l *Link, bps int) bool { return l != nil && l.LimitBps > 0 && l.LimitBps < bps }
	lossy, heavy, thin, short := false, false, false, lacksRoom(own, 1)
	for listener, link := range listeners {
		var worse *Link
		if link != nil {
			worse, short = &Link{UpLoss: max(own.UpLoss, link.DownLoss)}, short || lacksRoom(link, others)
		}
		listener.worseLink.Update(worse, &Link{})
		listener.way.Update(own.Weighed(nearRTT, 2, mostForDistance), link.Weighed(nearRTT, 2, mostForDistance))
		if listener.thinFor--; isThin(own, thinUplinkBps) || isThin(link, thinBps) {
			listener.thinFor = thinReports
		}
		lossy, heavy, thin = lossy || listener.Lossy(), heavy || listener.worseLink.Loss > heavyAbove, thin || listener.thinFor > 0
	}
	switch {
	case thin && lossy:
		return Sparse
	case thin:
		return Thin
	case !lossy:
		return Plain
	case short:
		return Lean
	case heavy:
		return Dense
	}
	return Full
}
