package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// settleFor keeps changes of standby away from the moment when everyone resumes. It is also how long
	// the first standby may be behind the second in connecting, before they change places.
	settleFor = time.Second
	// tradeTakes is the time for pairs to make up for a class that has changed its first standby.
	tradeTakes = 3 * time.Second
	// replaceStandbyAfter is unhurried, since a room has another.
	replaceStandbyAfter = 1500 * time.Millisecond
)

// standbysOf lists the usable relays over which an owner's first standbys should be spread.
func (p *Planner) standbysOf(now time.Duration, owner string, usable func(string) bool) []string {
	unshunned := func(name string) bool { return usable(name) && !p.shunsAsStandby(now, name) }
	names := p.ring.standbys(owner, unshunned)
	if len(names) == 0 {
		return p.ring.standbys(owner, usable)
	} else if p.haveSpaceFor(now, owner, names) {
		return names
	}
	// One whose trouble is over is then a smaller risk than a death that overloads the rest.
	return p.ring.standbys(owner, func(name string) bool {
		r, _ := p.reportOf(now, name)
		return unshunned(name) || usable(name) && !r.Starved && !r.Lossy && !r.Missed
	})
}

// haveSpaceFor reports whether some relays could carry all of an owner's rooms between them.
func (p *Planner) haveSpaceFor(now time.Duration, owner string, names []string) bool {
	own, _ := p.reportOf(now, owner)
	left := own.Reserved
	for _, name := range names {
		r, _ := p.reportOf(now, name)
		if r.Strain < spentStrain {
			left -= max(0, r.Capacity-r.Reserved)
		}
		if left <= 0 {
			return true
		}
	}
	return false
}

// lineup chooses the standbys of this relay's rooms. The slack covers its death only while the first
// standbys share its rooms evenly. A relay joins a room as its second standby, and moves up once
// every client is connected to it, so that no change leaves a room without a warm one.
type lineup struct {
	p              *Planner
	now            time.Duration
	relays         map[string]*standby
	usable, guards []*standby
	// Shares may differ by tolerance, which is a quarter of a fair one or the largest room. Those of first standbys
	// may differ only by slack, which runs out as this relay fills up.
	tolerance, slack int
	// fullShare is what each first standby keeps slack for.
	fullShare int
}

// standby is what one round knows of a relay.
type standby struct {
	name, site                   string
	verdict                      detect.Verdict
	preferred, draining, useless bool
	near                         bool // it is in this relay's region
	full                         bool // of standbys' connections, or too strained for their handshakes
	calm                         bool // it has no strain, so that a change for balance may favour it
	// space is what it can take, and has no bound unless this relay is giving its rooms away.
	space int
	// The streams for which it is the first standby, and either.
	first, either int
	// pairs is the part of first that is in the smallest rooms.
	pairs int
}

func (s *standby) works() bool { return s.verdict == detect.Alive && !s.useless && !s.draining }

// newStandbys returns this round's changes, by room.
func (p *Planner) newStandbys(now time.Duration, owned []*held, presence map[string]room.Presence, storeBusy bool) map[string][]string {
	l, accepts := lineup{p: p, now: now, relays: map[string]*standby{}}, func(name string) bool { return p.accepts(now, name) }
	if !slices.ContainsFunc(p.neighbours, accepts) {
		accepts = func(name string) bool { return p.lastResort(now, name) }
	}
	// A stopping relay's rooms go to their first standby in the end, so it must be one that their clients reach.
	stranded := p.stopping && slices.ContainsFunc(owned, func(h *held) bool {
		standbys := keep(h.Standbys(), accepts)
		return len(standbys) > 0 && !slices.ContainsFunc(standbys, func(name string) bool { return !slices.Contains(presence[h.ID].Cold, name) })
	})
	for _, name := range keep(p.neighbours, func(name string) bool { return accepts(name) || stranded && p.lastResort(now, name) }) {
		l.relay(name).draining = false
		l.usable = append(l.usable, l.relay(name))
	}
	preferred := p.standbysOf(now, p.self.Name, accepts)
	for _, name := range preferred {
		l.relay(name).preferred = true
	}
	for _, name := range p.guardsOf(p.self.Name, accepts) {
		l.guards = append(l.guards, l.relay(name))
	}
	l.tolerance = max(p.rooms.reserved/max(len(preferred), 1)/4, p.rooms.largest())
	if now-p.rooms.yieldedAt < evenAfterMove { // a standby that takes rooms uses up its share, and needs more to go on
		l.tolerance /= 2
	}
	l.slack = min(l.tolerance, max(p.Report(now).Limit-p.rooms.reserved, 0)/max(len(preferred), 1))
	l.fullShare = max(p.Report(now).Limit, p.rooms.reserved) / max(len(preferred), 1)
	for _, h := range owned {
		count(h, l.of(h), 1)
	}
	p.lineup = &l
	changes, trials := map[string][]string{}, l.trials(owned, presence)
	for _, h := range owned {
		present, next := l.of(h), trials[h.ID]
		if len(changes) >= l.pace(h, present, next != nil, storeBusy) {
			continue
		}
		if h.surveys.next = nil; next == nil {
			h.surveys.next = l.nextSurvey(h, presence[h.ID])
		}
		if survey := h.surveys.next; survey != nil {
			next = []*standby{present[0], l.relay(survey.Relay)}
		} else if next == nil {
			next = l.choose(h, slices.Clone(present), presence[h.ID].Cold, !storeBusy)
		}
		if l.awaitsQueue(present, next) {
			continue
		}
		if !slices.Equal(next, present) || h.surveys.next != h.Survey {
			count(h, present, -1)
			count(h, next, 1)
			changes[h.ID] = nil
			for _, s := range next {
				changes[h.ID] = append(changes[h.ID], s.name)
			}
		}
	}
	return changes
}

