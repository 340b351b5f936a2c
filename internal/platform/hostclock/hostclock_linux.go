package hostclock

import (
	"bytes"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Up reads the machine's Uptime.
func Up() Uptime {
	var lasted unix.Timespec
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &lasted) // it fails only for an unknown clock
	return Uptime{string(bytes.TrimSpace(id)), time.Duration(lasted.Nano())}
}

// Confirms reports whether a time service keeps the machine's clock, and that shows about this time. Setting the clock by hand ends that.
func Confirms(now time.Time) bool {
	var clock unix.Timex
	state, err := unix.Adjtimex(&clock)
	return err == nil && state != unix.TIME_ERROR && now.Sub(time.Unix(clock.Time.Sec, 0)).Abs() < time.Minute
}
