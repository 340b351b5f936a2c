package bwe

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	// A link that has shown no limit is assumed to have startGain times the media
	// rate, and is tested up to maxGain. Publishers pace at 2.5, and more than
	// they send only fills queues.
	startGain = 1.6
	maxGain   = 2.25
	// limitMemory is how long a limit that was met is respected.
	limitMemory = 30 * time.Second
	// provenGrowth is how much more than that limit is taken as proven, each second.
	provenGrowth = 0.01

	// idleGrowth is the growth a second with room for media and repair, when it is better to stay near the limit.
	idleGrowth = 0.004
	// Below starvedGain times the media rate, a backlog cannot be cleared in time.
	starvedGain   = 1.15
	starvedGrowth = 0.6
	// obeyedAfter is how long a publisher that was asked to slow down takes to show it.
	obeyedAfter = time.Second
)

// Expect makes room for new media on a link that has shown no limit lately.
func (e *Estimator) Expect(now time.Duration, demand unit.Rate) {
	if !e.LimitedLately(now) {
		e.raise(demand*startGain, byStart)
	}
}

// Inherit starts from the Estimate that another relay had found.
func (e *Estimator) Inherit(now time.Duration, estimate unit.Rate) {
	e.limit(now, estimate, byInheritance)
}

// Proven is the estimate, but little more than the last limit that the link showed, or than the load that it carries
// with no wait. It is zero if there was no limit. Thin media lets the estimate itself grow untested.
func (e *Estimator) Proven(now time.Duration, load unit.Rate) unit.Rate {
	proven := e.limitedTo.Times(1 + provenGrowth*(now-e.limitedAt).Seconds())
	if proven > 0 && !e.congested && !e.backlogged {
		proven = max(proven, load/FillShare)
	}
	return min(e.estimate, proven)
}

// Unreached reports an estimate that so little media cannot make grow.
func (e *Estimator) Unreached(demand unit.Rate) bool { return e.estimate >= demand*maxGain }

// LimitedLately reports whether the link has shown a limit that is still respected.
func (e *Estimator) LimitedLately(now time.Duration) bool {
	return e.limitedAt != 0 && now-e.limitedAt < limitMemory
}

// Untested is what a link is likely to carry beyond the estimate, if its media is too thin to make that grow again after a limit.
func (e *Estimator) Untested(now time.Duration) unit.Rate {
	if !e.clear() {
		return 0
	}
	since := (now - e.limitedAt).Seconds()
	return evenGrowth.Times(since * since / growthRamp.Seconds()) // slowly at first, so that a thin link seldom overflows
}

// growth is how much the estimate rises in a second with no queue.
func (e *Estimator) growth(now time.Duration, demand unit.Rate) unit.Rate {
	since := now - e.limitedAt
	if e.LimitedLately(now) && e.estimate > demand*startGain && !e.wanting {
		return e.estimate.Times(idleGrowth)
	}
	if e.estimate < demand*starvedGain && (!e.wanting || since > obeyedAfter || e.backlogged) {
		return e.estimate * starvedGrowth
	}
	return e.regrowth(now)
}

// EverLimited reports whether the link has shown a limit at all. Until then, the estimate only follows the media.
func (e *Estimator) EverLimited() bool { return e.limitedAt != 0 }