// awaitsQueue reports whether a room that still has a standby should wait for a new one. Behind a queue, its clients would repeat
// their handshakes and answers for as long as that is. Only a calm standby is worth this, since it may take the room.
func (l *lineup) awaitsQueue(present, next []*standby) bool {
	costly := func(s *standby) bool {
		return !slices.Contains(present, s) && (l.p.Peers.LastReport(s.name).Queued || l.p.network.queued(l.now) && !s.calm)
	}
	return !l.p.Draining() && slices.ContainsFunc(present, (*standby).works) && slices.ContainsFunc(next, costly)
}

func (l *lineup) relay(name string) *standby {
	if s := l.relays[name]; s != nil {
		return s
	}
	p := l.p
	r, _ := p.reportOf(l.now, name)
	s := &standby{
		name: name, site: p.siteOf(name), verdict: p.Peers.Verdict(l.now, name), draining: r.Draining, full: r.StandbyFull || r.Strain >= spentStrain, space: math.MaxInt, near: p.distance(p.self.Region, name) == 0,
	}
	s.calm = r.Strain == 0 && !r.Congested
	struggles := p.Peers.LastReport(name).Congested && p.Peers.HeardSince(l.now-replaceStandbyAfter, name)
	s.useless = p.Peers.Silence(l.now, name) > replaceStandbyAfter && !p.mayBeBlip(l.now, name) && !struggles ||
		p.lacksStore(l.now, name) && !p.relievesOverload(l.now, Storeless, name)
	if p.Draining() || p.shortage.starved(l.now) {
		s.space = r.Capacity - r.Reserved
	}
	l.relays[name] = s
	return s
}

func (l *lineup) of(h *held) []*standby {
	standbys := make([]*standby, 0, room.MaxStandbys)
	for _, name := range h.Standbys() {
		standbys = append(standbys, l.relay(name))
	}
	return standbys
}

func count(h *held, standbys []*standby, sign int) {
	for i, s := range standbys {
		if !h.running {
			return
		}
		if s.either += sign * cost(h.Room); i == 0 {
			if s.first += sign * cost(h.Room); cost(h.Room) <= 2 {
				s.pairs += sign * cost(h.Room)
			}
		}
	}
}

