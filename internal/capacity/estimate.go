// Package capacity decides how a relay spends its processors: how many streams
// it can carry, when a shard is overloaded, how much video it then pauses, and
// how much time is left for joins. It reads no clock and starts no goroutine.
package capacity

import (
	"math"
	"time"
)

const (
	// targetBusy is the share of its cores that a full relay's shards use. Frames
	// come late from about 90%, and signalling and the store need some time too.
	targetBusy = 0.8
	// priorPrice is the share of a core that one stream of a pair takes, until it is
	// measured. Server cores take 0.13 to 0.25%.
	priorPrice = targetBusy / 300
	// leastRemembered is a price that no core reaches with full video. Lessons that
	// cost less send little, which says nothing of the next ones.
	leastRemembered = priorPrice / 2
	// memoryWeighs as much as this many measured streams on each shard. Ticks alone
	// cost what 15 streams do, so a few streams would seem far too dear.
	memoryWeighs = 100
	// A shard is loaded enough to teach from this share of a core, and is believed after about learnsIn.
	teachesFrom = 0.4
	learnsIn    = 5 * time.Second
	// smoothing evens out keyframes, and is shorter than a crowd takes to get in.
	smoothing = 500 * time.Millisecond
)

// Usage is what some shards spend, and what they carry for it.
type Usage struct {
	// CPU is in cores. It is the threads' own time, so it does not grow while
	// handshakes or other processes keep them from running.
	CPU float64
	// Streams counts the outgoing video streams that are not paused for lack of CPU.
	Streams, People float64
}

// Follow moves a running mean toward what was measured over some time.
func (u *Usage) Follow(measured Usage, over time.Duration) {
	share := fading(over, smoothing)
	u.CPU += share * (measured.CPU - u.CPU)
	u.Streams += share * (measured.Streams - u.Streams)
	u.People += share * (measured.People - u.People)
}

// asPairs is how many streams of pairs would cost the same. Taking in a person's
// stream costs about as much as sending one, so a pair's are the dearest.
func (u Usage) asPairs() float64 { return (u.Streams + u.People) / 2 }

func fading(elapsed, constant time.Duration) float64 {
	return 1 - math.Exp(-float64(elapsed)/float64(constant))
}

// Estimator learns how many outgoing video streams a relay can carry.
type Estimator struct {
	cores, shards float64
	remembered    float64 // the price of a pair's stream
	at            time.Duration
}

// NewEstimator returns one for so many shards, which share so many cores.
func NewEstimator(cores float64, shards int) *Estimator {
	return &Estimator{cores: cores, shards: float64(shards), remembered: priorPrice}
}

// Capacity takes the usage of all shards. It returns the streams that they carry,
// plus as many streams of pairs as the rest of their time would pay for. An error
// in the price thus matters less and less as the relay fills.
func (e *Estimator) Capacity(now time.Duration, u Usage) int {
	if u.CPU >= teachesFrom*e.cores && u.asPairs() >= 1 {
		measured := max(u.CPU/u.asPairs(), leastRemembered)
		e.remembered += fading(min(now-e.at, smoothing), learnsIn) * (measured - e.remembered)
	}
	e.at = now
	weight := memoryWeighs * e.shards
	price := (u.CPU + weight*e.remembered) / (u.asPairs() + weight)
	return max(0, int(math.Round(u.Streams+(targetBusy*e.cores-u.CPU)/price)))
}
