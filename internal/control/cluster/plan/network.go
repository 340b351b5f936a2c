package plan

import (
	"math"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
)

// A relay learns what its network carries only by filling it. It then takes no new lesson, and gives up video if heartbeats,
// and so the store's packets, still wait behind its media. See journal/bugs/full-network-moves-rooms.md.
const (
	// believedAfter outlasts the congestion that one hitch of the clients makes. Until then it takes the heartbeats to confirm it.
	believedAfter = 7 * time.Second
	// New lessons are told to try again for waryFor, and then refused for good. Their tries can fill a network
	// until no refusal can be stored, so that ends once its media has held up its heartbeats for waryChoked in all.
	waryFor, waryChoked = 15 * time.Second, time.Second
	// doublesIn is the calm after which a relay admits twice what its network was found to carry.
	doublesIn = 25 * time.Second
	// With fewer than leastLoad people, lost heartbeats are not a relay's own doing.
	leastLoad = 12
	// droppingFrom is in pings for each pong. A full network with a short queue loses that much, and a merely bad link seldom.
	droppingFrom = 2
	// pingedLately spans the pings that a full network loses in a row.
	pingedLately = 750 * time.Millisecond
)

// network is what a relay has learnt of its own. It forgets that after shunFor without congestion.
type network struct {
	full                   bool
	fullFor, chokedFor     time.Duration // in all
	congestedAt, excusedAt time.Duration
	carries                int // streams, with some to spare
	pingedAt, droppedAt    time.Duration
	overflow               overflow
}

func (n *network) remembered(now time.Duration) bool { return now-n.congestedAt < shunFor }

func (n *network) choked(now time.Duration) bool {
	return n.remembered(now) && n.chokedFor >= waryChoked
}

func (n *network) wary(now time.Duration) bool {
	return n.remembered(now) && !n.choked(now) && (!n.full || n.fullFor < waryFor)
}

// bound lowers a limit for new lessons. That rises again slowly, since a crowd may be waiting, and then ever faster.
func (n *network) bound(now time.Duration, limit int) int {
	switch calm := float64(now-n.congestedAt) / float64(doublesIn); {
	case n.full:
		return 0
	case n.remembered(now):
		return min(limit, int(float64(n.carries)*math.Exp2(calm*calm)))
	}
	return limit
}

// noteNetwork is due every detect.PingEvery.
func (p *Planner) noteNetwork(now time.Duration) {
	n := &p.network
	if !n.remembered(now) {
		n.fullFor, n.chokedFor = 0, 0
	}
	loss := p.Peers.RecentLoss(now)
	if n.overflow.note(now, loss, p.rooms.owned+p.rooms.standbys, p.mayFillNetwork(), p.health.Spared) && !n.choked(now) {
		n.congestedAt, n.excusedAt = 0, now
	}
	lasts := p.overload.common() && now-max(p.overload.spells[p.self.Name].since, n.excusedAt) >= believedAfter
	full := p.health.Congested && p.health.People > 0 && (n.remembered(now) || lasts || p.HeartbeatsQueue(now) || p.HeartbeatsDrop(now))
	if full && !n.full {
		n.carries = n.bound(now, p.overload.safeLoad)
	}
	if n.full = full; full {
		n.congestedAt, n.fullFor = now, n.fullFor+detect.PingEvery
	}
	if p.OwnQueue(now) > 0 || full && n.overflow.proven(now, loss) {
		n.chokedFor += detect.PingEvery
	}
}

// amongFullNetworks reports whether this relay's network has lately been full, or others' are.
func (p *Planner) amongFullNetworks(now time.Duration) bool {
	congested := func(r detect.Report) bool { return r.Congested }
	return p.network.remembered(now) || p.overload.common() && (p.health.Congested || p.anyPeer(now, congested))
}

// HeartbeatsQueue reports whether this relay's heartbeats wait in a queue, and not for its own processor.
func (p *Planner) HeartbeatsQueue(now time.Duration) bool {
	return p.shortage.away < seldomAway && p.Peers.Queue(now) > 0
}

// mayFillNetwork reports whether lost heartbeats could be this relay's media's doing, and not that of its processor.
func (p *Planner) mayFillNetwork() bool {
	return p.health.People >= leastLoad && p.shortage.away < seldomAway
}

func (p *Planner) noteDrops(now time.Duration) {
	if p.Peers.PingsPerPong() >= droppingFrom && p.mayFillNetwork() {
		p.network.droppedAt = now
	}
	if p.network.drops(now) || 1-1/p.Peers.PingsPerPong() >= doubtfulFrom && p.health.People >= leastLoad {
		p.Peers.Strained(now)
	}
}

func (n *network) drops(now time.Duration) bool { return now-n.droppedAt < shortageLasts }

// HeartbeatsDrop reports whether this relay loses half of its heartbeats, or some since its load rose, as most of its peers have done too.
// Loss at fewer is taken for a bad link, which their rooms should leave.
func (p *Planner) HeartbeatsDrop(now time.Duration) bool {
	if !p.network.drops(now) && !p.network.overflow.present(now) {
		return false
	}
	heard := keep(p.Peers.Watched(), func(name string) bool { return p.Peers.HeardSince(now-provenAfter, name) })
	return 2*len(keep(heard, func(name string) bool { return p.Peers.LastReport(name).Dropped })) > len(heard)
}

// OwnQueue is how long this relay's media holds up the cluster's own packets. A school's full link never does.
func (p *Planner) OwnQueue(now time.Duration) time.Duration {
	if !p.health.Congested || !p.HeartbeatsQueue(now) {
		return 0
	}
	return p.Peers.Queue(now)
}

// Pinged takes a peer's ping, and what that says in Struggles.
func (p *Planner) Pinged(now time.Duration, from string, struggles bool) {
	if p.network.pingedAt = now; struggles {
		p.Peers.Struggles(now, from)
		p.overload.note(now, from)
	}
}

// struggles is never so for a relay that is stuck, or hears no peer, since its rooms must go.
func (p *Planner) struggles(now time.Duration) bool {
	return p.health.Congested && p.health.Stall < detect.DeadAfter && now-p.network.pingedAt < pingedLately
}
