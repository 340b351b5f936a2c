// Package bwe estimates bandwidth in both directions. The fates of sends go into an
// Estimator, and the send times of a publisher's packets into an Uplink. Each gives a rate.
package bwe

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/feedback"
	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	ms = time.Millisecond

	// FillShare is the part of a link that publishers are asked to fill, once it is too small for them.
	FillShare = 0.84
	// minEstimate carries one audio stream.
	minEstimate = 100 * unit.Kbps

	// congestedQueue is the queue that shows the pace to be above the link's rate.
	congestedQueue = 22 * ms
	// wantedShare is the part of the pace that slowed media counts as using. It uses less,
	// on purpose, and to cut from there would punish the publishers who obey soonest.
	wantedShare = 0.95
	// convincingQueue is the queue that may cut the estimate without limit. A shorter one,
	// which a hiccup at the receiver can fake, cuts in proportion.
	convincingQueue = 150 * ms
	// lossBackoff is the step down when loss, not delay, shows the limit.
	lossBackoff = 0.92
)

// Estimator finds the rate at which a subscriber's link may be sent to. It steers
// by delay, and by loss only when sending is what brings it.
type Estimator struct {
	controller
	drops   dropMeter
	rival   rival
	prober  prober
	pairs   pairMeter  // which outlast the rival's
	trains  trainMeter // only while windowed
	fall    fall
	route   route
	arrived meter.Rate

	delayFloor delayFloor
	roundTrip  minimum

	warnedUntil time.Duration
	rushLostAt  time.Duration // the last loss of a packet that left close behind others

	missed   int // packets since the last arrival
	overfill overfill
	repeated float64 // by TCP

	overtakes  bool // a miss is no sign of loss
	windowed   bool
	wanting    bool // the media has been cut down to fit
	backlogged bool // and still waits in the pacer
}

// NewEstimator returns one that expects no media yet. random spreads its probes.
func NewEstimator(random *rand.Rand, changes *Changes) Estimator {
	return Estimator{controller: controller{estimate: minEstimate, tolerated: congestedQueue, changes: changes}, prober: prober{random: random}}
}

// Estimate is the rate that the link is taken to carry.
func (e *Estimator) Estimate() unit.Rate { return e.estimate }

// Queue is the wait at the link's bottleneck.
func (e *Estimator) Queue() time.Duration { return e.delay.queue }

// LastWait is how long the newest packet of the last report waited on its way, jitter included.
func (e *Estimator) LastWait() time.Duration { return e.delay.last }

// Congested reports whether the last Update found a queue.
func (e *Estimator) Congested() bool { return e.congested }

// HasRival reports a queue that is someone else's, and that no backing off will clear.
func (e *Estimator) HasRival() bool {
	floor := e.floor()
	return floor != 0 && (e.rival.floor != 0 || e.estimate <= floor)
}

// floor is the rival's, unless the link's group answers its queue.
func (e *Estimator) floor() unit.Rate {
	if e.share.Rate > 0 && (e.narrowerAt == 0 || e.delay.ordered) {
		return 0
	}
	return min(e.rival.least(e.updatedAt), cmp.Or(e.overload.cap, ample))
}

// Contested reports a rival, or the queue that may become one: on a link that is much wider than the estimate.
func (e *Estimator) Contested() bool { return e.HasRival() || e.outnumbered() }

func (e *Estimator) outnumbered() bool {
	return e.floor() != 0 && e.rival.pairs.rate() > e.estimate*wideGain && !e.fillsAlone()
}

// OnReported makes an Estimator a feedback.Observer.
func (e *Estimator) OnReported(s *feedback.Send, arrival wire.Arrival, follows bool) {
	if arrival.Received {
		e.arrived.Add(int(s.Size))
	}
	if s.Kind == feedback.Repeated {
		if s.Is(feedback.Probe) {
			e.prober.untimed += int(s.Size)
		}
		return
	}
	if arrival.Received {
		e.rival.pairs.add(&e.delay, s.At, arrival.At, int(s.Size))
		e.pairs.add(&e.delay, s.At, arrival.At, int(s.Size))
		e.delay.add(s.At, arrival.At, int(s.Size), follows)
		e.sampler.addWait(&e.delay)
		if e.windowed {
			e.trains.addReported(s.At, arrival.At, e.delay.last, int(s.Size), follows)
		}
		if e.delay.deep {
			e.delayFloor.add(s.At, arrival.At-s.At)
		}
	}
	if arrival.Received || e.overtakes {
		if e.sampler.count(0, 1); s.At > e.overload.foundAt {
			e.overload.count(e.missed, e.delay.queue)
		}
		e.missed = 0
	} else {
		e.sampler.count(1, 0)
		if e.missed++; s.Is(feedback.Rushed) {
			e.rushLostAt = s.At
		}
	}
	if !s.Is(feedback.Probe) {
		e.drops.add(s, arrival.Received, follows, e.delay.queue > congestedQueue)
	} else if arrival.Received {
		e.prober.onArrived(int(s.Size), arrival.At)
	}
	if follows {
		e.rival.runs.Count(!arrival.Received && !e.overtakes, overallMemory)
	}
	if e.floor() != 0 && follows && e.delay.queue > congestedQueue {
		e.rival.onQueued(!arrival.Received, e.drops.calm.Mean)
	}
}

