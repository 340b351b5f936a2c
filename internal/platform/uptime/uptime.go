// Package uptime is the clock of packets.
package uptime

import (
	"sync/atomic"
	"time"
)

// origin lies a little in the past, so that Now is well above zero.
var origin = time.Now().Add(-time.Minute)

var suspends = newSuspendCount(readSuspended)

// Now is monotonic, and on Linux it also runs while the
// machine is suspended, so what a relay held before a suspend is old afterwards.
func Now() time.Duration { return Read().Now }

// Reading is one of Now, and the wall clock's lead on it.
type Reading struct{ Now, WallLead time.Duration }

// Read reads both clocks at once.
func Read() Reading {
	t := time.Now()
	awake, wall := t.Sub(origin), time.Duration(t.UnixNano())
	now := awake + suspends.total(wall-awake)
	return Reading{Now: now, WallLead: wall - now}
}

// leastSuspend is below any real one, and above the error of a reading.
const leastSuspend = 10 * time.Millisecond

// suspendCount knows how long the machine has been suspended since the start. Asking the kernel takes
// system calls, so it asks only when the wall clock has gained on Go's monotonic one, or has been set.
type suspendCount struct {
	read           func() time.Duration
	atStart        time.Duration
	lead, suspends atomic.Int64
}

func newSuspendCount(read func() time.Duration) *suspendCount {
	return &suspendCount{read: read, atStart: read()}
}

func (c *suspendCount) total(wallLead time.Duration) time.Duration {
	if (wallLead - time.Duration(c.lead.Load())).Abs() > leastSuspend {
		if known, now := c.suspends.Load(), c.read()-c.atStart; now-time.Duration(known) > leastSuspend {
			c.suspends.CompareAndSwap(known, int64(now))
		}
		c.lead.Store(int64(wallLead))
	}
	return time.Duration(c.suspends.Load())
}
