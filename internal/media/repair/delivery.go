package repair

import (
	"math/bits"
	"time"
)

type deliveryState uint8

const (
	skipped   deliveryState = iota // nothing more will be sent
	awaited                        // missing on the uplink
	queued                         // arrived out of order, and not yet sent
	sent                           // some copy may have arrived
	lost                           // no copy did
	delivered                      // one did
)

// Copies has a bit for each copy of a packet. Those after the eighth share one.
type Copies uint8

// FirstCopy is the one that spends no token.
const FirstCopy Copies = 1

func (c Copies) count() int { return bits.OnesCount8(uint8(c)) }

// delivery is what became of one packet for one subscriber.
type delivery struct {
	seq    int64
	sentAt time.Duration // of the last copy
	// transportSeq is the first copy's, which audio repeats.
	transportSeq uint16
	state        deliveryState
	last         Copies
	// Reports are still to cover the flying copies. Those on the unknown ones were lost.
	flying, unknown Copies
	// suspected are flying copies that a report would have covered, had they arrived.
	suspected Copies
	// overtaken says that later packets went first, so a NACK may have crossed this one.
	overtaken bool
	// asked says that a NACK for it has been neither answered nor counted as refused.
	asked bool
}

// untroubled reports a packet that was sent once and in order, and that no word speaks against.
func (d *delivery) untroubled() bool {
	return d.last == FirstCopy && d.flying&^d.suspected != 0 && !d.overtaken
}

// nextCopy is the bit that the next send takes.
func (d *delivery) nextCopy() Copies {
	return max(d.last<<1, d.last, FirstCopy)
}

func (d *delivery) onSent(now time.Duration) {
	d.state, d.sentAt, d.last, d.asked = sent, now, d.nextCopy(), false
	d.flying |= d.last
}

// ruleOut takes word that these copies did not arrive, and reports whether none is left that may have.
func (d *delivery) ruleOut(copies Copies) bool {
	d.flying &^= copies
	d.unknown &^= copies
	return d.flying|d.unknown == 0
}

// nacked returns the copies that a NACK shows to be lost: all that it cannot have crossed.
func (d *delivery) nacked(now, rtt time.Duration) Copies {
	switch {
	case now-d.sentAt >= rtt:
		return d.flying | d.unknown
	case d.overtaken:
		return d.unknown
	}
	return d.unknown | FirstCopy
}
