package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/cluster/detect"
	"github.com/brightbay/brightrelay/internal/room"
)

const (
	// standbysPerRound bounds the handshakes and sockets that changes of standby cause: 200 rooms a second.
	standbysPerRound = 50
	// settleFor keeps those away from the moment when everyone resumes. It is also how long
	// the first standby may be behind the second in connecting, before they change places.
	settleFor = time.Second
	// replaceStandbyAfter is unhurried, since a room has another.
	replaceStandbyAfter = 1500 * time.Millisecond
)

// standbysOf lists the usable relays over which an owner's first standbys should be spread.
func (p *Planner) standbysOf(now time.Duration, owner string, usable func(string) bool) []string {
	unshunned := func(name string) bool { r, _ := p.reportOf(now, name); return usable(name) && !r.Shunned }
	if names := p.ring.standbys(owner, unshunned); len(names) > 0 {
		return names
	}
	return p.ring.standbys(owner, usable)
}

// lineup chooses the standbys of this relay's rooms. The slack covers its death only while the first
// standbys share its rooms evenly. A relay joins a room as its second standby, and moves up once
// every client is connected to it, so that no change leaves a room without a warm one.
type lineup struct {
	p                 *Planner
	now               time.Duration
	usable, preferred []string
	// The streams for which each relay is the first standby, and either.
	first, either map[string]int
	// tolerance is a quarter of a first standby's fair share.
	tolerance int
}

// newStandbys returns this round's changes, by room.
func (p *Planner) newStandbys(now time.Duration, owned []*held, presence map[string]room.Presence) map[string][]string {
	accepts := func(name string) bool { return p.accepts(now, name) }
	l := lineup{
		p: p, now: now, usable: keep(p.ring.neighboursOf(p.self.Name).all(), accepts), preferred: p.standbysOf(now, p.self.Name, accepts),
		first: map[string]int{}, either: map[string]int{},
	}
	l.tolerance = p.rooms.reserved / max(len(l.preferred), 1) / 4
	for _, h := range owned {
		l.count(h, h.Standbys(), 1)
	}
	changes := map[string][]string{}
	for _, h := range owned {
		if now-h.since < settleFor || len(changes) == standbysPerRound {
			continue
		}
		if next := l.choose(h, presence[h.ID].Cold); !slices.Equal(next, h.Standbys()) {
			changes[h.ID] = next
			l.count(h, h.Standbys(), -1)
			l.count(h, next, 1)
		}
	}
	return changes
}

func (l *lineup) count(h *held, standbys []string, sign int) {
	for i, name := range standbys {
		if !h.running {
			return
		}
		if l.either[name] += sign * cost(h.Room); i == 0 {
			l.first[name] += sign * cost(h.Room)
		}
	}
}

func (l *lineup) choose(h *held, cold []string) []string {
	p, streams := l.p, cost(h.Room)
	// Only a draining standby is worse than none.
	names := keep(h.Standbys(), func(name string) bool { r, _ := p.reportOf(l.now, name); return !r.Draining })
	spare := l.spareFor(h)
	switch useless := slices.IndexFunc(names, l.useless); {
	case spare != "" && len(names) < p.ring.maxStandbys:
		return append(names, spare)
	case spare != "" && useless >= 0:
		return append(slices.Delete(names, useless, useless+1), spare)
	case len(names) < room.MaxStandbys:
		if spare != "" && !l.hasSpace(names[0], streams) && l.hasSpace(spare, streams) {
			return []string{spare}
		}
		return names
	}
	first, second := names[0], names[1]
	warm := func(name string) bool {
		return p.Peers.Verdict(l.now, name) == detect.Alive && !slices.Contains(cold, name)
	}
	if warm(first) || !warm(second) {
		h.coldSince = l.now
	}
	h.coldSince = cmp.Or(h.coldSince, l.now)
	firstFails := l.now-h.coldSince >= settleFor || p.Peers.Verdict(l.now, first) == detect.Dead || l.useless(first)
	switch {
	case warm(second) && !l.useless(second) && (firstFails || h.running && l.better(second, first, streams, l.first, l.tolerance)):
		h.coldSince = 0
		return []string{second, first}
	case spare != "" && h.running && warm(first) && l.better(spare, second, streams, l.either, 2*l.tolerance):
		return []string{first, spare}
	}
	return names
}

// spareFor returns the best relay that is none of a room's standbys.
func (l *lineup) spareFor(h *held) (best string) {
	for _, name := range l.usable {
		if !h.Serves(name) && (best == "" || cmp.Or(l.compare(name, best, cost(h.Room)), l.either[name]-l.either[best]) < 0) {
			best = name
		}
	}
	return best
}

// better reports whether a relay should take another's place, given their present shares.
func (l *lineup) better(name, other string, streams int, shares map[string]int, tolerance int) bool {
	return cmp.Or(l.compare(name, other, streams), shares[name]+streams+tolerance-shares[other]) < 0
}

// compare puts first a relay with space for a room that is being drained, and then a preferred one.
func (l *lineup) compare(a, b string, streams int) int {
	rank := func(name string) (rank int) {
		if !l.hasSpace(name, streams) {
			rank += 2
		}
		if !slices.Contains(l.preferred, name) {
			rank++
		}
		return rank
	}
	return rank(a) - rank(b)
}

// hasSpace is always true unless this relay is giving its rooms away.
func (l *lineup) hasSpace(name string, streams int) bool {
	r, _ := l.p.reportOf(l.now, name)
	return !l.p.Draining() && l.now-l.p.overloaded >= overloadLasts || r.Reserved+streams <= r.Capacity
}

func (l *lineup) useless(name string) bool {
	r, isAlive := l.p.reportOf(l.now, name)
	return l.p.Peers.Silence(l.now, name) > replaceStandbyAfter || isAlive && min(r.Storeless, l.p.Peers.StoreSteadyFor()) > storelessAfter
}
