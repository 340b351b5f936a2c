package endpoint

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

// sameOrigin is more than a publisher's reports waver by, or its sound's clock drifts between two.
const sameOrigin = 100 * time.Millisecond

// vouchedDelay measures the way of sound that has no capture times. While sender reports pair its timestamps with the publisher's
// clock as before, those have not stood still, so a packet that is late was held. After a leap, only the next report can say.
type vouchedDelay struct {
	reported bool
	steady   bool          // its publisher vouches for each leap in advance
	origin   time.Duration // a report's time, less its elapsed
	least    least         // transit, under that origin
	transit  time.Duration // of the newest packet
	leaptAt  time.Duration
	doubted  bool // it has leapt, and no report has come since
}

func (d *vouchedDelay) add(now, transit time.Duration) {
	leapt := d.least.known && transit-d.transit > leastBacklog
	if d.transit = transit; leapt && !d.doubted {
		d.leaptAt = now
	}
	d.least.add(now, transit, reportMemory)
	d.doubted = d.reported && !d.steady && (d.doubted || leapt) && transit-d.least.value() >= leastBacklog
}

// backlog is how long the newest packet was held, or zero if that is short or not known.
func (d *vouchedDelay) backlog() time.Duration {
	if held := d.transit - d.least.value(); (d.reported || d.steady) && !d.doubted && held >= leastBacklog {
		return held
	}
	return 0
}

// vouch takes a sound's report.
func (e *Endpoint) vouch(now time.Duration, s *incoming, report wire.SenderReport) {
	c := &s.frames.clock
	if c.rate == 0 {
		return
	}
	d, elapsed := &c.vouched, c.elapsedAt(report.Timestamp)
	origin, wasDoubted := wire.FromNTP(report.NTP)-elapsed, d.doubted
	if !d.reported || (origin-d.origin).Abs() > sameOrigin {
		if d.doubted || d.reported && d.steady && d.backlog() > 0 { // they stood still, so earlier transits say nothing
			c.transit = least{}
			c.transit.add(now, c.lately.value(), arrivalMemory)
		}
		if d.reported || !d.steady {
			d.least, d.doubted = least{}, false
			d.least.add(now, c.lately.value(), reportMemory)
		}
	} else if (now - elapsed - d.transit).Abs() < leastBacklog/2 { // the relay also repeats reports from before the leap
		d.doubted = false
	}
	d.reported, d.origin = true, origin
	if wasDoubted && d.backlog() > 0 {
		c.transit.add(now, d.least.value(), arrivalMemory)
	}
}
