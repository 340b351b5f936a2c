package media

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

// copySet has a bit for each copy of a packet. Those after the eighth share one.
type copySet uint8

const firstCopy copySet = 1

func (c copySet) count() int { return bits.OnesCount8(uint8(c)) }

// delivery is what became of one packet for one subscriber.
type delivery struct {
	sentAt time.Duration // of the last copy
	// transportSeq is the first copy's, which audio repeats.
	transportSeq uint16
	state        deliveryState
	last         copySet
	// Reports are still to cover the flying copies. Those on the unknown ones were lost.
	flying, unknown copySet
	// suspected are flying copies that a report would have covered, had they arrived.
	suspected copySet
	// overtaken says that later packets went first, so a NACK may have crossed this one.
	overtaken bool
}

// nextCopy is the bit that the next send takes.
func (d *delivery) nextCopy() copySet {
	return max(d.last<<1, d.last, firstCopy)
}

func (d *delivery) onSent(now time.Duration) {
	d.state, d.sentAt, d.last = sent, now, d.nextCopy()
	d.flying |= d.last
}

// ruleOut takes word that these copies did not arrive, and reports whether none is left that may have.
func (d *delivery) ruleOut(copies copySet) bool {
	d.flying &^= copies
	d.unknown &^= copies
	return d.flying|d.unknown == 0
}

// nacked returns the copies that a NACK shows to be lost: all that it cannot have crossed.
func (d *delivery) nacked(now, rtt time.Duration) copySet {
	switch {
	case now-d.sentAt >= rtt:
		return d.flying | d.unknown
	case d.overtaken:
		return d.unknown
	}
	return d.unknown | firstCopy
}
