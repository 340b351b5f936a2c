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
)

// Sound is how a microphone is sent.
type Sound int

// The sounds. Lean has no more bytes than Plain.
const (
	Plain Sound = iota
	Lean
	Full
	Dense
)

var sounds = [...]struct {
	opusBps   int
	distances []time.Duration
}{
	Plain: {64_000, nil},
	Lean:  {20_000, []time.Duration{60 * ms, 140 * ms}},
	Full:  {24_000, []time.Duration{40 * ms, 100 * ms, 140 * ms}},
	Dense: {16_000, []time.Duration{20 * ms, 40 * ms, 80 * ms, 120 * ms, 140 * ms, 180 * ms}},
}

// OpusBps is the encoder's rate.
func (s Sound) OpusBps() int { return sounds[s].opusBps }

// Distances says, in rising order, how much older the frames are that each packet repeats.
func (s Sound) Distances() []time.Duration { return sounds[s].distances }

// Listener is the way from a microphone to one other person.
type Listener struct{ way, worseLink Path }

// Lossy reports whether it calls for copies.
func (l *Listener) Lossy() bool { return l.way.Loss > 0 }

// Next takes a report, and returns the sound that follows this one. Others counts who else is there. An absent listener's link is nil.
func (s Sound) Next(own *Link, others int, listeners iter.Seq2[*Listener, *Link]) Sound {
	besideBps := pictureBps
	if s == Lean {
		besideBps += regainBps
	}
	lacksRoom := func(l *Link, voices int) bool { return l.LimitBps > 0 && l.LimitBps < besideBps+voices*voiceBps }
	lossy, heavy, short := false, false, lacksRoom(own, 1)
	for listener, link := range listeners {
		var worse *Link
		if link != nil {
			worse, short = &Link{UpLoss: max(own.UpLoss, link.DownLoss)}, short || lacksRoom(link, others)
		}
		listener.worseLink.Update(worse, &Link{})
		listener.way.Update(own.Weighed(nearRTT, 2, mostForDistance), link.Weighed(nearRTT, 2, mostForDistance))
		lossy, heavy = lossy || listener.Lossy(), heavy || listener.worseLink.Loss > heavyAbove
	}
	switch {
	case !lossy:
		return Plain
	case short:
		return Lean
	case heavy:
		return Dense
	}
	return Full
}
