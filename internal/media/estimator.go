package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/wire"
)

const (
	// minEstimate carries one audio stream.
	minEstimate = 100 * kbps
	// A link that has shown no limit is assumed to have startGain times the media
	// rate, and is tested up to maxGain. Publishers pace at that, so more gains nothing.
	startGain = 1.5
	maxGain   = 2.5
	// limitMemory is how long a limit that was met is respected.
	limitMemory = 10 * time.Second

	// congestedQueue is the queue that shows the pace to be above the link's rate.
	congestedQueue = 22 * ms
	// drainTime is how soon the pace means to clear a queue, and maxDrain the most that it gives up for it.
	drainTime = 300 * ms
	maxDrain  = 0.3
	// foreignAfter is how long a queue may outlast the draining before it counts as
	// someone else's: a competing download, or a longer route.
	foreignAfter = 800 * ms

	// Growth a second: slow just after a limit was met, and fast once that is old news.
	slowGrowth = 0.03
	fastGrowth = 1.0
	idleGrowth = 0.01
	growthRamp = 8 * time.Second
	// evenGrowth is added a second, so that small shares of a link catch up with large ones.
	evenGrowth = 40 * kbps
)

// estimator finds the rate at which a subscriber's link may be sent to. It steers
// by delay, and by loss only when sending harder is what brings it.
type estimator struct {
	estimate rate
	delay    delayMeter
	policing policing

	foreign   time.Duration // the part of the queue that draining did not clear
	queuedAt  time.Duration // start of the present congestion, or zero
	peakQueue time.Duration
	lastQueue time.Duration
	limitedAt time.Duration // when a limit was last met
	updatedAt time.Duration
}

func (e *estimator) init() { e.estimate = minEstimate }

// expect makes room for new media on a link that has shown no limit.
func (e *estimator) expect(now time.Duration, demand rate) {
	if e.limitedAt == 0 || now-e.limitedAt > limitMemory {
		e.estimate = max(e.estimate, min(demand*startGain, max(demand, e.estimate*startGain)))
	}
	if e.limitedAt == 0 {
		e.estimate = max(e.estimate, demand*startGain)
	}
}

func (e *estimator) onReported(s *send, arrival wire.Arrival, follows bool) {
	if s.kind == repeated {
		return
	}
	if arrival.Received {
		e.delay.add(s.at, arrival.At, int(s.size), follows)
	}
	if follows && !s.probe {
		e.policing.add(s.rushed || e.delay.queue > congestedQueue, !arrival.Received)
	}
}

func (e *estimator) queue() time.Duration { return e.delay.queue - e.foreign }

// pace is the estimate, less what drains the queue.
func (e *estimator) pace() rate {
	excess := e.queue() - congestedQueue/2
	if excess <= congestedQueue/2 {
		return e.estimate
	}
	return e.estimate.times(1 - min(float64(excess)/float64(drainTime), maxDrain))
}

// update follows a report. tested says that the pacer has been sending at the
// estimate. It reports whether a congestion began.
func (e *estimator) update(now time.Duration, tested bool, demand rate) (began bool) {
	elapsed := min(now-e.updatedAt, maxReportGap).Seconds()
	e.foreign = min(e.foreign, e.delay.queue)
	switch {
	case e.policing.found():
		e.limit(now, min(e.estimate, demand*maxGain)*policedBackoff)
		began = true
	case e.queue() > congestedQueue:
		began = e.queuedAt == 0
		e.onQueue(now)
	default:
		e.queuedAt = 0
		if tested && e.queue() < congestedQueue/2 && e.estimate < demand*maxGain {
			ripe := min(1, float64(now-e.limitedAt)/float64(growthRamp))
			growth := e.estimate.times(slowGrowth+fastGrowth*ripe*ripe*ripe) + evenGrowth
			if e.estimate > demand*startGain && now-e.limitedAt < 30*time.Second {
				growth = e.estimate.times(idleGrowth)
			}
			e.estimate += growth.times(elapsed)
		}
	}
	e.updatedAt, e.lastQueue = now, e.delay.queue
	return began
}

func (e *estimator) onQueue(now time.Duration) {
	queue := e.delay.queue
	if e.queuedAt == 0 {
		e.queuedAt, e.peakQueue = now, 0
	}
	if delivered, ok := e.delay.delivered(); ok {
		// Behind others' queue, the delivered rate only mirrors the pace. Following it
		// down would starve the link, so a queue must grow to lower the estimate.
		if queue > e.peakQueue+busyAbove/2 || delivered > e.estimate {
			e.limit(now, delivered)
		}
		e.peakQueue = max(e.peakQueue, queue)
	}
	if now-e.queuedAt > foreignAfter && queue > e.peakQueue*3/4 {
		e.foreign, e.queuedAt = queue, 0
	}
}

func (e *estimator) limit(now time.Duration, to rate) {
	e.estimate, e.limitedAt = max(to, minEstimate), now
}
