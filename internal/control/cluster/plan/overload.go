package plan

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
)

// One relay that is starved, or whose network is full, has a fault, and its rooms move at once. When several are, the cluster
// is overloaded: a move adds work, and makes its taker the next. See journal/common-overload.md.
const (
	// commonAmong relays in view must have been short within shunFor, or both of the last two.
	commonAmong = 3
	// A shortage shows a second or two late. So in each second a relay takes one room in reliefOneIn of those that it or the owner has.
	reliefOneIn = 50
)

// spell is an unbroken time of shortage.
type spell struct{ since, last time.Duration }

// overload is what a relay has seen of the shortages around it.
type overload struct {
	spells     map[string]spell         // the latest of each relay, with this one
	pingedAt   map[string]time.Duration // by peer
	nextRelief time.Duration
	everywhere bool // no relay that answers has been spared
}

func (o *overload) note(now time.Duration, relay string) {
	s, known := o.spells[relay]
	if !known || now-s.last >= shortageLasts {
		s.since = now
	}
	s.last = now
	o.spells[relay] = s
}

// noteShortages leaves out empty relays, whose trouble is not the load.
func (p *Planner) noteShortages(now time.Duration) {
	o := &p.overload
	maps.DeleteFunc(o.spells, func(_ string, s spell) bool { return now-s.last > shunFor })
	maps.DeleteFunc(o.pingedAt, func(_ string, at time.Duration) bool { return now-at > shunFor })
	for _, name := range p.Peers.Watched() {
		if r, _ := p.Peers.ReportOf(now, name); (r.Starved || r.Congested) && r.People > 0 {
			o.note(now, name)
		}
	}
	if (p.shortage.starved(now) || p.health.Congested) && p.health.People > 0 {
		o.note(now, p.self.Name)
	}
	o.everywhere = len(o.spells) > 1 && !slices.ContainsFunc(append(p.LivePeers(now), p.self.Name), func(name string) bool { return !o.wasShort(name) })
}

func (o *overload) common() bool { return len(o.spells) >= commonAmong || o.everywhere }

func (o *overload) wasShort(relay string) bool { return o.spells[relay] != spell{} }

// RationsPackets reports whether this relay must make do with a full network, since its rooms have nowhere to go, or the queue is its own.
func (p *Planner) RationsPackets(now time.Duration) bool { return p.rations(now, !p.health.Brief) }

// RationsProbes is also so after a hitch. Probes prove nothing behind a queue, and would fill its standbys' networks too.
func (p *Planner) RationsProbes(now time.Duration) bool { return p.rations(now, true) }

// rations stays so while an overflow is remembered, since a short queue gives no warning.
func (p *Planner) rations(now time.Duration, believed bool) bool {
	overflowed := p.network.choked(now) && now-p.network.overflow.at < shunFor
	queued := p.health.Congested && now-p.network.queuedAt < queueRecalled
	return queued || (p.health.Congested && believed || overflowed) && p.overload.common()
}

// mayBeOverloaded reports whether a peer's silence may be the shortage that all have. Its media goes first, and so outlasts its heartbeats.
func (p *Planner) mayBeOverloaded(now time.Duration, peer string) bool {
	shared := p.overload.common() || now-p.shortage.keepsTimeSince < provenAfter
	// Between two that halt, a pong waits for both in turn, and comes long after the peer's own ping.
	pinged := now-p.overload.pingedAt[peer] < detect.StrainedDeadAfter && p.Peers.HeardSince(now-blipLasts-detect.StrainedDeadAfter, peer)
	return shared && p.Peers.LastReport(peer).Halting && (pinged || p.Peers.HeardSince(now-blipLasts, peer))
}

