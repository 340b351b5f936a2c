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
	// priorPrice is that of a slow server core. Fast ones take half as much.
	priorPrice   = targetBusy / priorStreams
	priorStreams = 260
	// Lessons that cost less than leastPrice send little, which says nothing of the next ones.
	// Those that cost more than mostPrice are a flood, which must not shut the relay for good.
	leastPrice, mostPrice = priorPrice / 2, priorPrice * 2
	// More than fewStreams on each shard may show a higher price for as long as they run: the cores are that slow.
	fewStreams = 5
	// From tellingBusy on, joins do not explain such a price, and it is believed at once.
	tellingBusy = 0.2
	// memoryWeighs as much as this many measured streams on each shard, so that a few thin ones prove little.
	memoryWeighs = 100
	// mostOverhead is the share of a core that ticks and joins may take, however few streams there are.
	mostOverhead = 0.1
	// learnsIn is how soon a price is believed.
	learnsIn = 3 * time.Second
	// A shared core's speed swings by half within seconds, and lessons let in at its best moments
	// stay through its worst. So a lull counts only once it has lasted about this long.
	lullLasts = 10 * time.Second
	// A death is planned for at the dearest price of about that time, up to mostSwing times its mean. More is a hiccup.
	mostSwing = 1.25
	// Joins add little to the price once settledShare of the lessons have run for a few seconds.
	settledShare = 0.9
	// smoothing evens out keyframes, and is shorter than a crowd takes to get in.
	smoothing = 500 * time.Millisecond
)

// Lessons counts outgoing video streams, and the people who send them.
type Lessons struct{ Streams, People float64 }

// asPairs is how many streams of pairs would cost the same. Taking in a person's
// stream costs about as much as sending one, so a pair's are the dearest.
func (l Lessons) asPairs() float64 { return (l.Streams + l.People) / 2 }

// Usage is what some shards spend, and what they forward for it.
type Usage struct {
	// CPU is in cores, of time that they are Priced at, as it would be Unbatched.
	CPU float64
	Lessons
	// Booked is what the same people were admitted as, in streams of pairs: everyone large for everyone.
	Booked float64
}

// Streams is a room's outgoing videos: each seated person's goes to everyone else.
func Streams(seated, watchers int) int { return seated * (seated - 1 + watchers) }

// Add counts a room in which so many people are present.
func (u *Usage) Add(r *Room, people int) {
	carried := r.Carried()
	u.Streams, u.People = u.Streams+carried.Streams, u.People+carried.People
	if r.Shed() > 0 { // The rest of it is still to be paid for.
		u.Booked += carried.asPairs()
	} else {
		seated := people - r.Watchers
		u.Booked += Lessons{Streams: float64(Streams(seated, r.Watchers)), People: float64(seated)}.asPairs()
	}
}

// Follow moves a running mean toward what was measured over some time.
func (u *Usage) Follow(measured Usage, over time.Duration) { u.follow(measured, over, smoothing) }

func (u *Usage) follow(measured Usage, over, constant time.Duration) {
	approach(&u.CPU, measured.CPU, over, constant)
	approach(&u.Streams, measured.Streams, over, constant)
	approach(&u.People, measured.People, over, constant)
	approach(&u.Booked, measured.Booked, over, constant)
}

func approach[T ~float64](mean *T, value T, elapsed, constant time.Duration) {
	*mean += T(1-math.Exp(-float64(elapsed)/float64(constant))) * (value - *mean)
}

// Estimator learns how many outgoing video streams a relay can carry.
type Estimator struct {
	cores, shards float64
	full          float64 // the share of the cores that new lessons may fill
	usual         float64 // a price, which outlasts the lessons that taught it
	settled       float64 // the booked streams of pairs, over learnsIn
	lasting       Usage   // over lullLasts
	dearest       float64 // a price, which fades over lullLasts
	at            time.Duration
}

// NewEstimator returns one for so many shards, which share so many cores.
func NewEstimator(cores float64, shards int) *Estimator {
	full := min(targetBusy, 1-leastLeft/max(1, cores))
	return &Estimator{cores: cores, shards: float64(shards), full: full, usual: full / priorStreams}
}

