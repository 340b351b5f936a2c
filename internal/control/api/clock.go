package api

import (
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/control/wallclock"
)

const (
	// maxLead is the largest step back that is smoothed over. Deadlines from before
	// a larger one lie so far ahead that they can be told from later ones.
	maxLead = time.Minute
	// slew is the share of time that a clock which is ahead loses: 12 ms of a 12 s deadline.
	slew = 1000
	// judgeFormerFor outlasts any call that was sent before a large step.
	judgeFormerFor = 5 * time.Minute
)

// deadlineClock is the time that callers reckon their deadlines from. If it went
// back, as when a fast clock is corrected, calls that were given up would be in time again.
type deadlineClock struct {
	mu     sync.Mutex
	latest timeReading
	former timeReading // the last before a step back of over maxLead
}

// carriedTo is what the clock says at a later time, by the monotonic clock.
func (r timeReading) carriedTo(at time.Time) time.Time {
	passed := at.Sub(r.at)
	return r.said.Add(passed - passed/slew)
}

func (c *deadlineClock) now(wall *wallclock.Clock) time.Time {
	settled, said := wall.Settled(), wall.Now().Round(0)
	if !settled { // no caller has been told this time, and it may yet be outvoted
		return said
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	at := time.Now()
	if carried := c.latest.carriedTo(at); carried.Sub(said) > maxLead {
		c.former = timeReading{carried, at}
	} else if carried.After(said) {
		said = carried
	}
	c.latest = timeReading{said, at}
	return said
}

// until returns the time left, by the clock that the caller has gone by.
func (c *deadlineClock) until(deadline time.Time, wall *wallclock.Clock) time.Duration {
	left := min(deadline.Sub(c.now(wall)), deadline.Sub(wall.Latest()))
	c.mu.Lock()
	defer c.mu.Unlock()
	if now := time.Now(); now.Sub(c.former.at) < judgeFormerFor {
		if formerly := deadline.Sub(c.former.carriedTo(now)); formerly.Abs() < left {
			return formerly
		}
	}
	return left
}

// timeReading is a time of day, and when that was by the monotonic clock.
type timeReading struct{ said, at time.Time }
