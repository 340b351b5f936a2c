// Package bwe estimates bandwidth in both directions. The fates of sends go into an
// Estimator, and the send times of a publisher's packets into an Uplink. Each gives a rate.
package bwe

import (
	"math/rand/v2"
	"time"

	"github.com/brightbay/brightrelay/internal/media/feedback"
	"github.com/brightbay/brightrelay/internal/media/unit"
	"github.com/brightbay/brightrelay/internal/wire"
)

const (
	ms = time.Millisecond

	// FillShare is the part of a link that publishers are asked to fill, once it is too small for them.
	FillShare = 0.84
	// minEstimate carries one audio stream.
	minEstimate = 100 * unit.Kbps

	// congestedQueue is the queue that shows the pace to be above the link's rate.
	congestedQueue = 22 * ms
	// drainTime is how soon the pace means to clear a queue, and maxDrain the most that it gives up for it.
	drainTime = 300 * ms
	maxDrain  = 0.2
	// stuckAfter is how long, beyond a round trip, a lower pace takes to show in the queue.
	stuckAfter = 120 * ms
	// stuckBackoff is the further cut if it does not: soon enough for a crowd to drain
	// its queue before any of them takes it for a rival's.
	stuckBackoff = 0.75
	// fairRTT is the least round trip that counts, or the near would cut more often than the far.
	fairRTT = 250 * ms
	// wantedShare is the part of the pace that slowed media counts as using. It uses less,
	// on purpose, and to cut from there would punish the publishers who obey soonest.
	wantedShare = 0.95
	// lossBackoff is the step down when loss, not delay, shows the limit.
	lossBackoff = 0.92
)

// Estimator finds the rate at which a subscriber's link may be sent to. It steers
// by delay, and by loss only when sending is what brings it.
type Estimator struct {
	estimate unit.Rate
	delay    delayMeter
	drops    dropMeter
	rival    rival
	dip      dip
	prober   prober

	congested  bool
	wanting    bool          // the media has been cut down to fit
	backlogged bool          // and still waits in the pacer
	lastQueue  time.Duration // when the present congestion was last judged
	limitedAt  time.Duration // when a limit was last met
	updatedAt  time.Duration
}

// NewEstimator returns one that expects no media yet. random spreads its probes.
func NewEstimator(random *rand.Rand) Estimator {
	return Estimator{estimate: minEstimate, prober: prober{random: random}}
}

// Estimate is the rate that the link is taken to carry.
func (e *Estimator) Estimate() unit.Rate { return e.estimate }

// Queue is the wait at the link's bottleneck.
func (e *Estimator) Queue() time.Duration { return e.delay.queue }

// Congested reports whether the last Update found a queue.
func (e *Estimator) Congested() bool { return e.congested }

// HasRival reports a queue that is someone else's, and that no backing off will clear.
func (e *Estimator) HasRival() bool { return e.rival.floor != 0 }

// OnReported makes an Estimator a feedback.Observer.
func (e *Estimator) OnReported(s *feedback.Send, arrival wire.Arrival, follows bool) {
	if s.Kind == feedback.Repeated {
		return
	}
	if arrival.Received {
		e.delay.add(s.At, arrival.At, int(s.Size), follows)
	}
	if !s.Is(feedback.Probe) {
		e.drops.add(s, arrival.Received, follows, e.delay.queue > congestedQueue)
	} else if arrival.Received {
		e.prober.onArrived(int(s.Size), arrival.At)
	}
	if e.rival.floor != 0 && follows && e.delay.queue > congestedQueue {
		e.rival.onQueued(!arrival.Received, e.drops.calm.Mean)
	}
}

// Pace is the estimate, less what drains the queue.
func (e *Estimator) Pace() unit.Rate {
	if !e.congested {
		return e.estimate
	}
	drain := min(float64(e.delay.queue-congestedQueue/2)/float64(drainTime), maxDrain)
	return max(e.estimate.Times(1-drain), e.rival.floor)
}

// Sender is the state of the sending side as a report comes.
type Sender struct {
	TimeOfDay, RTT time.Duration
	Demand         unit.Rate // the media's, with room for its keyframes
	Tested         bool      // the pacer has been sending at the estimate
	Slowed         bool      // the media has been cut down to fit
	Backlogged     bool      // it waits in the pacer
}

// Update follows a report that brought news.
func (e *Estimator) Update(now time.Duration, sender Sender) {
	demand := sender.Demand
	e.wanting, e.backlogged = sender.Slowed, sender.Backlogged
	e.dip.observe(now, sender.TimeOfDay, e.drops.scattered())
	elapsed := min(now-e.updatedAt, feedback.MaxReportGap)
	e.updatedAt = now
	e.rival.observe(now, elapsed, e.delay.queue, e.estimate)
	e.estimate = max(e.estimate, e.rival.floor)
	if to, found := e.drops.limit(now, min(e.estimate, demand*maxGain), e.delay.queue > congestedQueue); found {
		e.rival.yield(to * lossBackoff)
		e.limit(now, to*lossBackoff)
	}
	if e.congested = e.delay.queue > congestedQueue && !e.delay.mayBeDetour(); e.congested {
		e.followQueue(now, sender.RTT, demand)
		return
	}
	if e.delay.queue < busyAbove {
		e.lastQueue = 0
	}
	// Media that was cut down to fit may be too thin to fill the pacer, and tests the link by growing.
	if (sender.Tested || e.wanting) && e.delay.queue < congestedQueue/2 && e.estimate < demand*maxGain {
		e.estimate += e.growth(now, demand).Times(elapsed.Seconds())
	}
}

// followQueue takes the rate at which the queue drains for the link's. Behind a
// shared queue that rate only mirrors the pace, so it is followed down only while
// the queue grows, or has had time to shrink and has not.
func (e *Estimator) followQueue(now, rtt time.Duration, demand unit.Rate) {
	delivered, ok := e.delivered(demand)
	queue, settled := e.delay.queue, now-e.limitedAt > max(rtt, fairRTT)+stuckAfter
	growing := queue > e.lastQueue+busyAbove/2
	stuck := settled && queue > e.lastQueue-busyAbove/2
	switch {
	case ok && (growing || stuck || delivered > e.estimate):
		if e.lastQueue = queue; queue > unbearableQueue {
			e.rival.yield(delivered)
		}
		if stuck && !growing {
			delivered = delivered.Times(stuckBackoff)
		}
		e.limit(now, max(delivered, e.rival.floor))
	case settled:
		e.lastQueue, e.limitedAt = min(e.lastQueue, queue), now
	}
}

// delivered is what the present queue says of the link. For media that was cut down
// to fit, it never raises the estimate, or a large share of a link would never shrink.
func (e *Estimator) delivered(demand unit.Rate) (unit.Rate, bool) {
	if !e.wanting {
		return e.delay.busy.carries(min(demand, e.Pace()))
	}
	carried, ok := e.delay.busy.carries(min(e.Pace()*wantedShare, demand/FillShare))
	return min(carried, e.estimate), ok
}

func (e *Estimator) limit(now time.Duration, to unit.Rate) {
	e.estimate, e.limitedAt = max(to, minEstimate), now
}
