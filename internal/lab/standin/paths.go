package standin

import (
	"math"
	"slices"
	"time"
)

// This file follows paths.js, copies.js and buffer.js in web/sdk: what the SDK does about measured loss.

const (
	ms = time.Millisecond

	lossyAbove, cleanBelow         = 0.04, 0.015
	heavyAbove                     = 0.1
	badReports, ofReports          = 2, 3
	reportsKept, cleanForEachLossy = 15, 2
	// Beyond nearRTT, resends come too late for the sound, and a link's loss counts for up to mostForDistance times as much.
	nearRTT, mostForDistance = 80 * time.Millisecond, 3
	// Beyond waitNearRTT, a link's loss also counts for up to mostForWait times as much in how long a viewer waits.
	waitNearRTT, mostForWait = 110 * time.Millisecond, 1.4
	// A link has room for full copies if it carries them for each voice beside a picture.
	voiceBps, pictureBps = 150_000, 525_000
	// One that has lacked that room needs regainBps more.
	regainBps = 125_000

	// A frame of the small encoding is shown once the large one has stalled for coverAfter,
	// and coverLag later than the large one's would have been.
	coverAfter, coverLag = 170 * time.Millisecond, 20 * time.Millisecond
)

// sound is how a microphone is sent.
type sound struct {
	share  float64         // of the plain rate, for each frame
	copies []time.Duration // each packet also has the frames from so long before
}

const (
	plainSound = iota
	leanSound
	fullSound
	denseSound
)

var sounds = [...]sound{
	plainSound: {1, nil},
	leanSound:  {20.0 / 64, []time.Duration{60 * ms, 140 * ms}},
	fullSound:  {24.0 / 64, []time.Duration{40 * ms, 100 * ms, 140 * ms}},
	denseSound: {16.0 / 64, []time.Duration{20 * ms, 40 * ms, 80 * ms, 120 * ms, 140 * ms, 180 * ms}},
}

// Link is what a relay has measured of one person's link since its last report.
type Link struct {
	DownLoss, UpLoss float64
	RTT              time.Duration
	// LimitBps is the estimate of a link that is too small, or zero. A person's own is that of their uplink.
	LimitBps int
}

// forSound returns the link with its losses weighed by its distance.
func (l *Link) forSound() *Link { return l.weighed(nearRTT, 2, mostForDistance) }

// forWait does the same for a viewer's buffer.
func (l *Link) forWait() *Link { return l.weighed(waitNearRTT, 1, mostForWait) }

func (l *Link) weighed(near time.Duration, power, most float64) *Link {
	if l == nil {
		return nil
	}
	weight := min(max(math.Pow(float64(l.RTT)/float64(near), power), 1), most)
	return &Link{DownLoss: weight * l.DownLoss, UpLoss: weight * l.UpLoss}
}

// orWorse returns a link that loses, upwards, what the worse of the two on the way to another does.
func (l *Link) orWorse(to *Link) *Link {
	if to == nil {
		return nil
	}
	return &Link{UpLoss: max(l.UpLoss, to.DownLoss)}
}

func (l *Link) lacksRoomFor(voices, besideBps int) bool {
	return l.LimitBps > 0 && l.LimitBps < besideBps+voices*voiceBps
}

// lossPath is the way from one person, through the relay, to another.
type lossPath struct {
	losses []float64
	loss   float64 // while it is lossy, and else zero
}

func (p *lossPath) update(from, to *Link) {
	var loss float64
	if from != nil && to != nil {
		loss = math.Hypot(from.UpLoss, to.DownLoss)
	}
	keep := reportsKept
	if p.loss == 0 {
		keep = ofReports
	}
	p.losses = append(p.losses, loss)
	p.losses = p.losses[max(0, len(p.losses)-keep):]
	if p.loss == 0 {
		bad := slices.DeleteFunc(slices.Clone(p.losses), func(loss float64) bool { return loss <= lossyAbove })
		if len(bad) < badReports {
			return
		}
		p.losses = bad
	}
	mean, spell := 0.0, 0
	for i, loss := range p.losses {
		if mean += loss / float64(len(p.losses)); loss > cleanBelow {
			spell = i + 1
		}
	}
	if p.loss = 0; mean > cleanBelow && len(p.losses)-spell < cleanForEachLossy*spell {
		p.loss = mean
	}
}

// bufferTarget is how long a camera's frames are held after their usual arrival, at the least.
func (p *lossPath) bufferTarget() time.Duration {
	const base, perLoss, least, most = 100, 730, 190, 270
	if p.loss == 0 {
		return 0
	}
	return time.Duration(min(max(base+perLoss*p.loss, least), most)) * time.Millisecond
}

// Report gives a Browser the relay's word on everyone's links, in the order in which they
// were added, and nil for anyone absent. It may change which cameras the person Covers.
func (p *Person) Report(links []*Link) {
	if p.demand.requested = 0; !p.camera.media.Browser || p.camera.media.NoWorker {
		return
	}
	own, others := links[p.index], -1
	for _, link := range links {
		if link != nil {
			others++
		}
	}
	besideBps := pictureBps
	if p.microphone.sound == leanSound {
		besideBps += regainBps
	}
	lossy, heavy, short := false, false, own.lacksRoomFor(1, besideBps)
	for i, v := range p.views {
		if v != nil {
			v.worseLink.update(own.orWorse(links[i]), &Link{})
			v.to.update(own.forSound(), links[i].forSound())
			v.from.update(links[i].forWait(), own.forWait())
			lossy, heavy = lossy || v.to.loss > 0, heavy || v.worseLink.loss > heavyAbove
			short = short || links[i] != nil && links[i].lacksRoomFor(others, besideBps)
		}
	}
	switch {
	case !lossy:
		p.microphone.sound = plainSound
	case short:
		p.microphone.sound = leanSound
	case heavy:
		p.microphone.sound = denseSound
	default:
		p.microphone.sound = fullSound
	}
}
