package sim

import "time"

const (
	// A person's thinned media, in packets a second, and what a new connection or a first keyframe adds.
	personPackets, startPackets = 25, 20
	// thinReportEvery is how often such media is reported.
	thinReportEvery = 200 * ms
	// A card queues for deepestQueue. The rest are as in packages media and shard.
	deepestQueue, longQueue, replyWithin = 3 * time.Second, 100 * ms, 2 * time.Second
)

// card is a node's way out to its clients.
type card struct {
	packetLimit float64 // a second, or zero for none
	queue       time.Duration
	dropShare   float64
	packets     float64 // since the last tick
}

func (c *card) transmit(elapsed time.Duration, people int) {
	offered := c.packets + personPackets*float64(people)*elapsed.Seconds()
	if c.packets = 0; c.packetLimit == 0 {
		return
	}
	takes := time.Duration(offered / c.packetLimit * float64(time.Second))
	queue := max(0, c.queue+takes-elapsed)
	c.queue = min(queue, deepestQueue)
	c.dropShare = float64(queue-c.queue) / float64(max(takes, 1))
}
