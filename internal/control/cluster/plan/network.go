package plan

import (
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
)

// A relay whose network is full takes no new lesson, and gives up video while its queue stands.
// See journal/bugs/full-network-moves-rooms.md.
const (
	// believedAfter outlasts the congestion that one hitch of the clients makes. Until then it takes the heartbeats to confirm it.
	believedAfter = 7 * time.Second
	// A network is full beyond doubt once its media has held up its heartbeats for chokedAfter in all.
	chokedAfter = time.Second
	// A queue on the way to mostPlaces for placesStand is this relay's own, and no hitch of its processor.
	mostPlaces, placesStand = 0.6, 500 * time.Millisecond
	// queueRecalled is as long as congestion outlasts its queue.
	queueRecalled = 5 * time.Second
	// With fewer than leastLoad people, lost heartbeats are not a relay's own doing.
	leastLoad = 12
	// droppingFrom is in pings for each pong. A full network with a short queue loses that much, and a merely bad link seldom.
	droppingFrom = 2
	// pingedLately spans the pings that a full network loses in a row.
	pingedLately = 750 * time.Millisecond
)

// network is what a relay has learnt of its own. It forgets that after shunFor without congestion.
type network struct {
	full, overflowing                            bool
	chokedFor                                    time.Duration // in all
	congestedAt, excusedAt                       time.Duration
	pingedAt, droppedAt, queuedAt, placesClearAt time.Duration
	overflow                                     overflow
}

func (n *network) remembered(now time.Duration) bool { return now-n.congestedAt < shunFor }

func (n *network) queued(now time.Duration) bool { return now-n.queuedAt <= 2*detect.PingEvery }

func (n *network) choked(now time.Duration) bool {
	return n.remembered(now) && n.chokedFor >= chokedAfter
}

// noteNetwork is due every detect.PingEvery.
func (p *Planner) noteNetwork(now time.Duration) {
	n := &p.network
	if !n.remembered(now) {
		n.chokedFor = 0
	}
	if p.health.QueuedPlaces < mostPlaces || p.shortage.away >= seldomAway {
		n.placesClearAt = now
	}
	loss := p.Peers.RecentLoss(now)
	if n.overflow.note(now, loss, p.rooms.owned+p.rooms.standbys, p.mayFillNetwork()) && !n.choked(now) {
		n.congestedAt, n.excusedAt = 0, now
	}
	lasts := p.overload.common() && now-max(p.overload.spells[p.self.Name].since, n.excusedAt) >= believedAfter
	believed := !p.health.Confined && !p.health.Brief && (n.remembered(now) || lasts)
	// Congestion outlasts its cause by seconds. That closes a relay only after a queue of its own has stood, and not after a hitch or a burst.
	shows := believed && (p.health.Queue > 0 || n.overflow.present(now) || now-n.queuedAt < queueRecalled) || p.HeartbeatsQueue(now) || p.HeartbeatsDrop(now) || p.clientsQueue(now)
	full := p.health.Congested && p.health.People > 0 && shows
	var queue time.Duration
	if p.OwnQueue(now) > 0 {
		n.queuedAt, queue = now, p.health.Queue
	}
	p.burden.Note(now, queue, p.rooms.reserved)
	if n.full = full; full {
		n.congestedAt = now
	}
	if n.overflowing = full && n.overflow.proven(now, loss); n.overflowing || p.OwnQueue(now) > 0 {
		n.chokedFor += detect.PingEvery
	}
}

// late reports whether clients reach this relay, but through a queue. Whoever gives up on one of its ports then proves nothing.
func (p *Planner) late() bool { return p.health.Congested && !p.health.Confined }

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

// OwnQueue is the least that packets wait behind this relay's media. A school's full link is no part of it.
func (p *Planner) OwnQueue(now time.Duration) time.Duration {
	switch {
	case p.health.Congested && p.HeartbeatsQueue(now):
		return p.Peers.Queue(now)
	case p.clientsQueue(now):
		return longDelay
	}
	return 0
}

// clientsQueue finds a queue that heartbeats go round, as in a network that has one for each destination.
func (p *Planner) clientsQueue(now time.Duration) bool {
	return p.health.QueuedPlaces >= mostPlaces && now-p.network.placesClearAt >= placesStand
}

// MayCall reports whether to make a call that is given up after CallWithin. One that can wait is held back while a queue
// stands at either end, or heartbeats take longer than that. But a relay behind a queue must learn when a calm peer is ready for its rooms.
func (p *Planner) MayCall(now time.Duration, peer string, near time.Duration, canWait bool) bool {
	r := p.Peers.LastReport(peer)
	inVain := canWait && (p.network.queued(now) && r.Strain > 0 || r.Queued || p.Peers.RoundTrip(peer) > p.CallWithin(peer, near))
	return !inVain && (p.Peers.Verdict(now, peer) == detect.Alive || p.Peers.Unknown(now, peer))
}

// Pinged takes a peer's ping, and what that says in Struggles.
func (p *Planner) Pinged(now time.Duration, from string, struggles bool) {
	if p.network.pingedAt, p.overload.pingedAt[from] = now, now; struggles {
		p.Peers.Struggles(now, from)
		p.overload.note(now, from)
	}
}

// struggles is never so for a relay that is stuck, or hears no peer, since its rooms must go.
func (p *Planner) struggles(now time.Duration) bool {
	return p.health.Congested && p.health.Stall < detect.DeadAfter && now-p.network.pingedAt < pingedLately
}
