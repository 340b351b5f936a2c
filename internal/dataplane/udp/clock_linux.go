package udp

import (
	"bytes"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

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
