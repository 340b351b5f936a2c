package bwe

import (
	"cmp"
	"time"

	"github.com/brightbay/brightrelay/internal/media/bottleneck"
	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// A member of a group that shares a link reports what it sees, and is told its share: see package bottleneck.

// sampler gathers a bottleneck.Sample.
type sampler struct {
	delays         time.Duration // their sum beyond least
	timed          int
	lost, received int
	// base outlasts the delayMeter's, for which a queue that fills at once can pass for a longer route.
	base  minimum
	least time.Duration // as of the last sample
}

func (s *sampler) count(lost, received int) { s.lost, s.received = s.lost+lost, s.received+received }

func (s *sampler) addWait(m *delayMeter) {
	delay := m.lastArrival - m.lastSent
	if !s.base.started {
		s.least = delay
	}
	s.base.add(m.lastSent, delay, limitMemory)
	s.delays += delay - (m.last - m.least) - s.least // Jitter and the packet's own frame are left out.
	s.timed++
}

func (s *sampler) leastDelay() time.Duration { return min(s.base.current, s.base.previous) }

func (s *sampler) take(arrived *meter.Rate) bottleneck.Sample {
	least := s.leastDelay()
	sample := bottleneck.Sample{
		Wait: max(0, s.delays/time.Duration(max(s.timed, 1))+s.least-least), Fell: max(0, s.least-least), Lost: s.lost, Sent: s.lost + s.received,
	}
	if spans := min(arrived.Rolled(), meter.Spans/2); spans > 0 {
		sample.Rate = arrived.Over(spans)
	}
	*s = sampler{base: s.base, least: least}
	return sample
}

// TakeSample returns what the link has shown since the last call.
func (e *Estimator) TakeSample() bottleneck.Sample { return e.sampler.take(&e.arrived) }

// TakeSample returns what the link has shown since the last call.
func (u *Uplink) TakeSample() bottleneck.Sample { return u.sampler.take(&u.received) }

// Upkeep measures what arrives, and lets a motion lapse.
func (e *Estimator) Upkeep(now time.Duration) {
	e.arrived.Roll()
	e.delay.motion.lapse(now)
}

// SetShare takes the word of the link's group. One that lets go of a link has found it to be another's, or roomy again.
// The estimate is then free, as far as the link's own rate is not known to be low.
func (e *Estimator) SetShare(now time.Duration, share bottleneck.Share) {
	if share.Rate == 0 && e.leavesToGroup() && !e.rival.pairs.thin() {
		e.limitedAt, e.limitedTo = 0, 0
	}
	e.share = share
	e.holdToShare(now)
}

// SetShare is the same for an uplink.
func (u *Uplink) SetShare(now time.Duration, share bottleneck.Share) {
	if share.Rate == 0 && u.leavesToGroup() {
		u.raise(min(ample, u.Link()), byShare)
	}
	u.share = share
	u.holdToShare(now)
}

// Shared reports whether the estimate is a share of a link.
func (e *Estimator) Shared() bool { return e.leavesToGroup() }

// SharedLinkFull reports whether that link has no room for precautions.
func (e *Estimator) SharedLinkFull() bool { return e.share.Full }

// sharedPace lets frames and repairs leave faster than the share, since the members' bursts seldom meet. Sound alone has no bursts.
func (e *Estimator) sharedPace() unit.Rate {
	if e.share.Full {
		return e.estimate
	}
	return e.estimate + (e.estimate-minEstimate)/2
}

// leavesToGroup reports whether the group answers the link's queue. Were each member to cut for it too, the link would stand idle.
// On TCP, or on a narrower link of the member's own, the share is only a ceiling.
func (c *controller) leavesToGroup() bool {
	return c.share.Rate > 0 && c.narrowerAt == 0 && !c.delay.ordered && !c.delay.overTCP
}

func (c *controller) holdToShare(now time.Duration) {
	if c.share.Rate == 0 {
		return
	}
	c.delay.motion = motionMeter{} // The members move each other's rates.
	losesAlone := !c.share.Full && c.estimate < c.share.Rate && c.limitedAt == now && (c.cutBy == byLoss || c.cutBy == byPolicer)
	switch {
	case c.delay.queue > c.share.Wait*3/2+fallQueue || losesAlone:
		c.narrowerAt = cmp.Or(c.narrowerAt, now)
	case c.estimate >= c.share.Rate:
		c.narrowerAt = 0
	case c.share.Full && now-c.narrowerAt < obeyedAfter: // The member only saw the group's trouble first.
		c.narrowerAt = 0
	}
	if c.estimate > c.share.Rate || c.leavesToGroup() {
		c.limit(now, c.share.Rate, byShare)
	}
}
