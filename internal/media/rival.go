package media

import "time"

const (
	// rivalAfter is how long a queue may outlast this sender's backing off before it
	// counts as a rival's. Senders like this one have all backed off by then.
	rivalAfter = 4500 * ms
	// rivalShare is the most of its earlier estimate that the sender then keeps.
	// Publishers are asked to fill less than all of it, which makes about half.
	rivalShare = 0.55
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
	floor rate // zero if there is no rival

	before   rate          // the estimate when the trouble began
	since    time.Duration // start of the present queue, or zero
	queuedAt time.Duration // the last sight of a queue
	seenAt   time.Duration // the last sight of one that lasted
}

func (r *rival) observe(now, queue time.Duration, estimate rate) {
	calm := now - r.queuedAt
	if now-r.seenAt > rivalMemory {
		r.floor = 0
	}
	if queue <= congestedQueue {
		r.since = 0
		return
	}
	if calm > calmAfter && r.floor == 0 {
		r.before = estimate
	}
	if r.queuedAt = now; r.since == 0 || queue > unbearableQueue {
		r.since = now
	}
	switch lasted := now - r.since; {
	case r.floor == 0 && lasted > rivalAfter:
		r.floor, r.seenAt = r.before*rivalShare, now
	case lasted > rivalAfter/2:
		r.seenAt = now
	}
}

// onQueued takes the fate of a packet that met the queue, and the link's loss by chance.
func (r *rival) onQueued(lost bool, chance float64) {
	change := chance + rivalLoss
	if lost {
		change--
	}
	r.floor = min(r.floor.times(1+rivalStep*change), r.before*rivalShare)
}

// yield lowers the floor at once.
func (r *rival) yield(to rate) {
	r.floor, r.since = min(r.floor, to), 0
}
