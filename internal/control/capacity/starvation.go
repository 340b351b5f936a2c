package capacity

import "time"

const (
	// veryLate is a frame. A shard that is less late than that carries its calls.
	veryLate = 30 * time.Millisecond
	// onePause is the most that one tick counts for, so starvation takes three pauses at least.
	onePause = 150 * time.Millisecond
	// starvedAt is reached within 0.7 s by a shard that runs a quarter of the time.
	starvedAt = 350 * time.Millisecond
	// mostBehind keeps a shard starved through a short respite.
	mostBehind = time.Second
)

// Behind is the time that a shard's very late ticks have lost, less the time since spent on schedule.
type Behind time.Duration

// After counts a tick that started so late, and was due an interval after the last.
func (b Behind) After(late, interval time.Duration) Behind {
	if late < veryLate {
		return max(0, b-Behind(late+interval))
	}
	return min(Behind(mostBehind), b+Behind(min(late, onePause)))
}

// Starved reports whether the shard runs too seldom to carry its calls.
func (b Behind) Starved() bool { return b >= Behind(starvedAt) }

// Deprived reports whether a process got so little of its cores that its own load is not why it is short of time.
func Deprived(used, cores float64) bool { return used < cores/2 }

// Saturated reports whether the shards are past their full load, or the process past that and its usual signalling.
// The process's figure alone would miss stolen time.
func Saturated(shards, process, cores float64) bool {
	return shards > targetBusy*cores || process > (targetBusy+mostOverhead)*cores
}
