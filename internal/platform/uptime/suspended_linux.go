package uptime

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// readSuspended is the lead of the clock that counts suspends on the one that does not.
func readSuspended() time.Duration {
	const tries = 5 // the thread may be held up between the two readings, which understates it
	lead := time.Duration(math.MinInt64)
	for range tries {
		var boot, awake unix.Timespec
		_, _ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &boot), unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake) // they fail only for an unknown clock
		lead = max(lead, time.Duration(boot.Nano()-awake.Nano()))
	}
	return lead
}
