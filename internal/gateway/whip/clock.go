package whip

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

const (
	// mostDrift is more than a source's clock runs slow. Whatever else makes media late is no change of its capture time.
	mostDrift = 0.002
	// catchUp is how much faster than time media may go on, up to mostHeld. An export would take more for
	// the end of a queue, and move the sound without the picture.
	catchUp, mostHeld = 0.02, 2 * time.Second
	// settleFor lets what a source had stored up at its start pass at once, so that it leaves no delay.
	settleFor = time.Second
	// A stream that is slower than the other by mostLag has reports of another clock.
	mostLag = time.Second
	// leastStep is more than two reports of one clock differ by.
	leastStep = 100 * time.Millisecond
	// A source that has sent no report within reportsWithin sends none.
	reportsWithin = 10 * time.Second
)

// clock dates one stream's packets by our time. Sender reports put a source's streams in step, and the quickest packet ties them to us.
type clock struct {
	rate int64

	timestamp uint32 // the last that was seen
	ticks     int64  // from the first to that one

	sourceReports bool // on either stream

	reported bool
	epoch    time.Duration // the source's time at the first timestamp

	// These are our time at the first timestamp: by the stream's quickest packet, and following that no faster than catchUp.
	quickest, paced time.Time
	began, datedAt  time.Time
}

func (c *clock) elapsed(timestamp uint32) time.Duration {
	if !c.quickest.IsZero() || c.reported {
		c.ticks += int64(int32(timestamp - c.timestamp))
	}
	c.timestamp = timestamp
	return time.Duration(float64(c.ticks) / float64(c.rate) * float64(time.Second))
}

func (c *clock) onReport(report wire.SenderReport) {
	epoch := wire.FromNTP(report.NTP) - c.elapsed(report.Timestamp)
	if c.reported && (epoch-c.epoch).Abs() > leastStep {
		c.quickest = time.Time{} // it settles anew
	} else if c.reported && !c.quickest.IsZero() {
		c.quickest, c.paced = c.quickest.Add(epoch-c.epoch), c.paced.Add(epoch-c.epoch)
	}
	c.reported, c.epoch = true, epoch
}

// date returns the capture time of a packet that has just come. One that is later than now must wait.
func (c *clock) date(now time.Time, timestamp uint32, other *clock) time.Time {
	elapsed, passed := c.elapsed(timestamp), float64(now.Sub(c.datedAt))
	if c.quickest.IsZero() {
		c.began, c.quickest = now, now.Add(-elapsed)
	} else if c.quickest = c.quickest.Add(time.Duration(mostDrift * passed)); c.quickest.Add(elapsed).After(now) {
		c.quickest = now.Add(-elapsed)
	}
	var ahead time.Duration
	if now.Sub(c.began) >= settleFor {
		ahead = min(max(0, c.paced.Sub(c.quickest)-time.Duration(catchUp*passed)), mostHeld)
	}
	c.paced, c.datedAt = c.quickest.Add(ahead), now
	if c.reported && other.reported && !other.quickest.IsZero() {
		if lag := c.paced.Sub(other.paced) - (c.epoch - other.epoch); lag > 0 && lag < mostLag {
			elapsed -= lag
		}
	}
	if !c.sourceReports && now.Sub(c.began) > reportsWithin && now.Sub(c.paced.Add(elapsed)) > mostLag { // nothing would say that its timestamps stood still
		return now
	}
	return c.paced.Add(elapsed)
}
