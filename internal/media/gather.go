package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/history"
)

// The kernel takes a run of equal packets for little more than the price of one, and
// a frame is one or two such runs. No viewer can use it before its last packet. So
// on a link that can take a whole run in one tick, the run's first packets wait for the rest.
const (
	// maxGather covers a usual frame, which takes its publisher 13 ms to send.
	maxGather = 15 * ms
	// packetsPerTick is how many more of a frame's packets the next tick may bring.
	packetsPerTick = 2
	// gatherLoss is the loss up to which repair has those milliseconds to spare.
	gatherLoss = 0.04
)

// openRun is a stream's newest packets, if they have one size and their frame goes on.
type openRun struct {
	first int64
	size  int
}

// add takes the stream's newest packet.
func (r *openRun) add(seq int64, size int, endsFrame bool) {
	switch {
	case endsFrame:
		r.first = seq + 1
	case size != r.size:
		r.first = seq
	}
	r.size = size
}

// nextGathered is next, but for a packet that waits for the rest of its run.
func (sub *subscription) nextGathered(now time.Duration) *history.Packet {
	s, d, p := sub.stream, sub.down, sub.next(now)
	if p == nil || sub.repair.Next() < s.run.first || now >= p.Born()+maxGather {
		return p
	}
	grown := int(s.packets.End()-sub.repair.Next()+packetsPerTick) * s.run.size
	if float64(grown) > d.pacer.Rate().BytesIn(TickInterval) || !d.untroubled(now) {
		return p
	}
	d.dueAt = min(d.dueAt, p.Born()+maxGather)
	return nil
}

func (d *downlink) untroubled(now time.Duration) bool {
	return d.path.Down.Expected() < gatherLoss && !d.path.Gentle() && !d.estimator.LimitedLately(now)
}
