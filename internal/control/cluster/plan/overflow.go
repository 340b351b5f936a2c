package plan

import (
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
)

// A full network with a short queue shows only as loss, and so does a bad link. But the first
// comes with more lessons, and goes with fewer packets. See journal/bugs/full-network-moves-rooms.md.
const (
	// overflowsFrom is the share of heartbeats that must be lost beyond twice the usual. Below endedBelow, that has ended.
	overflowsFrom, endedBelow = 0.06, 0.02
	// usualOver is how long the usual load and loss take to follow the present ones. It outlasts a join's handshakes.
	usualOver = 10 * time.Second
	// Loss with no queue, that triedFor of refusing and rationing have not ended, is the link's own.
	triedFor = 6 * time.Second
	// A queue that has stood for queueStands is no hitch of the scheduler.
	queueStands = 300 * time.Millisecond
)

// overflow finds loss that has come with the load.
type overflow struct {
	usualLoss, usualRooms float64
	since, at             time.Duration // of the latest
	queuedFor             time.Duration // during it
}

// note is due every detect.PingEvery. It reports whether the loss has just turned out to be a bad link's, or a burst.
func (o *overflow) note(now time.Duration, loss detect.RecentLoss, rooms int, loaded bool) (excused bool) {
	high := loss.Share >= overflowsFrom+2*o.usualLoss && loaded
	begins := high && loss.Everywhere && !o.present(now) && float64(rooms) >= o.usualRooms+1
	if begins {
		o.since, o.queuedFor = now, 0
	}
	if begins || high && o.present(now) {
		if loss.Queued {
			o.queuedFor += detect.PingEvery
		}
		if o.at, excused = now, now-o.since >= triedFor && !loss.Queued; excused {
			*o = overflow{usualLoss: loss.Share, usualRooms: float64(rooms)}
		}
		return excused
	}
	// A burst ends under rationing too. A full network with no queue overflows again and again, which adds up as strain.
	if o.ended(now, loss) && o.queuedFor < queueStands {
		o.at = 0
		return true
	}
	const weight = float64(detect.PingEvery) / float64(usualOver)
	o.usualRooms += weight * (float64(rooms) - o.usualRooms)
	if o.usualLoss += weight * (loss.Share - o.usualLoss); !loaded && loss.Everywhere {
		o.usualLoss = max(o.usualLoss, loss.Share)
	}
	return false
}

func (o *overflow) present(now time.Duration) bool { return now-o.at < shortageLasts }

func (o *overflow) ended(now time.Duration, loss detect.RecentLoss) bool {
	return now-o.at < triedFor && loss.Share < endedBelow
}

// proven reports whether the latest has ended under rationing, or has filled a queue.
func (o *overflow) proven(now time.Duration, loss detect.RecentLoss) bool {
	return o.ended(now, loss) || o.present(now) && loss.Queued
}
