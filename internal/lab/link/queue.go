package link

import (
	"cmp"
	"time"
)

const (
	policerDepth = 10 * time.Millisecond
	// mtu is the least that a policer's bucket holds, or a slow one would pass nothing.
	mtu = 1500
)

// queue limits a link's rate, as a drop-tail buffer or as a policer.
type queue struct {
	busyUntil time.Duration
	// fullAt is when a policer's bucket will have refilled.
	fullAt time.Duration
}

// enter returns when a packet has left or, if it does not fit, when it would have.
func (q *queue) enter(config *Config, now time.Duration, size int) (left time.Duration, fits bool) {
	if config.Bps == 0 {
		return now, true
	}
	if config.Queue == 0 && config.Buffer == 0 {
		fullAt := config.done(max(now, q.fullAt), size)
		if fullAt > max(now+cmp.Or(config.Bucket, policerDepth), config.done(now, mtu)) {
			return now, false
		}
		q.fullAt = fullAt
		return now, true
	}
	start := max(now, q.busyUntil)
	if config.overflows(now, start, size) {
		return start, false
	}
	q.busyUntil = config.done(start, size)
	return q.busyUntil, true
}

// overflows reports whether the buffer lacks room for a packet that would wait until start.
func (c *Config) overflows(now, start time.Duration, size int) bool {
	switch {
	case c.Buffer > 0:
		return c.carries(now, start)+float64(size) > float64(c.Buffer)
	case c.Trace != nil: // A buffer does not shrink with the rate.
		return c.carries(now, start) > c.Queue.Seconds()*c.Bps/8
	}
	return start-now > c.Queue
}

// carries is the bytes that the link can send between two times.
func (c *Config) carries(from, to time.Duration) float64 {
	if c.Trace != nil {
		return c.Trace.Carries(from-c.TraceFrom, to-c.TraceFrom)
	}
	return (to - from).Seconds() * c.Bps / 8
}

// done is when a packet that begins to leave at start has left.
func (c *Config) done(start time.Duration, size int) time.Duration {
	if c.Trace != nil {
		return c.TraceFrom + c.Trace.Done(start-c.TraceFrom, size)
	}
	return start + transmitTime(size, c.Bps)
}

func transmitTime(size int, bps float64) time.Duration {
	return time.Duration(float64(size)*8/bps*float64(time.Second) + 0.5)
}
