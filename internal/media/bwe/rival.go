package bwe

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	// rivalAfter is how long a queue may outlast this sender's backing off before it
	// counts as a rival's. A crowd of senders like this one needs up to 7 s to drain its
	// queue, and if a few of them stop yielding sooner, it never does.
	rivalAfter = 9 * time.Second
	// Half of that will do for a queue that has stayed above its mean over trendSpan for
	// steadyAfter. A download's creeps up like that; a crowd's is by then full or draining.
	steadyAfter = 2 * time.Second
	trendSpan   = 500 * ms
	// leastCreep is how far above. The mean of a queue that has filled never quite reaches it.
	leastCreep = 2 * ms
	// clearWeight is how much time without a queue counts against time with one. A download's
	// seems to clear in each cycle, once its lowest point has passed for the link's own delay.
	clearWeight = 2
	// rivalShare is the most of its earlier estimate that the sender then keeps.
	// Publishers are asked to fill less than all of it, which makes about half.
	rivalShare = 0.55
	// A video that has slowed down to fit starts from firstShare of that, since too much would overflow the queue for seconds.
	firstShare = 0.5
	// leastFloor carries audio and thin video. Giving up the picture would not stop a rival's drops.
	leastFloor = 400 * unit.Kbps
	// Until it is known whose a queue is, the estimate stays at thinFloor, which carries audio and the least
	// that a publisher sends. A download drops less than thinLoss.
	thinFloor = 350 * unit.Kbps
	thinLoss  = 0.04
	// That floor only catches an estimate that falls from roomyEstimate. A crowd whose shares are just below it would ratchet itself up to it.
	roomyEstimate = 1.5 * thinFloor
	// A crowd at that floor drains its queue more slowly. The picture moves meanwhile, so the verdict can wait thinPatience times as long.
	thinPatience = 3
	// rivalPace and thinPace are the paces over those floors. The publisher keeps to the floor, and a frame that
	// has a full queue ahead has no time to wait here. A faster thinPace keeps a crowd from draining its queue.
	rivalPace, thinPace = 2, 1.5
	// rivalMemory outlasts the cycle of a download, whose queue empties now and then.
	rivalMemory = 10 * time.Second
	// The floor settles where the queue drops rivalLoss of the packets, about what a
	// download suffers. Each drop moves it by rivalStep.
	rivalLoss = 0.01
	rivalStep = 0.01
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

	most     unit.Rate     // the highest floor, from the estimate when the trouble began
	lasted   time.Duration // by how much the queue has been there more than not
	mean     time.Duration // of the queue
	levelAt  time.Duration // the last time that it was not growing
	queuedAt time.Duration // the last sight of a queue
	seenAt   time.Duration // the last sight of one that lasted
	patient  bool          // the estimate has come down to the thinFloor, and the picture still moves
}

// undecided reports a queue that may yet turn out to be a rival's.
func (r *rival) undecided() bool { return r.floor == 0 && r.lasted > 0 }

// observe follows a report that came so long after the last.
func (r *rival) observe(now, elapsed, queue time.Duration, estimate unit.Rate, sender Sender) {
	r.mean += time.Duration(float64(queue-r.mean) * float64(elapsed) / float64(trendSpan))
	if queue <= r.mean+leastCreep {
		r.levelAt = now
	}
	if now-r.seenAt > rivalMemory {
		r.floor = 0
	}
	if r.patient = (r.patient || estimate == thinFloor) && r.undecided() && !sender.Paused && sender.Loss < thinLoss; r.patient {
		elapsed /= thinPatience
	}
	if queue <= congestedQueue {
		r.lasted = max(0, r.lasted-clearWeight*elapsed)
		return
	}
	if now-r.queuedAt > calmAfter && r.floor == 0 {
		r.most = max(estimate*rivalShare, leastFloor)
	}
	r.queuedAt, r.lasted = now, min(r.lasted+elapsed, rivalAfter)
	if queue > unbearableQueue {
		r.lasted = 0
	}
	steady := r.lasted > rivalAfter/2 && now-r.levelAt > steadyAfter
	switch {
	case r.floor == 0 && (steady || r.lasted == rivalAfter):
		if r.floor, r.seenAt = r.most, now; !sender.Paused {
			r.floor = max(r.most*firstShare, leastFloor)
		}
	case r.lasted > rivalAfter/4:
		r.seenAt = now
	}
}

// onQueued takes the fate of a packet that met the queue, and the link's loss by chance.
func (r *rival) onQueued(lost bool, chance float64) {
	change := chance + rivalLoss
	if lost {
		change--
	}
	least := min(r.floor, leastFloor)
	r.floor = min(max(r.floor.Times(1+rivalStep*change), least), r.most)
}

// yield lowers the floor at once.
func (r *rival) yield(to unit.Rate) {
	r.floor, r.lasted = min(r.floor, to), 0
}
