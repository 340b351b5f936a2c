package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/warm"
)

func (p *Peer) listState(l *warm.List) {
	warm.Add(l, p)
	warm.AddSlice(l, p.up.streams)
	warm.AddSlice(l, p.down.subscriptions)
	for _, s := range p.up.streams {
		warm.Add(l, s)
		warm.AddSlice(l, s.subscriptions)
	}
	for _, sub := range p.down.subscriptions {
		warm.Add(l, sub)
	}
}

// ListState lists the memory that packets and ticks read, and that stays in place until a peer or a view changes.
func (r *Room) ListState(l *warm.List) {
	warm.Add(l, r)
	warm.AddSlice(l, r.peers)
	for _, p := range r.peers {
		p.listState(l)
	}
}

// WarmRings prepares the cache for the records of packets that a tick at about that time will read. It reads
// only what ListState lists.
func (r *Room) WarmRings(now time.Duration) {
	r.history.Warm()
	for _, p := range r.peers {
		p.down.path.Warm()
		if now >= p.upkeepAt {
			p.warmUpkeep()
		}
		if now < p.down.dueAt {
			continue
		}
		for _, sub := range p.down.subscriptions {
			if now >= sub.repair.DueAt() {
				sub.repair.Warm()
			}
		}
	}
}

func (p *Peer) warmUpkeep() {
	p.down.path.WarmOldest()
	for _, s := range p.up.streams {
		s.packets.WarmOldest()
	}
	for _, c := range p.down.claims {
		warm.Value(c)
	}
}

// WarmFeedback prepares the cache for ReceiveRTCP. It reads only what ListState lists.
func (p *Peer) WarmFeedback() {
	p.down.path.WarmUnreported()
	for _, sub := range p.down.subscriptions {
		sub.repair.Warm()
	}
}
