package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/prefetch"
	"github.com/brightbay/brightrelay/internal/trial"
)

func (p *Peer) listState(l *prefetch.List) {
	if trial.Lean {
		prefetch.AddBefore(l, p, &p.down.estimator)
		prefetch.AddBefore(l, &p.down.totals, &p.sendingSince)
	} else {
		prefetch.Add(l, p)
	}
	prefetch.AddSlice(l, p.up.streams)
	prefetch.AddSlice(l, p.down.subscriptions)
	for _, s := range p.up.streams {
		prefetch.Add(l, s)
		prefetch.AddSlice(l, s.subscriptions)
	}
	for _, sub := range p.down.subscriptions {
		prefetch.Add(l, sub)
	}
}

// ListState lists the memory that packets and ticks read, and that stays in place until a peer or a view changes.
func (r *Room) ListState(l *prefetch.List) {
	prefetch.Add(l, r)
	prefetch.AddSlice(l, r.peers)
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
		if trial.On(5) {
			for _, s := range p.up.streams {
				s.packets.Warm(s.packets.End())
			}
		}
		if trial.On(6) {
			for _, sub := range p.down.subscriptions {
				sub.repair.WarmNext()
			}
		}
		if trial.On(7) && now >= r.releaseAt {
			for _, sub := range p.down.subscriptions {
				sub.repair.WarmOwed()
			}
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
	if trial.On(1) {
		prefetch.Value(&p.down)
	}
	p.down.path.WarmOldest()
	for _, s := range p.up.streams {
		s.packets.WarmOldest()
	}
	for _, c := range p.down.claims {
		prefetch.Value(c)
	}
}

// WarmFeedback prepares the cache for ReceiveRTCP. It reads only what ListState lists.
func (p *Peer) WarmFeedback() {
	if trial.On(1) {
		prefetch.Value(&p.down.estimator)
		prefetch.Value(&p.down.allocator)
	}
	p.down.path.WarmUnreported()
	for _, sub := range p.down.subscriptions {
		sub.repair.Warm()
	}
}
func (r *Room) WarmHistory(size int) { r.history.WarmNext(size) }
