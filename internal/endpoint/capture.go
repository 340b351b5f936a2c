package endpoint

import (
	"time"

	"github.com/brightbay/brightrelay/internal/wire"
)

const (
	// A publisher's clock drifts from ours by a millisecond or two in reportMemory.
	reportMemory = 20 * time.Second
	// arrivalMemory outlasts a keyframe's queue, and is soon over if a publisher's timestamps leap.
	arrivalMemory = 2 * time.Second
	// A report that puts a frame further than plausibleLag before its arrival is of another clock.
	plausibleLag = time.Second
)

// captureClock dates one stream's frames on the Endpoint's clock.
//
// Sender reports tie each stream to its publisher's clock, which may be wrong by any amount. The quickest
// recent report of any of that publisher's streams gives its offset from ours. So their streams are in
// step, and all late by the path's least delay. Until the first report, which a browser's audio may
// take seconds to send, the quickest packet's arrival stands in. See journal/go-frames.md.
type captureClock struct {
	rate int64

	timestamp uint32        // of the newest packet
	elapsed   time.Duration // from the first packet's timestamp to that one
	ticks     int64
	transit   least // arrival less elapsed

	report wire.SenderReport
	offset least // arrival less the report's time

	last time.Duration
}

func (c *captureClock) since(timestamp, earlier uint32) time.Duration {
	return time.Duration(int32(timestamp-earlier)) * time.Second / time.Duration(c.rate)
}

func (c *captureClock) onPacket(now time.Duration, timestamp uint32, rate int64) {
	if c.rate != 0 {
		c.ticks += int64(int32(timestamp - c.timestamp))
	}
	c.rate, c.timestamp = rate, timestamp
	c.elapsed = time.Duration(float64(c.ticks) / float64(rate) * float64(time.Second))
	c.transit.add(now, now-c.elapsed, arrivalMemory)
}

func (c *captureClock) onReport(now time.Duration, report wire.SenderReport) {
	c.report = report
	c.offset.add(now, now-fromNTP(report.NTP), reportMemory)
}

func fromNTP(ntp uint64) time.Duration {
	return time.Duration(ntp>>32)*time.Second + time.Duration(ntp&(1<<32-1)*uint64(time.Second)>>32)
}

// captured never goes back.
func (e *Endpoint) captured(s *incoming, timestamp uint32) time.Duration {
	c := &s.frames.clock
	at := c.transit.value() + c.elapsed + c.since(timestamp, c.timestamp)
	if c.offset.known() {
		offset := c.offset.value()
		for _, other := range e.streams {
			if f := other.frames; f != nil && f.publisher == s.frames.publisher && f.clock.offset.known() && c.offset.began-f.clock.offset.began < reportMemory {
				offset = min(offset, f.clock.offset.value())
			}
		}
		if reported := fromNTP(c.report.NTP) + offset + c.since(timestamp, c.report.Timestamp); (at - reported).Abs() < plausibleLag {
			at = reported
		}
	}
	c.last = max(c.last, at)
	return c.last
}

// least is the least sample of the last one or two periods.
type least struct {
	began             time.Duration
	present, previous time.Duration
}

func (l *least) add(now, sample, period time.Duration) {
	switch age := now - l.began; {
	case !l.known() || age >= 2*period:
		*l = least{now, sample, sample}
	case age >= period:
		*l = least{now, sample, l.present}
	default:
		l.present = min(l.present, sample)
	}
}

func (l *least) known() bool          { return l.began != 0 }
func (l *least) value() time.Duration { return min(l.present, l.previous) }
