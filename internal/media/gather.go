package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/history"
)

// The kernel takes a run of equal packets, and one shorter packet after them, for little more than the price of one.
// A frame is one or two such runs, and no viewer can use it before its last packet. So on a link that can take a
// whole run in one tick, its first packets wait for the rest. On a slower one, that would delay the frame: journal/gathering.md.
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

// add takes the stream's newest packet, and reports whether that only makes an open run longer.
func (r *openRun) add(seq int64, size int, endsFrame bool) (grew bool) {
	grew = !endsFrame && (seq == r.first || size == r.size)
	switch {
	case endsFrame:
		r.first = seq + 1
	case size != r.size:
		r.first = seq
	}
	r.size = size
	return grew
}

// gathering is a downlink's part in that.
type gathering struct {
	mostBytes int // of a run that may wait, as of the last tick; zero on a troubled link
	leaving   int // the size of the run's packets that have just left, or zero if no packet can join them
}

// beginGathering starts a tick.
func (d *downlink) beginGathering() {
	d.gather = gathering{}
	if d.orders.gathers {
		d.gather.mostBytes = int(d.pacer.Rate().BytesIn(TickInterval))
	}
}

// left takes the size of a packet's first copy.
func (g *gathering) left(size int) {
	if size < g.leaving {
		size = 0
	}
	g.leaving = size
}

// mayGather reports whether the stream's packets from seq on may wait for more.
func (sub *subscription) mayGather(seq int64) bool {
	s := sub.stream
	return seq >= s.run.first && int(s.packets.End()-seq+packetsPerTick)*s.run.size <= sub.down.gather.mostBytes
}

// nextGathered is next, but for a packet that waits for the rest of its run.
func (sub *subscription) nextGathered(now time.Duration) *history.Packet {
	d, p := sub.down, sub.next(now)
	if p != nil && sub.awaitsWindow() {
		d.dueAt = now
		return nil
	}
	if p == nil || now >= p.Born()+maxGather || !sub.mayGather(sub.repair.Next()) {
		return p
	}
	d.dueAt = min(d.dueAt, p.Born()+maxGather)
	return nil
}

// endRun sends one new audio packet, if the run that has just left has room for it and the next packet starts another.
func (d *downlink) endRun(now time.Duration, next *subscription) {
	packets, seq, leaving := &next.stream.packets, next.repair.Next(), d.gather.leaving
	if size := packets.At(seq).Size(); leaving == 0 || size == leaving || size < leaving && seq+1 == packets.End() {
		return
	}
	for _, sub := range d.subscriptions {
		if !sub.caughtUp() && !sub.stream.video && sub.next(now) != nil {
			d.sendFirst(now, sub, sub.repair.Next())
			return
		}
	}
}
