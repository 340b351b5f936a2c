package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/prefetch"
)

func (p *Peer) listState(l *prefetch.List) {
	prefetch.AddBefore(l, p, p.down.path.Rare())
	if cap(p.down.subscriptions) > len(p.down.fewSubscriptions) {
		prefetch.AddSlice(l, p.down.subscriptions)
	}
	for _, s := range p.up.streams {
		if s.source.Sending() {
			prefetch.AddBefore(l, s, s.packets.Rare())
		} else {
			prefetch.Add(l, &s.ssrc)
			prefetch.Add(l, &s.gaps)
		}
	}
	for _, sub := range p.down.subscriptions {
		if sub.role > idle {
			prefetch.AddBefore(l, sub, sub.repair.Rare())
			prefetch.AddBefore(l, &sub.index, &sub.index.unheard)
		} else {
			prefetch.Add(l, &sub.stream)
		}
	}
}

// ListState lists the memory that packets and ticks read, and that stays in place until a peer or a view changes.
func (r *Room) ListState(l *prefetch.List) {
	prefetch.Add(l, r)
	for _, p := range r.peers {
		p.listState(l)
	}
}

// ListTimers lists the memory that a tick reads to find nothing due.
func (r *Room) ListTimers(l *prefetch.List) {
	prefetch.Add(l, r)
	for _, p := range r.peers {
		prefetch.AddBefore(l, p, &p.desynced)
		prefetch.AddBefore(l, &p.joinedAt, &p.up.heardAt)
		prefetch.AddBefore(l, &p.down, &p.down.subscriptions)
		prefetch.Add(l, &p.down.bucket)
	}
}

// WarmDue prepares the cache for a tick at about that time that follows no arrival. It begins from what ListTimers lists.
func (r *Room) WarmDue(now time.Duration) {
	for _, p := range r.peers {
		if now < min(p.upkeepAt, p.down.dueAt, r.releaseAt) {
			continue
		}
		prefetch.Slice(p.down.subscriptions)
		if now >= p.upkeepAt {
			prefetch.Value(p)
			prefetch.Slice(p.down.claims)
		}
		for _, s := range p.up.streams {
			prefetch.Value(s)
		}
		for _, sub := range p.down.subscriptions {
			prefetch.Value(sub)
		}
		if now >= p.upkeepAt {
			for _, c := range p.down.claims {
				prefetch.Value(c)
			}
		}
	}
}

// WarmRings prepares the cache for the records of packets that a tick at about that time will read. It reads
// only what ListState lists.
func (r *Room) WarmRings(now time.Duration) {
	for _, p := range r.peers {
		if now >= p.upkeepAt {
			p.warmUpkeep()
		}
		for _, sub := range p.down.subscriptions {
			if now >= r.releaseAt {
				sub.repair.WarmOwed()
			} else if now >= sub.repair.DueAt() {
				sub.repair.WarmDue()
			}
		}
	}
}

// warmPolicy asks for the part of a Peer that listState leaves out.
func (p *Peer) warmPolicy() { prefetch.From(p, p.down.path.Rare()) }

func (p *Peer) warmUpkeep() {
	p.warmPolicy()
	p.down.path.WarmOldest()
	for _, s := range p.up.streams {
		prefetch.From(s, &s.requests)
		s.packets.WarmOldest()
	}
	for _, sub := range p.down.subscriptions {
		prefetch.Value(&sub.claim)
	}
	for _, c := range p.down.claims {
		prefetch.Value(c)
	}
}

// WarmFeedback prepares the cache for ReceiveRTCP. It reads only what ListState lists.
func (p *Peer) WarmFeedback() {
	p.warmPolicy()
	p.down.path.WarmUnreported()
	for _, sub := range p.down.subscriptions {
		sub.repair.WarmRecords()
	}
}
