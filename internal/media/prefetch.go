package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/prefetch"
)

const TickSteps = 8

func (r *Room) PrefetchTick(now time.Duration, step int) {
	if step == 0 {
		prefetch.Value(r)
		return
	}
	if step == 1 {
		prefetch.Slice(r.peers)
		return
	}
	step--
	for _, p := range r.peers {
		switch d := &p.down; {
		case step == 1:
			prefetch.Value(&p.upkeepAt)
			prefetch.Value(&d.dueAt)
			prefetch.Value(&d.sentAt)
			prefetch.Value(&p.up.dueAt)
		case now < d.dueAt && now < p.upkeepAt:
		case step == 2:
			prefetch.Value(&p.config)
			prefetch.Value(d)
		case step == 3:
			d.ledger.sends.prefetch(d.ledger.sends.end)
			prefetch.Slice(d.subscriptions)
			p.config.Output.Prefetch(0)
		case step == 4:
			for _, sub := range d.subscriptions {
				prefetch.Value(sub)
			}
			p.config.Output.Prefetch(1)
		case step == 5:
			for _, sub := range d.subscriptions {
				sub.deliveries.prefetch(sub.deliveries.end)
				sub.stream.packets.prefetch(sub.deliveries.end)
				if now >= sub.repairAt {
					sub.deliveries.prefetch(sub.settled)
					sub.stream.packets.prefetch(sub.settled)
				}
			}
			p.config.Output.Prefetch(2)
		case step == 6:
			for _, sub := range d.subscriptions {
				if s, seq := sub.stream, sub.deliveries.end; s.packets.has(seq) {
					if b := s.bytes(s.packets.at(seq)); b != nil {
						prefetch.Bytes(b[:min(len(b), 128)])
					}
				}
			}
		}
	}
}

func (p *Peer) PrefetchRTP(step int) {
	switch step {
	case 0:
		prefetch.Value(&p.up)
		prefetch.Value(&p.config)
		prefetch.Value(&p.room)
	case 1:
		prefetch.Value(p.room)
		prefetch.Value(p.up.audio)
		prefetch.Value(p.up.video)
	case 2:
		for _, s := range [...]*stream{p.up.audio, p.up.video} {
			if s != nil {
				s.packets.prefetch(s.packets.end)
				prefetch.Slice(s.subscriptions)
			}
		}
		if h := &p.room.history; h.last.bytes != nil && h.used < pageSize {
			prefetch.Value(&h.last.bytes[h.used])
		}
	case 3:
		if s := p.up.video; s != nil {
			for _, sub := range s.subscriptions {
				prefetch.Value(&sub.down)
			}
		}
	}
}

func (p *Peer) PrefetchRTCP(step int) {
	d := &p.down
	l := &d.ledger
	switch step {
	case 0:
		prefetch.Value(d)
		prefetch.Value(&p.room)
		prefetch.Value(&p.feedbackLimit)
	case 1:
		prefetch.Value(p.room)
		for _, sub := range d.subscriptions {
			prefetch.Value(sub)
		}
		for n := max(l.unreported, l.sends.first); n < min(l.sends.end, l.unreported+32); n += 2 {
			l.sends.prefetch(n)
		}
	case 2:
		for _, sub := range d.subscriptions {
			prefetch.Value(&sub.stream.packets)
			for n := max(sub.lastConfirmed, sub.deliveries.first); n < min(sub.deliveries.end, sub.lastConfirmed+24); n += 4 {
				sub.deliveries.prefetch(n)
			}
		}
	}
}

func (w *window[T]) prefetch(n int64) {
	if len(w.items) > 0 {
		prefetch.Value(w.at(n))
	}
}
