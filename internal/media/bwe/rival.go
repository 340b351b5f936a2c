package bwe

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// journal/shared-links.md has the measurements behind these.
const (
	// rivalAfter is how long a queue may outlast this sender's backing off before it counts as a rival's.
	rivalAfter = 4500 * ms
	// leastFloor carries audio and thin video. Giving up the picture would not stop a rival's drops.
	// It holds at once, as far as pairs of packets show the link to carry wideGain times as much.
	leastFloor, wideGain = 400 * unit.Kbps, 2.5
	// A short buffer may show no queue, but runs of loss that are overflowLoss above the link's own.
	overflowLoss = 0.08
	// rivalPace is the pace over the floor. The publisher keeps to the floor, and a frame that has a full queue ahead has no time to wait here.
	rivalPace = 2
	// clearWeight is how much time without a queue counts against time with one. A download's
	// seems to clear in each cycle, once its lowest point has passed for the link's own delay.
	clearWeight = 2
	// rivalShare is the most of its earlier estimate that the sender then keeps.
	// Publishers are asked to fill less than all of it, which makes about half.
	rivalShare = 0.55
	// A video that has slowed down to fit starts from firstShare of that, since too much would overflow the queue for seconds.
	firstShare = 0.5
	// rivalMemory outlasts the cycle of a download, whose queue empties now and then.
	rivalMemory = 10 * time.Second
	// The floor settles where the queue drops rivalLoss of the packets, about what a
	// download suffers. Each drop moves it by as much.
	rivalLoss = 0.01
	// unbearableQueue makes every frame late, whoever has built it.
	unbearableQueue = 400 * ms
	// calmAfter is how long without a queue makes the next one a new event.
	calmAfter = 3 * time.Second
)

// rival notices a queue that backing off does not clear, such as that of a
// download that fills any buffer. Yielding to its delay would starve the lesson,
// so the estimate gets a floor, which only loss lowers.
type rival struct {
	floor unit.Rate // zero if there is no rival
	// wide says that the link is too wide for the leastFloor to be what fills it. Only an overload takes that floor away.
	wide bool

	most     unit.Rate     // the highest floor, from the estimate when the trouble began
	lasted   time.Duration // by how much the queue has been there more than not
	queuedAt time.Duration // the last sight of a queue
	seenAt   time.Duration // the last sight of one that lasted

	pairs  pairMeter
	runs   meter.Average // of loss
	chance float64       // the link's loss when it was last steady
}

// loses reports runs of loss that are so much more than the link's own.
func (r *rival) loses(more float64) bool { return r.runs.Mean > r.chance+more }

// observe follows a report that came so long after the last.
func (r *rival) observe(now, elapsed time.Duration, delay *delayMeter, estimate unit.Rate, paused bool) {
	queue := delay.queue
	r.wide = r.pairs.rate() > 2*leastFloor && !delay.ordered && queue < unbearableQueue
	if now-r.seenAt > rivalMemory {
		r.floor = 0
	}
	if queue <= congestedQueue && !(r.wide && r.loses(overflowLoss)) {
		if r.lasted = max(0, r.lasted-clearWeight*elapsed); r.lasted == 0 && !r.loses(overflowLoss) && now-r.queuedAt > calmAfter {
			r.pairs = pairMeter{} // What the link carried before the next queue may be what it has lost.
		}
		return
	}
	if delay.ordered { // TCP hides the loss by which a crowd is found, and its own queue may take twice as long to drain.
		elapsed /= 2
	}
	if now-r.queuedAt > calmAfter && r.floor == 0 {
		r.most = max(estimate*rivalShare, leastFloor)
	}
	r.queuedAt, r.lasted = now, min(r.lasted+elapsed, rivalAfter)
	if queue > unbearableQueue {
		r.lasted = 0
	}
	switch {
	case r.floor == 0 && r.lasted == rivalAfter:
		if r.floor, r.seenAt = r.most, now; !paused {
			r.floor = max(r.most*firstShare, leastFloor)
		}
	case r.lasted > rivalAfter/2 || r.wide:
		r.seenAt = now
	}
}

// least is the floor in force.
func (r *rival) least(now time.Duration) unit.Rate {
	if r.wide && now-r.seenAt < rivalMemory {
		return max(r.floor, min(leastFloor, r.pairs.rate()/wideGain))
	}
	return r.floor
}

// onQueued takes the fate of a packet that met the queue, and the link's loss by chance.
func (r *rival) onQueued(lost bool, chance float64) {
	change := chance + rivalLoss
	if lost {
		change--
	}
	least := min(r.floor, leastFloor)
	r.floor = min(max(r.floor.Times(1+rivalLoss*change), least), r.most)
}

// yield lowers the floor at once.
func (r *rival) yield(to unit.Rate) {
	if r.floor = min(r.floor, to); !r.wide {
		r.lasted = 0
	}
}

// pairMeter measures a link's own rate from packets that left together. Others' traffic hardly gets between them.
type pairMeter struct{ stretch }

// add takes an arrival, before the delayMeter does.
func (p *pairMeter) add(m *delayMeter, sent, arrived time.Duration, size int) {
	if sent != m.lastSent || arrived < m.lastArrival {
		return
	}
	if p.bytes > leastTrain || p.arriving > trainSpan {
		p.halve()
	}
	p.stretch.add(size, 0, arrived-m.lastArrival)
}

func (p *pairMeter) rate() unit.Rate { return unit.RateOf(p.bytes, p.arriving+ms) }

func (p *pairMeter) thin() bool { return p.bytes > 0 && p.rate() <= 2*leastFloor }