// choose returns a room's next standbys. Unless mayBalance, it changes only those that fail the room.
func (l *lineup) choose(h *held, standbys []*standby, cold []string, mayBalance bool) []*standby {
	streams, spare := cost(h.Room), l.spareFor(h)
	// These alone are worse than none. The last release made a former owner a standby at once.
	standbys = slices.DeleteFunc(standbys, func(s *standby) bool { return s.draining || h.IsFormer(s.name) })
	guarded := len(l.guards) > 0
	if i := slices.IndexFunc(standbys, func(s *standby) bool { return !s.useless }); guarded && i >= 0 {
		spare = l.secondFor(h, standbys[i], nil)
	}
	switch useless := slices.IndexFunc(standbys, func(s *standby) bool { return s.useless }); {
	case spare != nil && len(standbys) < room.MaxStandbys:
		return append(standbys, spare)
	case spare != nil && useless >= 0:
		return append(slices.Delete(standbys, useless, useless+1), spare)
	case useless > 0 && l.p.health.spareCores() < ampleSpare && standbys[0].verdict == detect.Alive:
		return standbys[:useless] // or all of its sessions would be opened at once when it returns
	case len(standbys) < room.MaxStandbys:
		if spare != nil && standbys[0].space < streams && spare.space >= streams {
			return []*standby{spare}
		}
		return standbys
	}
	first, second := standbys[0], standbys[1]
	warm := func(s *standby) bool { return s.verdict == detect.Alive && !slices.Contains(cold, s.name) }
	if warm(first) || !warm(second) {
		h.coldSince = l.now
	}
	h.coldSince = cmp.Or(h.coldSince, l.now)
	firstFails := l.now-h.coldSince >= settleFor
	// A first standby that this relay cannot hear cannot be told of its trouble, so any live one is better.
	if second.verdict == detect.Alive && !second.useless && l.p.Peers.Overdue(l.now, first.name) {
		return []*standby{second, first}
	}
	// While a client is unheard, the first standby may be about to take the room. One that has missed a ping ranks low only for a moment.
	mayBalance = mayBalance && first.verdict == detect.Alive && h.running && l.now-h.unheardAt > settleFor && l.now-h.tradedAt > tradeTakes
	mayRise := mayBalance && second.calm && !second.full
	// Behind a queue, the calls that would show a standby warm are held back. The second may then go unless it is the better.
	switch {
	case warm(second) && !second.useless && mayRise && h.tradedAt == 0 && l.trades(first, second, streams):
		h.tradedAt = l.now
		return []*standby{second, first}
	case warm(second) && !second.useless && (firstFails || mayRise && better(second, first, streams, second.first+l.slack-first.first)):
		h.coldSince = 0
		return []*standby{second, first}
	case !mayBalance || !warm(first) && (warm(second) || !l.p.network.queued(l.now)) || second.verdict != detect.Alive:
	case guarded:
		if guard := l.secondFor(h, first, second); guard.calm {
			return []*standby{first, guard}
		}
	case spare != nil && spare.calm && cmp.Or(spare.fit(first, streams)-second.fit(first, streams), spare.either+2*l.tolerance-second.either+streams) < 0:
		return []*standby{first, spare}
	}
	return standbys
}

// trades reports whether a class should pass to the second standby, though that is then the fuller, because it has pairs to give back.
// A first standby with too much, and all of it in classes, can be relieved in no other way.
func (l *lineup) trades(first, second *standby, streams int) bool {
	return first.pairs == 0 && first.first > l.fullShare && second.first < l.fullShare && second.pairs >= streams && second.rank(streams) <= first.rank(streams)
}

// spareFor returns the best relay that a room does not name yet, not even as a former owner.
func (l *lineup) spareFor(h *held) *standby { return l.bestOf(l.usable, h) }

func (l *lineup) bestOf(relays []*standby, h *held) (best *standby) {
	streams, present := cost(h.Room), l.of(h)
	var kept *standby
	if i := slices.IndexFunc(present, (*standby).works); i >= 0 {
		kept = present[i]
	}
	for _, s := range relays {
		if (best == nil || cmp.Or(s.fit(kept, streams)-best.fit(kept, streams), s.either-best.either) < 0) && !h.Serves(s.name) && !h.IsFormer(s.name) {
			best = s
		}
	}
	return best
}

// better reports whether a relay should take another's place, given by how much its share is the larger.
func better(s, other *standby, streams, lead int) bool {
	return cmp.Or(s.rank(streams)-other.rank(streams), lead+streams) < 0
}

// fit is rank for a relay that would stand by beside another, if any. Of equals, it puts first one in a third zone.
//
// Invariant: a room's relays are in three zones where there are that many, so a zone's loss leaves it a warm standby.
func (s *standby) fit(beside *standby, streams int) int {
	if beside != nil && s.site == beside.site {
		return 2*s.rank(streams) + 1
	}
	return 2 * s.rank(streams)
}

// rank puts first a relay with space for a room, then a near one, and then a preferred one.
func (s *standby) rank(streams int) (rank int) {
	if s.space < streams {
		rank += 4
	}
	if !s.near {
		rank += 2
	}
	if !s.preferred {
		rank++
	}
	return rank
}