// relievesOverload reports whether a move would be for the owner's load, whatever cause that shows as.
func (p *Planner) relievesOverload(now time.Duration, why Cause, owner string) bool {
	r := p.Peers.LastReport(owner)
	switch why {
	case Congested, Uneven:
		return r.Excess > 0 || r.Strain >= spentStrain
	case Complaint, Overloaded: // the last relay takes a dead one's rooms as complaints, and no later report will say that its queue has gone
		queued := r.Queued && p.Peers.HeardSince(now-shortageLasts, owner)
		return p.Peers.Verdict(now, owner) != detect.Dead && (queued || p.overload.common() && (r.Starved || r.Congested))
	case Deaf, Storeless: // a real cut from its clients ends a relay's congestion
		return p.overload.common() && r.Congested
	case Draining: // its loss outlasts a full network, and a few rooms less may cure that
		entry, _ := p.ring.relay(owner)
		return !r.Draining && !entry.Draining && p.overload.wasShort(owner)
	default:
		return false
	}
}

// sharesOverload reports whether a relay's trouble is everyone's. It is then not shunned, or the few others would get every room.
func (p *Planner) sharesOverload(name string, r detect.Report) bool {
	return !r.Missed && p.overload.wasShort(name) && p.overload.common()
}

func (p *Planner) shunsAsStandby(now time.Duration, name string) bool {
	r, _ := p.reportOf(now, name)
	return r.Shunned && !p.sharesOverload(name, r)
}

// isLastChoice reports whether a relay gets new lessons only if no other has space.
func (p *Planner) isLastChoice(name string, r detect.Report) bool {
	return (r.Shunned || r.Congested) && !p.sharesOverload(name, r)
}

// recovered reports whether this relay has shown that it could carry more for one that is short.
func (p *Planner) recovered(now time.Duration) bool {
	return now-max(p.overload.spells[p.self.Name].last, p.shortage.starvedAt) >= provenAfter && p.takesNow()
}

// lighter reports whether this relay would carry far less than a peer, for their cores, with so many more streams. Its network must bear them.
func (p *Planner) lighter(peer detect.Report, more int) bool {
	load := p.rooms.reserved + more
	return float64(load)*peer.Cores <= (1-evenAtOnce)*float64(peer.Reserved)*p.cores() && p.burden.Allows(load)
}

// mayRelieve reports whether this relay can take a room from such an owner now.
func (p *Planner) mayRelieve(now time.Duration, h *held, why Cause) bool {
	o, owner, due := &p.overload, p.Peers.LastReport(h.Owner), p.overload.nextRelief
	betterOff := !o.wasShort(p.self.Name) || owner.Strain >= p.intake.strain+spentStrain || p.lighter(owner, cost(h.Room))
	if why == Complaint { // it goes ahead of the pace, and so first. But behind its owner's queue any room would complain.
		due, betterOff = due-time.Second, betterOff && (!owner.Queued || owner.Excess > 0)
	}
	return now >= due && betterOff && p.recovered(now)
}

func (p *Planner) noteRelief(now time.Duration, owner detect.Report) {
	rooms := max(p.rooms.owned, owner.Rooms)
	if !owner.Starved { // a queue shows sooner than starvation
		rooms *= 2
	}
	p.overload.nextRelief = max(p.overload.nextRelief, now-drainEvery) + time.Second/time.Duration(1+rooms/reliefOneIn)
}

// evensWithSpent reports whether a spent peer carries far more than this relay. Its lessons have little to lose, so they need not wait for a long calm here.
func (p *Planner) evensWithSpent(now time.Duration, peer detect.Report) bool {
	sound := p.recovered(now) && now-max(p.shortage.keepsTimeSince, p.zones.lostAt) >= provenAfter && !p.Lossy(now)
	return sound && peer.Strain >= spentStrain && p.lighter(peer, evenStreams/2)
}

// urgency puts relief after other moves, and takes it first from the fullest owner.
func (p *Planner) urgency(h *held, why Cause) int {
	owner := p.Peers.LastReport(h.Owner)
	if !why.optional() || owner.Strain < spentStrain {
		return math.MaxInt32
	}
	return owner.Reserved + owner.Excess
}
