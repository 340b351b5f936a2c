package standin

import (
	"math"
	"time"
)

// The outline of Chromium's jitter buffer for video.
const (
	jitterFrames     = 400  // that the statistics remember
	jitterDeviations = 2.33 // cover 99% of a normal distribution
	// Time for scheduling and for rendering.
	jitterMargin = 20 * time.Millisecond
	// After a few repairs, and until none is needed for a while, it also leaves a round trip for one.
	repairsToAdapt = 3
	repairMemory   = time.Minute
)

// jitterBuffer says how long after its send a browser would show a frame.
type jitterBuffer struct {
	frames         int
	mean, variance float64 // of the delay of frames that needed no repair

	repairs         int
	repairedAt, rtt time.Duration
}

func (b *jitterBuffer) onFrame(delay time.Duration) {
	b.frames = min(b.frames+1, jitterFrames)
	weight, off := 1/float64(b.frames), float64(delay)-b.mean
	b.mean += weight * off
	b.variance = (1 - weight) * (b.variance + weight*off*off)
}

func (b *jitterBuffer) onRepair(now, rtt time.Duration) {
	if now-b.repairedAt > repairMemory {
		b.repairs = 0
	}
	b.repairs, b.repairedAt, b.rtt = b.repairs+1, now, rtt
}

func (b *jitterBuffer) delay(now time.Duration) time.Duration {
	delay := time.Duration(b.mean+jitterDeviations*math.Sqrt(b.variance)) + jitterMargin
	if b.repairs >= repairsToAdapt && now-b.repairedAt <= repairMemory {
		delay += b.rtt
	}
	return delay
}
