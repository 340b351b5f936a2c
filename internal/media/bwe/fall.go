package bwe

import (
	"github.com/brightbay/brightrelay/internal/media/knob"
	"time"

	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// journal/swinging-links.md has what each rule here gains.
const (
	// A link has fallen if it was untroubled for steadyFor, and within fallsWithin carries under one part in fallBy of that.
	// The first guess of someone who joins a crowd is no such rate.
	steadyFor, fallsWithin = 2 * time.Second, 1500 * ms
	fallBy                 = 2
	// It is back at backAt of that rate.
	backAt = 0.75
	// A probe for the way back goes at fallBy times the estimate. In returnProbe, it builds about the queue that is tolerated.
	returnProbe, returnGap = 25 * ms, 500 * ms
	// After ownProbes have come no faster than ownGain times the estimate, the bottleneck is this sender's own.
	ownProbes, ownGain = 2, 1.5
)

// fall remembers the rate that a link had before it suddenly shrank. A mobile link
// comes back as suddenly, and additive growth would take 8 s to follow it.
type fall struct {
	level                unit.Rate // the estimate at steadyAt
	steadyAt, troubledAt time.Duration

	from unit.Rate // zero unless the link has yet to come back
	at   time.Duration
	// held counts the probes that the link has held to its rate. Where many share one, any short probe passes, and proves nothing.
	held int
	rate meter.Average
}

func (f *fall) limit() unit.Rate {
	if !(knob.F("cap",0)>0) || f.from == 0 || f.held < ownProbes || f.rate.Weight == 0 {
		return unit.Rate(1e12)
	}
	return unit.Rate(f.rate.Mean * knob.F("capby", 0.97))
}

// observe takes each new estimate, and reports whether the link has just fallen.
func (f *fall) observe(now time.Duration, estimate unit.Rate, troubled bool) (fell bool) {
	if now-f.at > limitMemory || estimate > f.from*backAt {
		f.from = 0
	}
	if fell = estimate < f.level/fallBy && now-f.steadyAt < fallsWithin; fell {
		f.from, f.at, f.held, f.level = max(f.from, f.level), now, 0, 0
		f.rate = meter.Average{}
	}
	if troubled || fell || f.troubledAt == 0 {
		f.troubledAt = now
	} else if now-f.troubledAt > steadyFor {
		f.level, f.steadyAt = estimate, now
	}
	return fell
}

// ProbeForReturn starts a probe for the rate that the link had before it fell, if one is due.
func (e *Estimator) ProbeForReturn(now time.Duration) (started bool) {
	p := &e.prober
	if !knob.On("ret") || e.fall.from == 0 || e.HasRival() || now < p.returnAt || !e.mayProbe(now) {
		return false
	}
	p.probe = probe{target: max(e.estimate*fallBy, minProbe), length: returnProbe, endsAt: now + returnProbe, forReturn: true}
	p.returnAt = now + returnGap
	return true
}

func (e *Estimator) Fallen(now time.Duration) bool { return e.fall.from != 0 && now-e.fall.at < 2*time.Second }

// Returned reports whether the last probe was for the way back from a fall.
func (e *Estimator) Returned() bool { return e.prober.forReturn }

// concludeReturn takes the rate at which such a probe arrived, and reports whether the link has grown.
func (e *Estimator) concludeReturn(arrived unit.Rate, passed bool) (grown bool) {
	f := &e.fall
	switch own := f.held >= ownProbes; {
	case passed && own:
		f.rate = meter.Average{}
		e.estimate, e.prober.returnAt = max(e.estimate, min(e.prober.target, arrived)), 0
		return true
	case own:
		f.rate.Blend(float64(arrived), 0.25)
		if (knob.F("lift",0)>0) && e.clear() {
			e.estimate = max(e.estimate, min(arrived, f.limit())*unit.Rate(knob.F("liftby", 0.9)))
		}
	case passed:
		if f.held--; f.held <= -ownProbes {
			f.from = 0
		}
	case arrived < e.estimate*ownGain:
		f.held++
		f.rate.Blend(float64(arrived), 0.5)
	}
	return false
}
