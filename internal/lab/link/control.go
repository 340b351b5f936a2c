package link

import (
	"math"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

const (
	initialWindow = 10
	minWindow     = 2
	// maxWindow is a receive window of 6 MB, Linux's default limit.
	maxWindow = 4096
)

// control is a download's congestion control, in packets. journal/downloads.md compares each with the kernel's.
type control interface {
	// allows is how many packets may be in flight, and the least time between two.
	allows(now time.Duration) (window int, gap time.Duration)
	// learn takes a packet's fate, the packets delivered so far, and those still in flight.
	learn(now time.Duration, p flowPacket, delivered, flying int)
}

func newControl(kind scenario.Control, flow int) control {
	start := lossBased{window: initialWindow, slowStart: true, cutAt: -1}
	switch kind {
	case scenario.Cubic:
		return &cubic{lossBased: start}
	case scenario.BBR:
		return &bbr{phase: 2 * flow}
	default:
		return &reno{start}
	}
}

// lossBased grows until the queue drops a packet.
type lossBased struct {
	window    float64
	slowStart bool
	cutAt     time.Duration
}

func (c *lossBased) allows(time.Duration) (int, time.Duration) { return int(c.window), 0 }

// follow keeps a share of the window at a new loss, and otherwise grows it.
func (c *lossBased) follow(now time.Duration, p flowPacket, keeps, growth float64) (cut bool) {
	switch cut = !p.delivered && p.sentAt > c.cutAt; {
	case cut:
		c.window, c.slowStart, c.cutAt = max(minWindow, c.window*keeps), false, now
	case p.delivered && c.slowStart:
		c.window = min(maxWindow, c.window+1)
	case p.delivered:
		c.window = min(maxWindow, c.window+growth)
	}
	return cut
}

type reno struct{ lossBased }

func (r *reno) learn(now time.Duration, p flowPacket, _, _ int) { r.follow(now, p, 0.5, 1/r.window) }

// cubic follows RFC 9438, without HyStart.
type cubic struct {
	lossBased
	top, friendly float64 // the window before the last cut, and what Reno's rate would need
}

func (c *cubic) learn(now time.Duration, p flowPacket, _, _ int) {
	const scale, keeps = 0.4, 0.7
	before := c.window
	t := (now - c.cutAt).Seconds() - math.Cbrt(c.top*(1-keeps)/scale)
	c.friendly += 3 * (1 - keeps) / (1 + keeps) / before
	target := min(max(c.top+scale*t*t*t, before), 1.5*before)
	if c.follow(now, p, keeps, max((target-before)/before, min(c.friendly-before, 1))) {
		c.top, c.friendly = before, c.window
	}
}

// bbr is an outline of BBR's first version. It paces at the best recent rate of delivery. For a round after a loss, it sends only as many packets as arrive.
type bbr struct {
	rates             [10]float64 // the best of each recent round, in packets a second
	round, roundEnds  int
	plateau           float64 // it starts up until three rounds have added little to that
	flatRounds, phase int
	phaseAt           time.Duration
	leastRTT, leastAt time.Duration
	drainsUntil       time.Duration
	lostAt            time.Duration
	conserved         int // the window of that round, or zero
}

const (
	bbrStartGain, bbrWindowGain = 2.89, 2
	bbrStartRounds              = 3
	// Linux adds room for its batches to the window.
	bbrLeastWindow, bbrHeadroom = 4, 6
	bbrDrainEvery, bbrDrainFor  = 10 * time.Second, 200 * time.Millisecond
)

var bbrGains = [...]float64{0.75, 1, 1, 1, 1, 1, 1, 1.25}

func (b *bbr) allows(now time.Duration) (int, time.Duration) {
	rate := slices.Max(b.rates[:])
	if rate == 0 {
		return initialWindow, 0
	}
	paceGain, windowGain := bbrGains[b.phase%len(bbrGains)], float64(bbrWindowGain)
	if b.flatRounds < bbrStartRounds {
		paceGain, windowGain = bbrStartGain, bbrStartGain
	}
	window := min(int(windowGain*rate*b.leastRTT.Seconds())+bbrHeadroom, maxWindow)
	if b.conserved > 0 {
		window = min(window, b.conserved)
	}
	if now < b.drainsUntil {
		window = bbrLeastWindow
	}
	return window, time.Duration(float64(time.Second) / (paceGain * rate))
}

func (b *bbr) learn(now time.Duration, p flowPacket, delivered, flying int) {
	if p.sentAt > b.lostAt {
		b.conserved = 0
	}
	if !p.delivered {
		if b.conserved == 0 {
			b.lostAt = now
		}
		b.conserved = max(flying, 1)
		return
	}
	rtt := now - p.sentAt
	expired := b.leastRTT != 0 && now-b.leastAt > bbrDrainEvery
	if expired {
		b.drainsUntil = now + rtt + bbrDrainFor
	}
	if expired || b.leastRTT == 0 || rtt < b.leastRTT {
		b.leastRTT, b.leastAt = rtt, now
	}
	if p.deliveredBefore >= b.roundEnds {
		b.flatRounds++
		if best := slices.Max(b.rates[:]); b.flatRounds <= bbrStartRounds && best >= 1.25*b.plateau {
			b.plateau, b.flatRounds = best, 0
		}
		b.round, b.roundEnds = (b.round+1)%len(b.rates), delivered
		b.rates[b.round] = 0
	}
	b.rates[b.round] = max(b.rates[b.round], float64(delivered-p.deliveredBefore)/rtt.Seconds())
	if now-b.phaseAt > b.leastRTT {
		b.phase, b.phaseAt = b.phase+1, now
	}
}
