package sim

import (
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
)

// These are as in package cluster.
const (
	stalePong   = time.Second
	probeFresh  = 350 * ms
	judgeWithin = 2 * detect.DeadAfter
)

func (p *process) tick() {
	p.transmit(p.now(), detect.TickEvery, p.people)
	health := plan.Health{
		Stall: p.stall(), Starved: p.overloaded() || p.faltering,
		Congested: p.congested, Confined: p.congestion.Confined(), Brief: p.congestion.Brief(), QueuedPlaces: p.queuedPlaces, Queue: p.medianQueue,
		Capacity: p.trueCapacity(), Cores: p.cores, Streams: p.streams, People: p.people,
	}
	if health.Starved {
		p.overloadedAt = p.w.now
	}
	for _, ping := range p.planner.Tick(p.now(), health) {
		p.ping(ping)
	}
	p.takeOver()
}

func (p *process) ping(ping plan.Ping) {
	sent, peer := p.w.now, p.w.byName[ping.To].process
	p.w.pings++
	p.send(peer, func() {
		if !peer.joined {
			return
		}
		peer.planner.Pinged(peer.now(), p.name, ping.Struggles)
		report, testimony := peer.planner.Answer(peer.now(), peer.stall(), ping)
		peer.send(p, func() {
			if p.planner.Peers.Timed(p.now(), peer.name, p.w.now-sent); p.w.now-sent > stalePong {
				return
			}
			p.planner.NoteRoundTrip(peer.name, p.w.now-sent)
			if p.planner.Peers.Pong(p.now(), peer.name, report, testimony); len(testimony.Silent) > 0 {
				p.takeOver()
			}
		})
	})
}

// judge makes sure that the peers are being judged, starting now.
func (p *process) judge(names []string) {
	for _, name := range names {
		if p.planner.Peers.Judge(p.now(), name) {
			p.ping(plan.Ping{Ping: detect.Ping{To: name}})
		}
	}
}

func (p *process) probeStore(next func()) {
	if ago := p.w.now - p.w.store.answered[p]; ago < probeFresh {
		p.planner.StoreProbed(p.now()-ago, true)
		next()
		return
	}
	began := p.w.now
	prompt, limit := p.planner.ProbeWithin()
	p.w.store.read(p, limit, func() {}, func(ok bool) {
		if ok {
			p.planner.StoreProbed(p.now(), p.w.now-began < prompt)
		} else {
			p.planner.StoreProbed(0, false)
		}
		next()
	})
}
