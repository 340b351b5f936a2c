package wire

import "time"

// Ticks gives a time as an RTP timestamp.
func Ticks(t time.Duration, clockRate int64) uint32 {
	return uint32(t.Microseconds() * (clockRate / 1000) / 1000)
}
