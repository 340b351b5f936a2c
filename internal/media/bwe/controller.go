package bwe

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/bottleneck"
	"github.com/brightbay/brightrelay/internal/media/feedback"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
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

	// After a limit, growth is evenGrowth a second, so that small shares of a link catch up with
	// large ones. Growth in proportion would give a large share back what its cut took, so it
	// comes late: it reaches a doubling a second after growthRamp.
	evenGrowth = 100 * unit.Kbps
	growthRamp = 8 * time.Second
)

// controller steers a rate by the queue that it builds, in either direction.
type controller struct {
	estimate  unit.Rate // written only by set
	cutBy     Reason
	changes   *Changes
	tolerated time.Duration // the queue that is no congestion
	delay     delayMeter
	sampler   sampler
	overload  overload
	share     bottleneck.Share
	// narrowerAt is when the link had a queue or loss that its group had not. It is zero once the estimate is back at the share.
	narrowerAt time.Duration

	congested bool
	lastQueue time.Duration // when the present congestion was last judged
	limitedAt time.Duration // when a limit was last met
	limitedTo unit.Rate
	updatedAt time.Duration
}

// observe looks at the queue, and returns the time since it last did.
func (c *controller) observe(now time.Duration) (elapsed time.Duration) {
	elapsed, c.updatedAt = min(now-c.updatedAt, feedback.MaxReportGap), now
	c.congested = c.delay.queue > c.tolerated && !c.delay.mayBeDetour()
	if c.clear() {
		c.lastQueue = 0
	}
	return elapsed
}

// clear reports whether the queue is short enough for the rate to grow.
func (c *controller) clear() bool { return c.delay.queue < c.tolerated/2 }

// pace is the estimate, less what drains the queue.
func (c *controller) pace() unit.Rate {
	if !c.congested {
		return c.estimate
	}
	return c.estimate.Times(1 - min(float64(c.delay.queue-c.tolerated/2)/float64(drainTime), maxDrain))
}

// followQueue takes the rate that a congested link delivers for the estimate, and reports whether it did.
// Behind a shared queue that rate only mirrors the pace, so it is followed down only while the
// queue grows, or has had time to shrink and has not. A queue that grows cuts to no less than least.
func (c *controller) followQueue(now, rtt time.Duration, delivered, least unit.Rate, measured bool) bool {
	queue, settled := c.delay.queue, now-c.limitedAt > max(rtt, fairRTT)+stuckAfter
	growing := queue > c.lastQueue+busyAbove/2
	stuck := settled && queue > c.lastQueue-busyAbove/2
	switch {
	case measured && (growing || stuck || delivered > c.estimate):
		if c.lastQueue = queue; stuck && !growing {
			c.limit(now, delivered*stuckBackoff, byStuckQueue)
		} else {
			c.limit(now, max(delivered, least), byQueue)
		}
		return true
	case settled:
		c.lastQueue, c.limitedAt = min(c.lastQueue, queue), now
	}
	return false
}

// limit sets the estimate to a limit that the link has shown.
func (c *controller) limit(now time.Duration, to unit.Rate, why Reason) {
	c.set(max(to, minEstimate), why)
	c.limitedAt, c.limitedTo = now, c.estimate
}

// regrowth is how much the estimate rises in a second with no queue.
func (c *controller) regrowth(now time.Duration) unit.Rate {
	ripe := min(1, float64(now-c.limitedAt)/float64(growthRamp))
	return c.estimate.Times(ripe*ripe*ripe*ripe) + evenGrowth
}
