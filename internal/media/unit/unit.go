// Package unit has the units of rate and time that the media core's packages share.
package unit

import (
	"math"
	"time"
)

const (
	// Never is later than any time.
	Never = time.Duration(math.MaxInt64)
	// Upkeep is how often a peer does what need not happen on every tick. Meters roll at that pace.
	Upkeep = 100 * time.Millisecond
)

// Rate is in bits a second on the link, IP and UDP headers included.
type Rate float64

// The multiples of a Rate.
const (
	Kbps Rate = 1e3
	Mbps Rate = 1e6
)

// RateOf is the rate at which so many bytes take so long.
func RateOf(bytes int, in time.Duration) Rate { return Rate(bytes) * 8e9 / Rate(in) }

// BytesIn is what the rate carries in a time.
func (r Rate) BytesIn(d time.Duration) float64 { return float64(r) * float64(d) * (1 / 8e9) }

// Times scales a rate.
func (r Rate) Times(factor float64) Rate { return r * Rate(factor) }
