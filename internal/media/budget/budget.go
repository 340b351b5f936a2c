// Package budget holds two promises about resends: no more of them than media has
// earned, and none past the age limit. It decides nothing about what is worth resending.
package budget

import (
	"fmt"
	"time"
)

// Budget limits what is resent to each person in a room.
type Budget struct {
	// Ratio is how many bytes each byte of media earns for resends.
	Ratio float64
	// BurstBytes is the most that can be saved up, on all relays together.
	BurstBytes int
	// MaxAge is how long after its arrival a packet may be resent.
	MaxAge time.Duration
}

// Default is in force until a room is given another. The ratio covers 15%
// loss in bursts, and the burst a 300 ms outage in a class of eight.
var Default = Budget{Ratio: 0.6, BurstBytes: 512 << 10, MaxAge: 400 * time.Millisecond}

// The limits of a Budget. History grows with the age, and the others are far
// above anything that a link could use.
const (
	maxRatio      = 4
	maxBurstBytes = 16 << 20
	minMaxAge     = 20 * time.Millisecond
	maxMaxAge     = 2 * time.Second
)

// RangeError names a field of a Budget, and the values that it may have.
type RangeError struct {
	Field    string
	Min, Max any
}

func (e *RangeError) Error() string {
	return fmt.Sprintf("%s must be from %v to %v", e.Field, e.Min, e.Max)
}

// Validate returns a RangeError for the first field that is out of range, if any.
func (b Budget) Validate() error {
	switch {
	case !(b.Ratio >= 0 && b.Ratio <= maxRatio):
		return &RangeError{"ratio", 0, maxRatio}
	case b.BurstBytes < 0 || b.BurstBytes > maxBurstBytes:
		return &RangeError{"burst_bytes", 0, maxBurstBytes}
	case b.MaxAge < minMaxAge || b.MaxAge > maxMaxAge:
		return &RangeError{"max_age", minMaxAge, maxMaxAge}
	}
	return nil
}

// Expiry is the time after which a resend must not leave the socket.
func (b *Budget) Expiry(born time.Duration) time.Duration { return born + b.MaxAge }

// Deadline is the last time at which the core resends a packet.
func (b *Budget) Deadline(born time.Duration) time.Duration {
	const toSocket = 4 * time.Millisecond // from a tick
	return b.Expiry(born) - toSocket
}
