package bwe

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

// journal/moving-links.md has what each rule here gains.
const (
	// A link has moved if a packet has waited movedWait, while it carried under backAt of what it did, and that queue has gone. Both rates are of a motionSpan.
	// It is restless if that was a convincingQueue, and stays so for as long as it moves.
	movedWait, motionSpan = 100 * ms, 200 * ms
	// thinAfter is how long a link may be full at under leastFloor, and still be in a dip.
	thinAfter = time.Second
	// restlessFill is the part of its usual limit that the publisher on such a link is given.
	restlessFill = 0.5
)

// Motion is how much a link's rate has changed in the last limitMemory.
type Motion uint8

// The kinds, from the calmest.
const (
	Steady Motion = iota
	Moved
	Restless
)

// motionMeter tells a queue that the link has built by slowing down from one that the sender has built by sending too much.
type motionMeter struct {
	motion  Motion
	slow    bool // the queue of the last move has yet to go
	bytes   int
	span    time.Duration // in which they arrived
	busy    time.Duration // the part of that in which the link had a packet waiting
	age     time.Duration // A shared link moves as its people join or change relays, and their group takes seconds to find.
	longest time.Duration // wait since the last move
	stuck   time.Duration // for how long packets have come through an unbearableQueue
	thin    time.Duration // for how long it has been full at under leastFloor
	carried unit.Rate     // the most in a span since the last move, fading

	judgedAt, movedAt, restlessAt time.Duration // times of sending, or zero
}

// add takes a packet that has arrived a gap after the one that was sent just before it.
func (m *motionMeter) add(sent, gap, waited time.Duration, size int) {
	if m.bytes, m.span, m.busy = m.bytes+size, m.span+gap, m.busy+min(gap, waited); m.span < motionSpan {
		return
	}
	if m.stuck += motionSpan; waited < unbearableQueue {
		m.stuck = 0
	}
	carries := unit.RateOf(m.bytes, m.busy)
	if m.thin += motionSpan; waited < congestedQueue || carries > leastFloor {
		m.thin = 0
	}
	if m.slow && waited < congestedQueue { // A route that has grown looks the same until then.
		if m.slow, m.movedAt = false, sent; m.longest > convincingQueue {
			m.restlessAt = sent
		}
	}
	m.age += m.span
	if !m.slow && m.age > baseSpan && waited > movedWait && carries < m.carried*backAt {
		if m.motion == Restless {
			m.restlessAt = sent
		}
		m.slow, m.carried, m.longest = true, 0, 0
	}
	m.longest = max(m.longest, waited)
	m.judgedAt = sent
	m.lapse(sent)
	m.carried = max(unit.RateOf(m.bytes, m.span), m.carried.Times(1-float64(m.span)/float64(limitMemory)))
	m.bytes, m.span, m.busy = 0, 0, 0
}

// lapse takes the time on the sender's clock, whether packets come or not.
func (m *motionMeter) lapse(now time.Duration) {
	within := func(at time.Duration) bool { return at != 0 && now-at < limitMemory }
	switch {
	case within(m.restlessAt):
		m.motion = Restless
	case within(m.movedAt):
		m.motion = Moved
	default:
		m.motion = Steady
	}
	if !within(m.judgedAt) { // A camera that comes back would otherwise end a move of long ago.
		m.slow, m.carried = false, 0
	}
}

// ownsQueue is false on TCP, whose stalls look like moves, and in a group.
func (c *controller) ownsQueue() bool {
	return !c.delay.ordered && !c.delay.spread && !c.delay.overTCP && c.share.Rate == 0
}

// Motion is that of the link in this direction.
func (c *controller) Motion() Motion {
	if !c.ownsQueue() {
		return Steady
	}
	return c.delay.motion.motion
}

// MayWindow reports whether a window would keep the link's queue short. Behind a download's, it would never open.
// And an unbearableQueue that lasts for as long again is made of what passes the window.
// On a link that stays thin, the window's own queue would stand, and pass for a download's.
// A lossy link's cover would break at the ladder's pace, so there both may last twice as long.
func (e *Estimator) MayWindow(lossy bool) bool {
	thin, stuck := e.delay.motion.thin, e.delay.motion.stuck
	if lossy {
		thin, stuck = thin/2, stuck/2
	}
	return e.ownsQueue() && e.rival.floor == 0 && thin < thinAfter && stuck < unbearableQueue
}

// Clogged reports a restless link that is thin, and whose own queue would make any video late. Beside video, it would take seconds to drain.
// Without sound no report would follow, so that holds only for as long as the queue is.
func (e *Estimator) Clogged(now time.Duration) bool {
	return e.delay.queue > max(convincingQueue, now-e.updatedAt) && e.estimate < leastFloor && e.Motion() == Restless && !e.HasRival()
}

// EmptyRTT is the round trip with no queue. It follows a route that has changed.
func (e *Estimator) EmptyRTT() time.Duration { return min(e.roundTrip.current, e.roundTrip.previous) }

// followLink returns to the rate of the packet trains, as an uplink does, and reports whether the estimate was below that.
// Only a window makes it safe: the link may be slow again before a report says so.
func (e *Estimator) followLink(elapsed time.Duration) bool {
	link := min(e.trains.rate(e.delay.lastArrival), 2*ample)
	if !e.windowed || e.congested || link <= e.estimate {
		return false
	}
	e.set(min(link, e.estimate+link.Times(float64(elapsed)/float64(returnTime))), byLinkRate)
	return true
}

// WithMargin lowers the limit of a restless uplink, whose video would otherwise have its usual rate. The relay can put no window
// before that queue. So the limit also falls with the queue, and with each moment that the link has been silent.
// spared is the part of the link that its repair leaves.
func (u *Uplink) WithMargin(limit, usual, spared unit.Rate, silent time.Duration) unit.Rate {
	if u.Motion() != Restless {
		return limit
	}
	limit *= restlessFill * spared
	if waited := u.delay.queue + silent - uplinkQueue; waited > 0 {
		limit = min(limit, usual).Times(1 - float64(waited)/float64(unbearableQueue))
	}
	return max(limit, MinPublish)
}
