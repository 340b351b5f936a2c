package capacity

import "time"

// A queue that grows by a fifth of a second in each second shows a load of which the network carries four fifths.
// So a relay knows how much to give away, long before its queue has drained. See journal/relief.md.
const (
	// slopeOver outlasts a hitch. It is also the time for which a room that comes or goes costs more packets than usual.
	slopeOver = time.Second
	// A relay gives up enough to drain its queue in drainsIn, but between these shares of its load. That is its slack afterwards.
	drainsIn, leastDrain, mostDrain = 10 * time.Second, 0.1, 0.2
	// steepestSlope keeps a network that has stood still from seeming to carry nothing.
	steepestSlope = 0.25
	// regrowth is a share for each second without a queue, so that a relay tries its network again gently.
	regrowth = 0.002
)

// Burden is what a relay's queues have shown of the streams that its network bears.
type Burden struct {
	bears  float64 // or zero, if it has had none
	stands bool    // the queue by which it was judged
	// The next slope begins at markAt, with the queue and the load of that time.
	markAt, marked time.Duration
	load           int
}

// Note takes the queue that stands behind the relay's own load, or zero. It is due several times a second.
func (b *Burden) Note(now, queue time.Duration, load int) {
	switch {
	case queue == 0:
		if b.bears > 0 {
			b.bears = max(b.bears, float64(load)) * (1 + regrowth*max(now-b.markAt, 0).Seconds())
		}
		*b = Burden{bears: b.bears, markAt: now, load: load}
	case 50*load > 51*b.load, b.stands && 50*load < 49*b.load: // the packets that show another load must first get through the queue
		b.markAt, b.load = now+queue+slopeOver, load
	case now <= b.markAt || b.marked == 0:
		b.markAt, b.marked = max(b.markAt, now), queue
	case now-b.markAt >= slopeOver:
		slope := min(float64(queue-b.marked)/float64(now-b.markAt), steepestSlope)
		drain := min(max(float64(queue)/float64(drainsIn), leastDrain), mostDrain)
		*b = Burden{bears: float64(b.load) * (1 - slope) * (1 - drain), stands: true, markAt: now, marked: queue, load: load}
	}
}

// Excess is the streams that should leave.
func (b *Burden) Excess(load int) int {
	if !b.stands {
		return 0
	}
	return max(0, load-int(b.bears))
}

// Allows reports whether the network should bear a load.
func (b *Burden) Allows(load int) bool { return b.bears == 0 || float64(load) <= b.bears }
