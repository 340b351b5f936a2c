package capture

import "time"

// clock turns the kernel's stamps, which go by the wall clock, into times since its start.
type clock struct {
	started time.Time
	// zero is the start, by the wall clock that stamped the last packet.
	zero time.Time
}

func newClock() *clock {
	now := time.Now()
	return &clock{now, now.Round(0)}
}

func (c *clock) monotonic(stamp time.Time) time.Duration {
	// Now reads two clocks, and a pause between them looks like a step. So two readings must agree.
	const agreement = 10 * time.Microsecond
	for {
		first, now := time.Now(), time.Now()
		if (now.Sub(first) - now.Round(0).Sub(first)).Abs() < agreement {
			return c.date(stamp, now.Round(0), now.Sub(c.started))
		}
	}
}

// date allows for a step of the wall clock, which gives a stamp two possible times. If the packet has waited
// for less than the step, the true one is the later, unless that is still to come.
func (c *clock) date(stamp, wall time.Time, elapsed time.Duration) time.Duration {
	zero := wall.Add(-elapsed)
	before, after := stamp.Sub(c.zero), stamp.Sub(zero)
	if before <= elapsed && (before > after || after > elapsed) {
		return before
	}
	c.zero = zero
	return after
}
