// Package capacity decides how a relay spends its processors: how many streams
// it can carry, when a shard is overloaded, how much video it then pauses, and
// how much time is left for joins. It reads no clock and starts no goroutine.
package capacity

import (
	"math"
	"time"
)

// A price is the share of a core that one stream of a pair takes.
const (
	// targetBusy is the share of its cores that a full relay's shards use at their slowest.
	// A shard gets more efficient as it saturates, so frames come late only with a third more load.
	targetBusy = 0.85
	// priorPrice is that of a slow server core. Fast ones take half as much.
	priorPrice = targetBusy / 260
	// Lessons that cost less than leastPrice send little, which says nothing of the next ones.
	// Those that cost more than mostPrice are a flood, which must not shut the relay for good.
	leastPrice, mostPrice = priorPrice / 2, priorPrice * 2
	// memoryWeighs as much as this many measured streams on each shard, so that a few thin ones prove little.
	memoryWeighs = 100
	// Shards teach a price from this share of their cores on, and are believed after about learnsIn.
	teachesFrom = 0.4
	learnsIn    = 3 * time.Second
	// A core takes up to this much longer while another tenant works on its other thread, and lessons let
	// in at its best moments stay through its worst. So time is kept for one core to slow down, as far as
	// the worst price that has been seen. That starts as the prior, and fades in forgetsIn.
	slowdown  = 0.75
	forgetsIn = 10 * time.Minute
	// From nearlyFull on, even a moment's price counts, or a full relay would let more in at each lull.
	nearlyFull = 0.7
	// smoothing evens out keyframes, and is shorter than a crowd takes to get in.
	smoothing = 500 * time.Millisecond
)

// Lessons counts outgoing video streams, and the people who send them.
type Lessons struct{ Streams, People float64 }

// asPairs is how many streams of pairs would cost the same. Taking in a person's
// stream costs about as much as sending one, so a pair's are the dearest.
func (l Lessons) asPairs() float64 { return (l.Streams + l.People) / 2 }

// Usage is what some shards spend, and what they carry for it. Videos that are paused for lack of CPU are left out.
type Usage struct {
	// CPU is in cores. It is the threads' own time, so it does not grow while
	// handshakes or other processes keep them from running.
	CPU float64
	Lessons
}

// Follow moves a running mean toward what was measured over some time.
func (u *Usage) Follow(measured Usage, over time.Duration) {
	approach(&u.CPU, measured.CPU, over, smoothing)
	approach(&u.Streams, measured.Streams, over, smoothing)
	approach(&u.People, measured.People, over, smoothing)
}

func approach[T ~float64](mean *T, value T, elapsed, constant time.Duration) {
	*mean += T(1-math.Exp(-float64(elapsed)/float64(constant))) * (value - *mean)
}

// Estimator learns how many outgoing video streams a relay can carry.
type Estimator struct {
	cores, shards float64
	usual, worst  float64 // prices, which outlast the lessons that taught them
	at            time.Duration
}

// NewEstimator returns one for so many shards, which share so many cores.
func NewEstimator(cores float64, shards int) *Estimator {
	return &Estimator{cores: cores, shards: float64(shards), usual: priorPrice, worst: priorPrice}
}

// Capacity takes the usage of all shards, and their lessons as they would be with every member present.
// It returns those lessons' streams, plus as many streams of pairs as the rest of the time would pay for.
// An error in the price thus matters less and less as the relay fills.
func (e *Estimator) Capacity(now time.Duration, u Usage, booked Lessons) int {
	e.learn(min(now-e.at, smoothing), u)
	e.at = now
	weight := memoryWeighs * e.shards
	price := (u.CPU + weight*e.usual) / (u.asPairs() + weight)
	if u.CPU < teachesFrom*e.cores {
		price = min(price, e.usual) // ticks and joins make a few streams seem dear
	}
	atSlowest := func(cost, worst float64) float64 { return min(max(cost, worst), cost*(1+slowdown/max(1, e.cores))) }
	spare := targetBusy*e.cores - atSlowest(u.CPU, e.worst*u.asPairs())
	awaited := booked.asPairs() - u.asPairs()
	free := spare/atSlowest(price, e.worst) - awaited
	return max(0, int(math.Round(booked.Streams+free)))
}

func (e *Estimator) learn(elapsed time.Duration, u Usage) {
	if u.CPU < teachesFrom*e.cores {
		return
	}
	price := min(max(u.CPU/u.asPairs(), leastPrice), mostPrice)
	approach(&e.usual, price, elapsed, learnsIn)
	approach(&e.worst, price, elapsed, forgetsIn)
	if e.worst = max(e.worst, e.usual); u.CPU >= nearlyFull*e.cores {
		e.worst = max(e.worst, price)
	}
}
