package media

import "github.com/brightbay/brightrelay/internal/warm"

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

// WarmRings prepares the cache for the newest records of packets. It reads only what ListState lists.
func (r *Room) WarmRings() {
	r.history.Warm()
	for _, p := range r.peers {
		p.down.path.Warm()
		for _, s := range p.up.streams {
			s.packets.Warm()
		}
		for _, sub := range p.down.subscriptions {
			sub.repair.Warm()
		}
	}
}
