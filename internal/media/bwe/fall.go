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
	// fallQueue is a wait that the burst of a frame does not explain.
	fallQueue = 60 * ms
	// aftermath is how long what was sent at the old rate still fills the queue, or is missed.
	aftermath = 2 * time.Second
	// floodLasts is how long a publisher takes to hear of its new limit, and to send what it had encoded by then.
	floodLasts = 500 * ms
	// A queue of up to noisyQueue leaves measuredShare of the rate to which the link fell.
	noisyQueue, measuredShare = 80 * ms, 0.93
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
	to   unit.Rate // what it has been measured to carry since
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
		f.from, f.to, f.at, f.held, f.level = max(f.from, f.level), estimate, now, 0, 0
	}
	if troubled || fell || f.troubledAt == 0 {
		f.troubledAt = now
	} else if now-f.troubledAt > steadyFor {
		f.level, f.steadyAt = min(estimate, load*startGain), now // Thin media lets the estimate grow untested.
	}
	return fell
}

func (f *fall) steady() bool { return f.steadyAt > f.troubledAt }

func (f *fall) wasSteady(now time.Duration) bool { return f.level > 0 && now-f.steadyAt < fallsWithin }

// shownBy is the rate of a steady link whose queue has just shown it to carry under one part in fallBy of a load, and else zero.
func (f *fall) shownBy(now time.Duration, delay *delayMeter, load unit.Rate) unit.Rate {
	if delay.last <= fallQueue || delay.ordered || delay.spread || !f.wasSteady(now) {
		return 0
	}
	if carried := delay.overflow.carried(); max(carried, minEstimate) < load/fallBy {
		return carried
	}
	return 0
}

// down reports a link that has fallen, and may yet come back.
func (f *fall) down() bool { return f.from != 0 }

func (f *fall) recent(now time.Duration) bool { return f.down() && now-f.at < aftermath }

// Fallen reports whether the link has just shrunk to under half of its rate.
func (e *Estimator) Fallen(now time.Duration) bool { return e.fall.recent(now) }

// FellAt is the time of the last fall, or zero.
func (e *Estimator) FellAt() time.Duration { return e.fall.at }

// Warn takes a fall of the same person's uplink. A radio's two directions mostly fall together, and
// the reports that would show it are now lost in the uplink's queue.
func (e *Estimator) Warn(now time.Duration) {
	if e.fall.wasSteady(now) {
		e.warnedUntil = now + floodLasts
	}
}

// Warned reports whether the link may have fallen too. The next report that can tell ends that.
func (e *Estimator) Warned(now time.Duration) bool { return now < e.warnedUntil }

func (e *Estimator) settleWarning(now time.Duration) {
	fellBy := e.warnedUntil - floodLasts - fallQueue
	if e.Fallen(now) || e.delay.lastSent > fellBy && e.delay.last < congestedQueue {
		e.warnedUntil = 0
	}
}

// DetectFall reports whether a steady uplink has just begun to carry under half of what it did, and takes that rate.
// Call it when packets are missed: until the next Upkeep, most of what the publisher sends would be dropped.
func (u *Uplink) DetectFall(now time.Duration) bool {
	carried := u.fall.shownBy(now, &u.delay, min(u.fall.level, u.received.Rate()))
	if carried == 0 {
		return false
	}
	u.limit(now, carried, byFall)
	u.trains.restart(carried)
	u.link, u.draining = carried, true
	return u.fall.observe(now, u.estimate, 0, true)
}

// Flooded reports whether what the publisher made for the link's old rate may still be filling it.
func (u *Uplink) Flooded(now time.Duration) bool { return u.fall.down() && now-u.fall.at < floodLasts }

// overflowRate is what a steady link carries that has begun to overflow, and else zero.
func (e *Estimator) overflowRate(now time.Duration) unit.Rate {
	if !e.fall.wasSteady(now) && !e.fall.recent(now) {
		return 0
	}
	if carried := e.fall.shownBy(now, &e.delay, e.fall.level/startGain); carried > 0 {
		e.delay.queue = e.delay.last // There is no time to see whether it lasts.
		return carried
	}
	return e.delay.overflow.rate()
}

// followOverflow takes that rate for the estimate at once, since no growing queue will confirm it.
func (e *Estimator) followOverflow(now time.Duration, delivered unit.Rate) {
	if paired, measured := e.delay.busy.carries(0); measured {
		delivered = max(delivered, min(paired, e.estimate))
	}
	e.lastQueue = e.delay.queue
	e.limit(now, delivered, byOverflow)
	e.raise(e.floor(), byFloor)
}

// holdToMeasured keeps a short queue from cutting a fallen link's estimate far below its measured
// rate. On so thin a link such a queue is two or three packets, and their rate is mostly noise.
func (e *Estimator) holdToMeasured() {
	f := &e.fall
	if !f.down() || !e.congested {
		return
	}
	if e.delay.queue > noisyQueue {
		f.to = min(f.to, e.estimate)
	}
	e.raise(f.to*measuredShare, byFall)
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

// Fill is the part of a short link that publishers are asked to fill. On its own bottleneck, nobody else needs room to grow.
func (e *Estimator) Fill() unit.Rate {
	if e.fall.down() && e.fall.held >= ownProbes {
		return 1
	}
	return FillShare
}

// concludeReturn takes the rate at which such a probe arrived, and reports whether the link has grown.
func (e *Estimator) concludeReturn(arrived unit.Rate, passed bool) (grown bool) {
	f := &e.fall
	if !passed {
		f.to = (f.to + min(arrived, e.estimate)) / 2
	}
	switch {
	case f.held >= ownProbes:
		if passed {
			e.raise(min(e.prober.target, arrived), byProbe)
			e.prober.returnAt = 0
		}
		return passed
	case passed:
		f.from = 0
	case arrived < e.estimate*ownGain:
		f.held++
	}
	return false
}