// Pace is the estimate, less what drains the queue.
func (e *Estimator) Pace() unit.Rate {
	if e.Shared() {
		return e.sharedPace()
	}
	return max(e.pace(), min(e.estimate, e.floor())*rivalPace)
}

// PaceBesideNewRival is zero unless others have just filled a steady link. What the publisher
// made before it heard of that has their queue ahead, and no time to wait in the relay as well.
func (e *Estimator) PaceBesideNewRival(now time.Duration) unit.Rate {
	if !e.outnumbered() || e.HeldBack() || !e.fall.wasSteady(now) && !e.fall.recent(now) {
		return 0
	}
	return e.estimate * rivalPace
}

// Sender is the state of the sending side as a report comes.
type Sender struct {
	RTT               time.Duration
	LastRTT, LeastRTT time.Duration
	Demand            unit.Rate // the media's, with room for its keyframes
	Loss              float64   // of the last ten seconds
	Overtakes         bool      // many packets that a report misses still come
	Windowed          bool      // large video waits for a window
	Tested            bool      // the pacer has been sending at the estimate
	Slowed            bool      // the media has been cut down to fit
	Paused            bool      // some of it has not fitted at all
	Backlogged        bool      // it waits in the pacer
}

// Update follows a report that brought news.
func (e *Estimator) Update(now time.Duration, sender Sender) {
	demand := sender.Demand
	e.wanting, e.backlogged, e.overtakes, e.windowed = sender.Slowed, sender.Backlogged, sender.Overtakes, sender.Windowed
	// A jump of the subscriber's clock looks like a queue, but leaves the round trip short.
	e.delay.deep = min(e.delay.queue, sender.LastRTT) > unbearableQueue
	e.roundTrip.add(now, sender.LastRTT, baseSpan)
	e.watchRoute(now, sender)
	if sender.LeastRTT > feedback.LongestRoundTrip { // The call began behind a queue, which hides in its least delay.
		e.delay.queue, e.delay.jumpAt = sender.LastRTT, 0
		e.limit(now, minEstimate, byQueue)
	}
	overflowing := e.overflowRate(now)
	if overflowing > 0 {
		e.delay.jumpAt = 0 // A longer route drops nothing.
	}
	elapsed := e.observe(now)
	e.rival.observe(now, elapsed, &e.delay, e.estimate, sender.Paused)
	if e.fall.steady() && !e.Capped() {
		e.rival.chance = min(sender.Loss, meter.WorstChance)
	}
	e.raise(e.floor(), byFloor)
	if to, found := e.drops.limit(now, min(e.estimate, demand*maxGain), max(e.arrived.Rate(), leastOverload), e.delay.queue > congestedQueue); found {
		e.rival.yield(to * lossBackoff)
		e.limit(now, to*lossBackoff, byLoss)
	}
	if e.congested && overflowing > 0 && overflowing < e.estimate {
		e.followOverflow(now, overflowing)
	} else {
		e.steer(now, elapsed, sender)
	}
	e.holdToMeasured()
	standing, loss := e.overfillSigns()
	if to, holds := e.overfill.observe(now, elapsed, standing, loss, e.estimate); holds {
		e.rival.yield(to)
		e.limit(now, to, byOverfill)
	}
	e.raise(e.floor(), byFloor)
	e.watchOverload(now, elapsed, sender)
	e.fall.observe(now, e.estimate, demand, e.congested || e.rival.loses(overflowLoss))
	e.settleWarning(now)
	e.holdToShare(now)
}

// steer follows the queue down, or grows without one.
func (e *Estimator) steer(now, elapsed time.Duration, sender Sender) {
	switch demand := sender.Demand; {
	case e.followLink(elapsed):
	case e.congested:
		delivered, measured := e.delivered(demand)
		if e.followQueue(now, sender.RTT, delivered, e.leastAfterCut(demand), measured) && e.delay.queue > unbearableQueue {
			e.rival.yield(delivered)
		}
		e.raise(e.floor(), byFloor)
	// Media that was cut down to fit may be too thin to fill the pacer, and tests the link by growing.
	case (sender.Tested || e.wanting) && e.clear() && !e.Unreached(demand):
		e.set(e.estimate+e.growth(now, demand).Times(elapsed.Seconds()), byGrowth)
	}
}

// Steadfast reports a queue that the estimate does not yield to any further.
func (e *Estimator) Steadfast() bool { return e.HasRival() || e.Shared() }

// leastAfterCut is zero for media that was cut down to fit, whose link is known to be small.
func (e *Estimator) leastAfterCut(demand unit.Rate) unit.Rate {
	if e.wanting {
		return 0
	}
	proven := e.estimate
	if e.limitedAt == 0 { // Only short bursts have gone at the rest of a first guess.
		proven = min(proven, demand*startGain)
	}
	return proven.Times(1 - float64(e.delay.queue)/float64(convincingQueue))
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
