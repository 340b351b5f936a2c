package bwe

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

// journal/swinging-links.md has what each rule here gains.
const (
	// A link has fallen if it was untroubled for steadyFor, and within fallsWithin carries under one part in fallBy of that.
	// The first guess of someone who joins a crowd is no such rate.
	steadyFor, fallsWithin = 2 * time.Second, 1500 * ms
	fallBy                 = 2
	// aftermath is how long what was sent at the old rate still fills the queue, or is missed.
	aftermath = 2 * time.Second
	// overflowCut is the most that is left of an estimate that an overflow cuts. Above it, the queue's own rules are enough.
	overflowCut = 0.6
	// The link is back at backAt of its old rate.
	backAt = 0.75
	// A probe for the way back goes at fallBy times the estimate. In returnProbe, it builds about the queue that is tolerated.
	returnProbe, returnGap = 25 * ms, 500 * ms
	// After ownProbes have come no faster than ownGain times the estimate, the bottleneck is this sender's own.
	ownProbes, ownGain = 3, 1.5
)

// fall remembers the rate that a link had before it suddenly shrank. A mobile link
// comes back as suddenly, and additive growth would take 8 s to follow it.
type fall struct {
	level                unit.Rate // what it was known to carry at steadyAt, or zero after a fall
	steadyAt, troubledAt time.Duration

	from unit.Rate // zero unless the link has yet to come back
	at   time.Duration
	// held counts the probes that the link has held to its rate. One that passes before ownProbes ends the search.
	// Where many share a link, any short probe passes, and proves nothing.
	held int
}

// observe takes each new estimate and the media's rate, and reports whether the link has just fallen.
func (f *fall) observe(now time.Duration, estimate, load unit.Rate, troubled bool) (fell bool) {
	if now-f.at > limitMemory || estimate > f.from*backAt {
		f.from = 0
	}
	if fell = f.wasSteady(now) && estimate < f.level/fallBy; fell {
		f.from, f.at, f.held, f.level = max(f.from, f.level), now, 0, 0
	}
	if troubled || fell || f.troubledAt == 0 {
		f.troubledAt = now
	} else if now-f.troubledAt > steadyFor {
		f.level, f.steadyAt = min(estimate, load*startGain), now // Thin media lets the estimate grow untested.
	}
	return fell
}

func (f *fall) wasSteady(now time.Duration) bool { return f.level > 0 && now-f.steadyAt < fallsWithin }

// down reports a link that has fallen, and may yet come back.
func (f *fall) down() bool { return f.from != 0 }

func (f *fall) recent(now time.Duration) bool { return f.down() && now-f.at < aftermath }

// Fallen reports whether the link has just shrunk to under half of its rate.
func (e *Estimator) Fallen(now time.Duration) bool { return e.fall.recent(now) }

// overflowRate is what a steady link carries that has begun to overflow, and else zero.
func (e *Estimator) overflowRate(now time.Duration) unit.Rate {
	if !e.fall.wasSteady(now) && !e.fall.recent(now) {
		return 0
	}
	return e.delay.overflow.rate()
}

// followOverflow takes that rate for the estimate at once, since no growing queue will confirm it.
func (e *Estimator) followOverflow(now time.Duration, delivered unit.Rate) {
	if paired, measured := e.delay.busy.carries(0); measured {
		delivered = max(delivered, min(paired, e.estimate))
	}
	e.lastQueue = e.delay.queue
	e.limit(now, delivered)
	e.estimate = max(e.estimate, e.floor(), e.thin)
}

// ProbeForReturn starts a probe for the rate that the link had before it fell, if one is due.
func (e *Estimator) ProbeForReturn(now time.Duration) (started bool) {
	p := &e.prober
	if !e.fall.down() || e.HasRival() || now < p.returnAt || !e.mayProbe(now) {
		return false
	}
	p.probe = probe{target: max(e.estimate*fallBy, minProbe), length: returnProbe, endsAt: now + returnProbe, forReturn: true}
	p.returnAt = now + returnGap
	return true
}

// concludeReturn takes the rate at which such a probe arrived, and reports whether the link has grown.
func (e *Estimator) concludeReturn(arrived unit.Rate, passed bool) (grown bool) {
	f := &e.fall
	switch {
	case f.held >= ownProbes:
		if passed {
			e.estimate, e.prober.returnAt = max(e.estimate, min(e.prober.target, arrived)), 0
		}
		return passed
	case passed:
		f.from = 0
	case arrived < e.estimate*ownGain:
		f.held++
	}
	return false
}
