package sim

import (
	"cmp"
	"time"

	"github.com/brightbay/brightrelay/internal/control/capacity"
)

const (
	// A person's thinned media, in packets a second, and what a new connection or a first keyframe adds.
	personPackets, startPackets = 25, 20
	// soundShare of those packets remain without video.
	soundShare = 0.4
	// thinReportEvery is how often such media is reported.
	thinReportEvery = 200 * ms
	// A card queues for deepestQueue. The rest are as in packages media and shard.
	deepestQueue, longQueue, replyWithin, losingLately = 3 * time.Second, 100 * ms, 2 * time.Second, 2 * time.Second
)

// card is a node's way out to its clients.
type card struct {
	packetLimit float64 // a second, or zero for none
	// shared says that heartbeats, calls and the store's packets wait in its queue too.
	shared bool
	// inward says that the queue is on the way in, where shed video saves nothing.
	inward    bool
	depth     time.Duration // of its queue, unless that is deepestQueue
	valve     capacity.Valve
	queue     time.Duration
	entered   []entry // from the last packets that have left it
	dropShare float64
	packets   float64 // since the last tick
	// Until losingUntil, most of its clients have lately missed a packet.
	losingUntil time.Duration
}

// entry is the queue that packets found at a time.
type entry struct{ at, queue time.Duration }

// reportedQueue is what the packets that leave it now have waited, as package media tells it.
func (c *card) reportedQueue() time.Duration {
	queue := c.queue
	if c.inward && len(c.entered) > 0 {
		queue = c.entered[0].queue
	}
	if queue <= longQueue {
		return 0
	}
	return queue
}

// peerQueue is how long a packet for another node waits.
func (c *card) peerQueue() time.Duration {
	if c.shared {
		return c.queue
	}
	return 0
}

func (c *card) transmit(now, elapsed time.Duration, people int) {
	opening := max(soundShare, c.valve.Opening(now, capacity.Traffic{Wanted: float64(people)}))
	if c.inward {
		opening = 1
	}
	offered := c.packets + opening*personPackets*float64(people)*elapsed.Seconds()
	if c.packets = 0; c.packetLimit == 0 {
		return
	}
	takes := time.Duration(offered / c.packetLimit * float64(time.Second))
	queue := max(0, c.queue+takes-elapsed)
	c.queue = min(queue, cmp.Or(c.depth, deepestQueue))
	c.entered = append(c.entered, entry{now, c.queue})
	for len(c.entered) > 1 && c.entered[1].at+c.entered[1].queue <= now {
		c.entered = c.entered[1:]
	}
	if c.dropShare = float64(queue-c.queue) / float64(max(takes, 1)); c.dropShare > 0 {
		c.losingUntil = now + losingLately
	}
}
