package udp

import (
	"bytes"
	"fmt"
	"math"
	"os"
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

// kernelLead is how far the kernel's boot clock is ahead of Now. It errs on the side that makes packets older.
func kernelLead() (time.Duration, error) {
	const tries = 10 // the thread may be held up between the two readings
	lead := time.Duration(1<<63 - 1)
	for range tries {
		var own unix.Timespec
		now := Now()
		if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &own); err != nil {
			return 0, err
		}
		lead = min(lead, time.Duration(own.Nano())-now)
	}
	// In a time namespace, the process's clock is not the kernel's.
	var offset unix.Timespec
	if offsets, err := os.ReadFile("/proc/self/timens_offsets"); err == nil {
		_, boot, _ := bytes.Cut(offsets, []byte("boottime"))
		if _, err := fmt.Fscan(bytes.NewReader(boot), &offset.Sec, &offset.Nsec); err != nil {
			return 0, fmt.Errorf("read /proc/self/timens_offsets: %w", err)
		}
	}
	return lead - time.Duration(offset.Nano()), nil
}
