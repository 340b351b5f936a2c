package bwe

import (
	"math/rand/v2"
	"time"

	"github.com/brightbay/brightrelay/internal/media/feedback"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	// probeLength is long against jitter. A probe far above the estimate is cut short,
	// so that if it fails, the queue that it leaves in front of audio is probeQueue at most.
	probeLength = 80 * ms
	probeQueue  = 60 * ms
	// maxProbeGain is how far above the estimate one probe goes.
	maxProbeGain = 3
	// minProbe puts enough packets in a probe to measure.
	minProbe = 400 * unit.Kbps
	// probeGap is the least rest after a failed probe. As much again is added at
	// random, so that subscribers behind one link do not probe together.
	probeGap = 300 * ms
	// probePassed is the share of its rate at which a probe must arrive.
	probePassed = 0.85
	// A short probe fits in a policer's bucket, and a page does not. So one for pages doubles in length while it passes, and counts only at provingLength or provingBytes.
	provingLength, provingBytes = 640 * ms, 150_000
	// A radio fails a longer one by chance. If it fails provingTries times, it has emptied such a bucket, and the next waits policedRest.
	provingTries, policedRest = 3, 24 * time.Second
	// newsHolds is how long the last report may keep a probe back. A link that is sent nothing,
	// not even sound, is not reported on, and only a probe can show that its trouble is over.
	newsHolds = 2 * feedback.MaxReportGap
)

// prober tests a link with padding while video is paused or slowed, and so cannot.
type prober struct {
	random   *rand.Rand
	nextAt   time.Duration
	returnAt time.Duration // the earliest for one that is forReturn
	doubtAt  time.Duration // and for one that is pastLimit
	// passedFor is the length of the last of those that passed and was too short to count. failures is how many have failed since.
	passedFor time.Duration
	failures  int
	probe
}

type probe struct {
	target    unit.Rate
	forReturn bool // to the rate before a fall
	pastLimit bool // that the media does not reach
	forPages  bool // which that limit holds back
	length    time.Duration
	endsAt    time.Duration // zero if none is under way

	// What has been reported of it.
	bytes       int
	first, last time.Duration // arrivals
	count       int
	// untimed is the bytes of audio that was sent more than once under one number, so that no report times it.
	// On a thin, far and lossy link that is most of a probe.
	untimed int
}

func (p *probe) onArrived(size int, at time.Duration) {
	if p.count++; p.count == 1 {
		p.first = at
	} else {
		p.bytes += size
	}
	p.last = at
}

// Probing reports whether the link should be filled to ProbePace, with padding if need be.
func (e *Estimator) Probing(now time.Duration) bool { return now < e.prober.endsAt }

// OnRepeated takes the size on the link of a packet that is sent again under its first number.
func (e *Estimator) OnRepeated(now time.Duration, size int) {
	if e.arrived.Add(size); e.Probing(now) {
		e.prober.untimed += size
	}
}

// ProbePace is the rate of the present probe.
func (e *Estimator) ProbePace() unit.Rate { return e.prober.target }

// ProbeFor starts a probe that can raise the estimate to wanted, unless it is a bad time for one.
func (e *Estimator) ProbeFor(now time.Duration, wanted unit.Rate) (started bool) {
	if !e.mayProbe(now) {
		return false
	}
	e.prober.start(now, e.estimate, wanted)
	return true
}

// ProbePast starts a probe of a limit that holds publishers back, once nothing has met it for a growthRamp.
// Media that reaches a limit has tested it by then. Slides, or a thin video beside a slowed one, never do.
func (e *Estimator) ProbePast(now time.Duration, limit unit.Rate, forPages bool) (started bool) {
	p := &e.prober
	if min(now-e.limitedAt, e.overload.age) < growthRamp || now < p.doubtAt || !e.mayProbe(now) {
		return false
	}
	if !forPages || now-p.doubtAt > returnGap { // What passed a while ago says nothing of the link now.
		p.passedFor = 0
	}
	p.start(now, limit, limit*fallBy)
	p.length = min(max(p.length, 2*p.passedFor), provingLength)
	p.pastLimit, p.forPages, p.endsAt, p.doubtAt = true, forPages, now+p.length, now+growthRamp
	return true
}

// start probes for wanted, on a link that is known to carry known.
func (p *prober) start(now time.Duration, known, wanted unit.Rate) {
	target := max(min(wanted/probePassed, known*maxProbeGain), minProbe)
	length := time.Duration(min(float64(probeLength), float64(probeQueue)*float64(known/max(target-known, 1))))
	p.probe = probe{target: target, length: length, endsAt: now + length}
}

func (e *Estimator) mayProbe(now time.Duration) bool {
	p := &e.prober
	underWay := p.endsAt != 0 && now < p.endsAt+feedback.LongestRoundTrip
	queued := !e.clear() && !e.HasRival()
	return !underWay && now >= p.nextAt && !e.leavesToGroup() && (!queued || now-e.updatedAt >= newsHolds)
}

// ConcludeProbe judges a probe once reports have covered all of it, and reports whether it passed.
func (e *Estimator) ConcludeProbe(now time.Duration, path *feedback.Path) (passed bool) {
	p := &e.prober
	if p.endsAt == 0 || e.Probing(now) || path.ProbeUnreported() {
		return false
	}
	p.endsAt = 0
	span := p.last - p.first
	if span < p.length/2 {
		return false // Too much was lost to tell.
	}
	arrived := unit.RateOf(p.bytes, span).Times(1/path.Down.Goodput()) + unit.RateOf(p.untimed, max(span, p.length))
	passed = arrived >= p.target*probePassed && e.delay.queue < congestedQueue
	if p.forReturn {
		return e.concludeReturn(arrived, passed)
	}
	if p.forPages && p.goesOn(now, passed) {
		return false
	}
	if passed {
		e.raise(min(p.target, arrived), byProbe)
		if p.pastLimit {
			e.limitedTo, p.doubtAt = max(e.limitedTo, min(p.target, arrived)), now+returnGap
		}
		return true
	}
	p.nextAt = now + probeGap + time.Duration(p.random.Int64N(int64(probeGap)))
	return false
}

// goesOn takes the outcome of a probe for pages, and reports whether another must follow.
func (p *prober) goesOn(now time.Duration, passed bool) bool {
	switch {
	case passed && p.length < provingLength && p.target.BytesIn(p.length) < provingBytes:
		p.passedFor, p.failures, p.doubtAt = p.length, 0, now
		return true
	case !passed && p.passedFor > 0:
		if p.failures++; p.failures < provingTries {
			p.doubtAt = now
			return true
		}
		p.doubtAt = now + policedRest
	}
	p.passedFor = 0
	return false
}
