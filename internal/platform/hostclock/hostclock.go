// Package hostclock is what the kernel knows of the time, beside a clock that anyone can set.
package hostclock

import "time"

// Uptime is how long one boot of a machine has lasted. It goes on while a process is stopped, and nobody can set it.
type Uptime struct {
	// Boot is empty if it is not known.
	Boot   string        `json:"boot"`
	Lasted time.Duration `json:"ns"`
}

// Since returns the time from an earlier reading, or zero if that is of another boot.
func (u Uptime) Since(earlier Uptime) time.Duration {
	if u.Boot == "" || u.Boot != earlier.Boot {
		return 0
	}
	return max(0, u.Lasted-earlier.Lasted)
}
