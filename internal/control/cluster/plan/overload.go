package plan

import (
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
)

// One relay that is starved, or whose network is full, has a fault, and its rooms move at once. When several are, the cluster
// is overloaded: a move adds work, and makes its taker the next. See journal/common-overload.md.
const (
	// commonAmong relays in view must have been short within shunFor, or both of the last two.
	commonAmong = 3
	// A relay that has been short takes rooms up to safeShare of the load at which that began.
	safeShare = 0.85
	// One that has not been so for provenAfter also takes them up to lighterShare of their owner's load, since hosts make short spells at any load.
	lighterShare = 0.75
	// A full network is relieved once it has outlasted the congestion that a blip leaves.
	relievedAfter = 10 * time.Second
	// One that is short now gets new lessons as if it had shortShare of its cores.
	shortShare = 0.5
	// A shortage shows a second or two late. So in each second a relay adds one room in reliefOneIn to its own.
	reliefOneIn = 50
)

// spell is an unbroken time of shortage.
type spell struct{ since, last time.Duration }

// overload is what a relay has seen of the shortages around it.
type overload struct {
	spells map[string]spell // the latest of each relay, with this one
	// safeLoad holds from this relay's last shortage until safeUntil, in streams.
	safeLoad              int
	safeUntil, nextRelief time.Duration
	everywhere            bool // no relay that answers has been spared
}

func (o *overload) note(now time.Duration, relay string) (began bool) {
	s, known := o.spells[relay]
	if began = !known || now-s.last >= shortageLasts; began {
		s.since = now
	}
	s.last = now
	o.spells[relay] = s
	return began
}

// noteShortages leaves out empty relays, whose trouble is not the load.
func (p *Planner) noteShortages(now time.Duration) {
	o := &p.overload
	maps.DeleteFunc(o.spells, func(_ string, s spell) bool { return now-s.last > shunFor })
	for _, name := range p.Peers.Watched() {
		if r, _ := p.Peers.ReportOf(now, name); (r.Starved || r.Congested) && r.People > 0 {
			o.note(now, name)
		}
	}
	if (p.shortage.starved(now) || p.health.Congested) && p.health.People > 0 {
		if o.note(now, p.self.Name) {
			o.safeLoad = int(safeShare * float64(p.rooms.reserved))
		}
		o.safeUntil = now + shunFor
	}
	o.everywhere = len(o.spells) > 1 && !slices.ContainsFunc(append(p.LivePeers(now), p.self.Name), func(name string) bool { return !o.wasShort(name) })
}

func (o *overload) common() bool { return len(o.spells) >= commonAmong || o.everywhere }

func (o *overload) lasts(relay string) bool {
	return o.spells[relay].last-o.spells[relay].since >= relievedAfter
}

func (o *overload) wasShort(relay string) bool { return o.spells[relay] != spell{} }

// RationsPackets reports whether this relay must make do with a full network, since its rooms have nowhere to go.
// A short queue gives no warning, so one that has overflowed stays rationed while that is remembered.
func (p *Planner) RationsPackets(now time.Duration) bool {
	overflowed := p.network.choked(now) && now-p.network.overflow.at < shunFor
	return (p.health.Congested || overflowed) && p.overload.common()
}

// mayBeOverloaded reports whether a peer's silence may be the shortage that all have. Its media goes first, and so outlasts its heartbeats.
func (p *Planner) mayBeOverloaded(now time.Duration, peer string) bool {
	shared := p.overload.common() || now-p.shortage.keepsTimeSince < provenAfter
	return shared && p.Peers.LastReport(peer).Halting && p.Peers.HeardSince(now-blipLasts, peer)
}

// relievesOverload reports whether a move would be for the owner's load, whatever cause that shows as.
func (p *Planner) relievesOverload(why Cause, owner string) bool {
	r := p.Peers.LastReport(owner)
	switch why {
	case Complaint, Overloaded:
		return p.overload.common() && (r.Starved || r.Congested)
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

// standing is the cores by which a relay gets new lessons, and whether it gets them only if no other has space.
func (p *Planner) standing(name string, r detect.Report) (cores float64, shunned bool) {
	switch {
	case !p.sharesOverload(name, r):
		return r.Cores, r.Shunned || r.Congested
	case r.Starved || r.Congested:
		return shortShare * r.Cores, false
	}
	return safeShare * r.Cores, false
}

// farLighter reports whether this relay would carry far less than a peer, for their cores, with so many more streams.
func (p *Planner) farLighter(now time.Duration, peer detect.Report, more int) bool {
	own := p.Report(now)
	return float64(own.Reserved+more)*peer.Cores <= lighterShare*float64(peer.Reserved)*own.Cores
}

// mayRelieve reports whether this relay can take a room from such an owner now.
func (p *Planner) mayRelieve(now time.Duration, h *held) bool {
	o := &p.overload
	recovered := now-max(o.spells[p.self.Name].last, p.shortage.starvedAt) >= provenAfter
	return now >= o.nextRelief && recovered &&
		(now >= o.safeUntil || p.rooms.reserved+cost(h.Room) <= o.safeLoad || p.farLighter(now, p.Peers.LastReport(h.Owner), cost(h.Room)))
}

func (p *Planner) noteRelief(now time.Duration) {
	p.overload.nextRelief = max(p.overload.nextRelief, now-drainEvery) + time.Second/time.Duration(1+p.rooms.owned/reliefOneIn)
}