// Bounds are counts of outgoing video streams.
type Bounds struct {
	// Capacity is what a relay can carry, and Survivable the part of it that a neighbour's death is planned to fill.
	Capacity, Survivable int
	// Limit is what new lessons may fill it to if no slack is kept for a death.
	Limit int
	// Affords is what the Capacity's time pays for, in streams of pairs that are forwarded.
	Affords float64
}

// Bounds takes the usage of all shards, and their lessons as they would be with every member present.
// It returns those lessons' streams, plus as many more like them as the rest of the time would pay for.
// An error in the price thus matters less and less as the relay fills.
func (e *Estimator) Bounds(now time.Duration, u Usage, booked Lessons) Bounds {
	e.learn(min(now-e.at, smoothing), u)
	e.noteDearest(now-e.at, u, booked)
	approach(&e.settled, booked.asPairs(), now-e.at, learnsIn)
	if e.at = now; u.CPU >= max(e.full*e.cores, e.lasting.CPU) && !e.Filling(booked) {
		e.lasting = u // or a full relay would let more in at each lull
	}
	weight := memoryWeighs * e.shards
	price := (e.bounded(e.usual, u)*u.asPairs() + weight*e.usual) / (u.asPairs() + weight)
	least := e.proven(e.lasting)
	if present := e.proven(u); present > mostPrice && u.CPU >= tellingBusy*e.cores {
		least = max(least, present) // or a crowd would be in before the memory had caught up
	}
	// Small tiles and cameras that are off make a lesson lighter than it was booked, and a screen heavier.
	forwarded := (u.asPairs() + weight) / (u.Booked + weight)
	awaited := booked.asPairs() - u.Booked
	// The slack is a share of this figure, and a dead neighbour's lessons are like these. A lone class proves no mix.
	mix := (booked.Streams + weight/4) / (booked.asPairs() + weight/4)
	streamsAt := func(busy, least float64) int {
		price, spent := max(price, least), max(u.CPU, least*u.asPairs())
		return max(0, int(math.Round(booked.Streams+mix*((busy*e.cores-spent)/(price*forwarded)-awaited))))
	}
	return Bounds{
		Capacity: streamsAt(takeoverBusy, least), Survivable: streamsAt(survivedBusy, max(least, e.dearest)), Limit: streamsAt(e.full, least),
		Affords: u.asPairs() + (takeoverBusy*e.cores-max(u.CPU, least*u.asPairs()))/max(price, least),
	}
}

// noteDearest keeps a relay of a cluster, which is full far below its own limit, from filling at its core's best moments.
// It takes overhead for part of the price from half of that load on.
func (e *Estimator) noteDearest(elapsed time.Duration, u Usage, booked Lessons) {
	var present float64
	if u.CPU >= survivedBusy/2*e.cores && min(u.asPairs(), e.lasting.asPairs()) > fewStreams*e.shards && !e.Filling(booked) {
		present = min(u.CPU/u.asPairs(), mostSwing*e.lasting.CPU/e.lasting.asPairs())
	}
	approach(&e.dearest, present, elapsed, lullLasts)
	e.dearest = max(e.dearest, present)
}

// Filling reports whether a crowd has just come. Its joins and first keyframes make lessons look dearer than they are, so
// more may fit in a moment. A lone core cannot afford to keep a crowd waiting for that.
func (e *Estimator) Filling(booked Lessons) bool {
	return e.cores >= 2 && e.settled < settledShare*booked.asPairs()
}

// proven is the least price that a measure shows.
func (e *Estimator) proven(u Usage) float64 {
	return min(e.bounded(0, u), mostPrice*max(1, u.asPairs()/(fewStreams*e.shards)))
}

// bounded returns the price nearest to a guess that a measure allows. Streams cost at most all
// of the time, and at least what overhead cannot explain. So any load teaches something.
func (e *Estimator) bounded(guess float64, u Usage) float64 {
	if u.asPairs() < 1 {
		return guess
	}
	overhead := mostOverhead * max(0, e.cores-u.CPU/targetBusy) // it is part of a full relay's price
	return min(max(guess, (u.CPU-overhead)/u.asPairs()), u.CPU/u.asPairs())
}

func (e *Estimator) learn(elapsed time.Duration, u Usage) {
	approach(&e.usual, min(max(e.bounded(e.usual, u), leastPrice), mostPrice), elapsed, learnsIn)
	e.lasting.follow(u, elapsed, lullLasts)
}
