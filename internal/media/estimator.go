package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/wire"
)

const (
	// minEstimate carries one audio stream.
	minEstimate = 100 * kbps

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
	// convincingQueue is the queue that may cut the estimate without limit. A shorter one,
	// which a hiccup at the receiver can fake, cuts in proportion.
	convincingQueue = 150 * ms
	// lossBackoff is the step down when loss, not delay, shows the limit.
	lossBackoff = 0.92
)

// estimator finds the rate at which a subscriber's link may be sent to. It steers
// by delay, and by loss only when sending is what brings it.
type estimator struct {
	estimate rate
	delay    delayMeter
	drops    dropMeter
	rival    rival
	dip      dip

	congested  bool
	wanting    bool          // the media has been cut down to fit
	backlogged bool          // and still waits in the pacer
	lastQueue  time.Duration // when the present congestion was last judged
	limitedAt  time.Duration // when a limit was last met
	updatedAt  time.Duration
}

func (e *estimator) init() { e.estimate = minEstimate }

func (e *estimator) onReported(s *send, arrival wire.Arrival, follows bool) {
	if s.kind == repeated {
		return
	}
	if arrival.Received {
		e.delay.add(s.at, arrival.At, int(s.size), follows)
	}
	if !s.probe {
		e.drops.add(s, arrival.Received, follows, e.delay.queue > congestedQueue)
	}
	if e.rival.floor != 0 && follows && e.delay.queue > congestedQueue {
		e.rival.onQueued(!arrival.Received, e.drops.calm.share())
	}
}

// pace is the estimate, less what drains the queue.
func (e *estimator) pace() rate {
	if !e.congested {
		return e.estimate
	}
	drain := min(float64(e.delay.queue-congestedQueue/2)/float64(drainTime), maxDrain)
	return max(e.estimate.times(1-drain), e.rival.floor)
}

// update follows a report. tested says that the pacer has been sending at the estimate.
func (e *estimator) update(now, rtt time.Duration, tested bool, demand rate) {
	elapsed := min(now-e.updatedAt, maxReportGap)
	e.updatedAt = now
	e.rival.observe(now, elapsed, e.delay.queue, e.estimate)
	e.estimate = max(e.estimate, e.rival.floor)
	if to, found := e.drops.limit(now, min(e.estimate, demand*maxGain), e.delay.queue > congestedQueue); found {
		e.rival.yield(to * lossBackoff)
		e.limit(now, to*lossBackoff)
	}
	if e.congested = e.delay.queue > congestedQueue && !e.delay.mayBeDetour(); e.congested {
		e.followQueue(now, rtt, demand)
		return
	}
	// A stalled receiver looks like a slow link until it catches up.
	if carried, ok := e.delay.cleared.carries(0); ok && e.lastQueue != 0 && !e.wanting {
		e.estimate = max(e.estimate, carried)
	}
	if e.delay.queue < busyAbove {
		e.lastQueue, e.delay.cleared = 0, stretch{}
	}
	// Media that was cut down to fit may be too thin to fill the pacer, and tests the link by growing.
	if (tested || e.wanting) && e.delay.queue < congestedQueue/2 && e.estimate < demand*maxGain {
		e.estimate += e.growth(now, demand).times(elapsed.Seconds())
	}
}

// followQueue takes the rate at which the queue drains for the link's. Behind a
// shared queue that rate only mirrors the pace, so it is followed down only while
// the queue grows, or has had time to shrink and has not.
func (e *estimator) followQueue(now, rtt time.Duration, demand rate) {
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
			delivered = delivered.times(stuckBackoff)
		} else if !e.wanting {
			delivered = max(delivered, e.proven(demand).times(1-float64(queue)/float64(convincingQueue)))
		}
		e.limit(now, max(delivered, e.rival.floor))
	case settled:
		e.lastQueue, e.limitedAt = min(e.lastQueue, queue), now
	}
}

// proven is the part of the estimate that is more than a guess. Until a limit has
// been met, only short bursts have gone at the rest.
func (e *estimator) proven(demand rate) rate {
	if e.limitedAt == 0 {
		return min(e.estimate, demand*startGain)
	}
	return e.estimate
}

// delivered is what the present queue says of the link. For media that was cut down
// to fit, it never raises the estimate, or a large share of a link would never shrink.
func (e *estimator) delivered(demand rate) (rate, bool) {
	if !e.wanting {
		return e.delay.busy.carries(min(demand, e.pace()))
	}
	carried, ok := e.delay.busy.carries(min(e.pace()*wantedShare, demand/shareMargin))
	return min(carried, e.estimate), ok
}

func (e *estimator) limit(now time.Duration, to rate) {
	e.estimate, e.limitedAt = max(to, minEstimate), now
}
