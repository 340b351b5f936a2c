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
	cost := transmitTime(size, config.Bps)
	if config.Queue == 0 {
		fullAt := max(now, q.fullAt) + cost
		if fullAt-now > max(cmp.Or(config.Bucket, policerDepth), transmitTime(mtu, config.Bps)) {
			return now, false
		}
		q.fullAt = fullAt
		return now, true
	}
	if q.busyUntil-now > config.Queue {
		return q.busyUntil, false
	}
	q.busyUntil = max(now, q.busyUntil) + cost
	return q.busyUntil, true
}

func transmitTime(size int, bps float64) time.Duration {
	return time.Duration(float64(size)*8/bps*float64(time.Second) + 0.5)
}
