package media

import (
	"fmt"
	"time"
)

// Budget limits what is resent to each person in a room.
type Budget struct {
	// Ratio is how many bytes each byte of media earns for resends.
	Ratio float64
	// BurstBytes is the most that can be saved up.
	BurstBytes int
	// MaxAge is how long after its arrival a packet may be resent.
	MaxAge time.Duration
}

// DefaultBudget is in force until a room is given another. The ratio covers 15%
// loss in bursts, and the burst a 300 ms outage in a class of eight.
var DefaultBudget = Budget{Ratio: 0.6, BurstBytes: 512 << 10, MaxAge: 400 * ms}

// The limits of a Budget. History grows with the age, and the others are far
// above anything that a link could use.
const (
	maxRatio      = 4
	maxBurstBytes = 16 << 20
	minMaxAge     = 20 * ms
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

// tokenScale makes tokens whole numbers, so that rounding can only go down.
const tokenScale = 1 << 20

// bucket holds one subscriber's tokens. It starts empty.
type bucket struct {
	tokens, perByte, depth int64
}

func (b *bucket) configure(budget Budget) {
	b.perByte = int64(budget.Ratio * tokenScale)
	b.depth = int64(budget.BurstBytes) * tokenScale
	b.tokens = min(b.tokens, b.depth)
}

func (b *bucket) earn(mediaBytes int) {
	b.tokens = min(b.tokens+int64(mediaBytes)*b.perByte, b.depth)
}

// unearn may leave a debt.
func (b *bucket) unearn(mediaBytes int) { b.tokens -= int64(mediaBytes) * b.perByte }

// spend takes the tokens for a resend, if that leaves the reserve untouched.
func (b *bucket) spend(bytes, reserve int) bool {
	if b.bytes() < bytes+reserve {
		return false
	}
	b.tokens -= int64(bytes) * tokenScale
	return true
}

func (b *bucket) bytes() int { return int(b.tokens / tokenScale) }
