package sim

import (
	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
)

// This file carries what relays tell each other about how well clients reach them, as packages signal and cluster do.

// tell passes something to a room's lesson on another relay, and does not repeat it.
func (p *process) tell(relay, id string, event func(peer *process, l *lesson.Lesson)) {
	if peer := p.w.byName[relay].process; peer != nil {
		p.stream(peer, 0, func() { peer.with(id, func(l *lesson.Lesson) { event(peer, l) }) })
	}
}

func (p *process) reportUnheard() {
	unheard, now, keepsUp := map[string][]string{}, dawn.Add(p.now()), p.planner.KeepsUp(p.now())
	rationed := p.planner.RationsProbes(p.now())
	for _, peer := range p.active {
		contact, carried := peer.Contact()
		if !carried {
			continue
		}
		id := peer.room.host.class.id
		address := peer.address()
		if p.congestion.Add(contact, address); rationed && !reach.Monitored(now, id) {
			continue
		}
		turn := peer.monitor.Turn(now, contact, keepsUp)
		if turn.Lossy {
			p.after(p.w.between(0, reach.UnheardEvery), peer.Probe)
		} else if turn.Probe {
			peer.Probe()
		}
		if turn.Unheard {
			unheard[id] = append(unheard[id], peer.member)
		} else if turn.Lossy {
			p.reportLossy(id, map[string]reach.Count{peer.member: turn.Count})
		}
	}
	p.valve.Queue, p.valve.Brimful = p.planner.OwnQueue(p.now()), p.planner.Brimful(p.now())
	p.congestion.AddHeartbeats(reach.Heartbeats{Queued: p.planner.HeartbeatsQueue(p.now()), Dropped: p.planner.HeartbeatsDrop(p.now())})
	p.queuedPlaces, p.medianQueue = p.congestion.QueuedPlaces(), p.congestion.Queue()
	p.congested = p.congestion.EndTurn(now)
	shares := p.planner.Unheard(p.now(), unheard)
	for _, standby := range sortedKeys(shares) {
		for _, id := range sortedKeys(shares[standby]) {
			p.tell(standby, id, func(_ *process, l *lesson.Lesson) { l.TellUnheard(p.name, shares[standby][id]) })
		}
	}
}

func (p *process) reportLossy(id string, counts map[string]reach.Count) {
	if standby := p.planner.Faint(p.now(), id); standby != "" {
		p.tell(standby, id, func(_ *process, l *lesson.Lesson) { l.TellLossy(p.name, counts) })
	}
}

// askReach leaves out the trials of ports, which no fault here closes.
func (p *process) askReach() {
	if !p.planner.DoubtsPorts(p.now()) {
		return
	}
	for _, id := range sortedKeys(p.hosts) {
		h := p.hosts[id]
		h.step(func(l *lesson.Lesson) {
			question, relays := l.Ask(false, lesson.Quiet{Room: p.w.now - h.dialledAt, Relay: p.w.now - p.signalledAt})
			for _, relay := range relays {
				if p.planner.Peers.Verdict(p.now(), relay) == detect.Alive {
					p.tell(relay, id, func(_ *process, l *lesson.Lesson) { l.TellUnreached(p.name, question) })
				}
			}
		})
	}
}
