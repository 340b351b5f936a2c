package signal

import (
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
	"github.com/brightbay/brightrelay/internal/dataplane/prefetch"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// This file gathers and hands out, for all lessons at once, what relays tell each other about how well clients reach them.

// moment is when something last happened. It needs no lock.
type moment struct{ at atomic.Int64 }

func (m *moment) mark()                { m.at.Store(int64(udp.Now())) }
func (m *moment) since() time.Duration { return udp.Now() - time.Duration(m.at.Load()) }

// SinceSignalled is the time since any client dialled this relay, or said anything on a channel.
func (h *Hub) SinceSignalled() time.Duration { return h.signalled.since() }

// noteDial takes the start or the end of a member's dial. It has reached this relay, even if it waits at the door or is refused.
func (h *Hub) noteDial(roomID string) {
	h.signalled.mark()
	if r := h.find(roomID); r != nil {
		r.dialled.mark()
	}
}

func (h *Hub) activePeers() []*peer {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.AppendSeq(make([]*peer, 0, len(h.active)), maps.Keys(h.active))
}

// Unheard probes the quiet clients whose media this relay carries, and lists by room the members with whom it has lost touch, and the
// counts of those who answer few probes. One goroutine must call it every reach.UnheardEvery. It waits for no lesson and no shard.
// If rationed, it looks at only a few clients at a time.
func (h *Hub) Unheard(keepsUp, rationed bool, heartbeats reach.Heartbeats) (unheard map[string][]string, lossy map[string]map[string]reach.Count) {
	unheard, lossy = map[string][]string{}, map[string]map[string]reach.Count{}
	now := time.Now()
	peers := h.activePeers()
	for i, p := range peers {
		warmAfter(peers[i:])
		contact, carried := p.Contact()
		if !carried {
			continue
		}
		if h.congestion.Add(contact, p.address.As16()); rationed && !reach.Monitored(now, p.runner.room) {
			continue
		}
		turn := p.watch(now, contact, keepsUp, &h.crowds)
		if !turn.Unheard && !turn.Lossy {
			continue
		}
		switch id := p.runner.room; {
		case turn.Unheard:
			unheard[id] = append(unheard[id], p.ID())
		case lossy[id] == nil:
			lossy[id] = map[string]reach.Count{p.ID(): turn.Count}
		default:
			lossy[id][p.ID()] = turn.Count
		}
	}
	h.crowds.EndTurn(now)
	h.congestion.AddHeartbeats(heartbeats)
	h.queuedPlaces.Store(math.Float64bits(h.congestion.QueuedPlaces()))
	h.queue.Store(int64(h.congestion.Queue()))
	h.congested.Store(h.congestion.EndTurn(now))
	h.confined.Store(h.congestion.Confined())
	h.brief.Store(h.congestion.Brief())
	return unheard, lossy
}

// Congested reports whether the relay's network was full at the last call of Unheard.
func (h *Hub) Congested() bool { return h.congested.Load() }

// Confined reports whether that may have been a school's, as in reach.Congestion.
func (h *Hub) Confined() bool { return h.confined.Load() }

// Brief reports whether it may have been a hitch.
func (h *Hub) Brief() bool { return h.brief.Load() }

// QueuedPlaces is what reach.Congestion said of those then.
func (h *Hub) QueuedPlaces() float64 { return math.Float64frombits(h.queuedPlaces.Load()) }

// Queue is the median client's, likewise.
func (h *Hub) Queue() time.Duration { return time.Duration(h.queue.Load()) }

// warmAfter prepares the cache for the peers that follow the first. Each is cold, and a relay has thousands.
func warmAfter(peers []*peer) {
	const ahead = 4
	if len(peers) > 2*ahead {
		prefetch.Value(peers[2*ahead])
		peers[ahead].WarmContact()
	}
}

// pathSample is what a shard has said of a peer's path.
type pathSample struct {
	delivery media.Delivery
	address  netip.Addr
}

// watch gives a peer's monitor its turn, and sends the probe that it asks for.
func (p *peer) watch(now time.Time, contact reach.Contact, keepsUp bool, crowds *reach.Crowds) reach.Turn {
	if sample := p.sample.Swap(nil); sample != nil {
		p.monitor.Delivered(sample.delivery)
		p.address = sample.address
	}
	turn := crowds.Turn(now, reach.Client{Monitor: &p.monitor, Address: p.address.As16(), Room: p.runner.room}, contact, keepsUp)
	if turn.Sample {
		p.Delivery(func(d media.Delivery, address netip.Addr) { p.sample.Store(&pathSample{d, address}) })
	}
	if turn.Lossy {
		for range turn.Count.PerTurn() {
			p.ProbeAfter(rand.N(reach.UnheardEvery))
		}
	} else if turn.Probe {
		p.Probe()
	}
	return turn
}

// TellUnheard takes an owner's first result of Unheard, for rooms that this relay stands by for.
func (h *Hub) TellUnheard(owner string, unheard map[string][]string) {
	for id, members := range unheard {
		h.with(id, func(l *lesson.Lesson) { l.TellUnheard(owner, members) })
	}
}

// TellFaint takes its second.
func (h *Hub) TellFaint(owner string, lossy map[string]map[string]reach.Count) {
	for id, counts := range lossy {
		h.with(id, func(l *lesson.Lesson) { l.TellLossy(owner, counts) })
	}
}

// Unreached returns the lessons' questions, by relay and room: see lesson.Ask.
func (h *Hub) Unreached(asStandby bool) room.ByRelay[lesson.Unreached] {
	questions := room.ByRelay[lesson.Unreached]{}
	for _, r := range h.all() {
		r.step(func(l *lesson.Lesson) {
			question, relays := l.Ask(asStandby, lesson.Quiet{Room: r.dialled.since(), Relay: h.SinceSignalled()})
			questions.Add(r.room, question, relays...)
		})
	}
	return questions
}

// TellUnreached takes another relay's questions. It returns the rooms in which one of those members has proved to reach this relay.
func (h *Hub) TellUnreached(from string, questions map[string]lesson.Unreached) (proven []string) {
	for id, question := range questions {
		h.with(id, func(l *lesson.Lesson) {
			if l.TellUnreached(from, question) {
				proven = append(proven, id)
			}
		})
	}
	return proven
}

// TellIsolated tells everyone whose media this relay carries that it cannot reach the store.
func (h *Hub) TellIsolated() { h.each((*lesson.Lesson).Isolated) }

// TellStoreAnswered tells the lessons when a quorum last did.
func (h *Hub) TellStoreAnswered(at time.Time) {
	h.each(func(l *lesson.Lesson) { l.StoreAnswered(time.Since(at)) })
}
