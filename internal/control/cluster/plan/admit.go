package plan

import (
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// begunFor is how long a lesson that everyone has left may go on. It spans an outage of their network, or a break.
const begunFor = 10 * time.Minute

var (
	// ErrNotNow says that no relay in view takes a new lesson at this moment. It is no refusal: see AdmitOrRefuse.
	ErrNotNow = errors.New("no relay has space for this lesson now")
	// ErrNoRelay says that all of them are draining or unfit.
	ErrNoRelay = store.UnavailableError("no relay takes new rooms now")
)

// Admit edits a room for members who are joining through this relay. It gives the room relays if it has none,
// and lists the clients if this one is the owner. A patient caller is given no relay that is far, jammed or a host of the store while a better one may have space.
func (p *Planner) Admit(now time.Duration, wall time.Time, r *room.Room, clients []string, patient bool) error {
	if r.Owner == "" || r.Owner == p.self.Name && len(r.Clients) == 0 {
		begun := HasBegun(*r, wall)
		if !begun && WasRefused(*r, wall, 0) {
			return ErrFull
		}
		owner, err := p.place(now, *r, begun, patient)
		if err != nil {
			return err
		}
		if owner != r.Owner {
			if r.Owner != "" {
				r.Release()
			}
			r.Owner = owner
			r.SetStandbys(p.firstStandbys(now, *r))
		}
		if owner == p.self.Name && !begun && p.lineup != nil {
			p.lineup.assign(now, r)
		}
		r.Used, r.Refused = wall.UTC(), time.Time{}
	} else {
		p.placer.found(r.ID, r.Owner)
	}
	if r.Owner == p.self.Name {
		// Used makes this a write even for a client that is listed. That voids
		// any write in flight that would take the client off the list.
		r.Attend(wall)
		r.AddClients(clients)
	}
	return nil
}

// HasBegun reports whether a room is in mid-lesson. The lists alone cannot say, since both may empty between a move and the first reconnect.
func HasBegun(r room.Room, wall time.Time) bool {
	return len(r.Former) > 0 || wall.Sub(r.Attended) < begunFor
}

// place finds space for a lesson, and holds it for the write. The owner has the last word, since several nodes may have chosen it at once.
func (p *Planner) place(now time.Duration, r room.Room, begun, patient bool) (owner string, _ error) {
	held := p.placer.release(now, r)
	defer p.placer.noteFrom(r)
	p.placer.expire(now)
	candidates := p.candidates(now, r, p.accepts)
	if len(candidates) == 0 && begun {
		candidates = p.candidates(now, r, p.lastResort)
	}
	switch {
	case slices.ContainsFunc(candidates, func(c candidate) bool { return c.name == held.relay }):
		p.placer.hold(r.ID, held)
		return held.relay, nil
	case len(candidates) == 0 && now-p.storeMissed < storelessAfter: // it is the store that makes them all seem unfit
		return "", ErrNotNow
	case len(candidates) == 0:
		return "", ErrNoRelay
	}
	for i, c := range candidates {
		candidates[i].closed = c.closed || patient && c.jammed && p.hasCalmer(c, candidates, cost(r))
	}
	// A lesson in progress stays where it is, but the next one goes to the room's region, however soon it follows.
	betweenLessons := r.Region != "" && r.Attendance.Started == 0 && len(r.Attendance.Stays) > 0
	here := candidates[0]
	mayStay := here.reached && (!betweenLessons || nearestWithSpace(candidates, cost(r))[0].reached)
	if r.Owner != "" && mayStay {
		// More may have been sent here than fit. The first to come get the space.
		here.reserved -= p.rooms.awaited
		owner = p.placer.choose(now, r.ID, cost(r), []candidate{here})
		if h := p.rooms.held[r.ID]; owner == "" && !begun && (h == nil || h.Tenure() != r.Tenure() || now-h.since < ReportLag) {
			return "", ErrNotNow // the peers' reports are from before the crowd that it came with, and it would go to and fro
		}
	}
	if owner == "" {
		choices := p.sparingStore(candidates, cost(r), patient && !begun)
		usedShare := func(c candidate) bool { return !begun && p.placer.hasUsedShare(c, len(candidates)) }
		// A choice that the reports show already counts twice for a moment. Neither that nor a share must send a room to another region.
		if patient || slices.ContainsFunc(choices, usedShare) {
			choices = nearestWithSpace(choices, cost(r))
		}
		owner = p.placer.choose(now, r.ID, cost(r), slices.DeleteFunc(choices, usedShare))
	}
	switch {
	case begun && mayStay && (owner == "" || r.Owner != ""):
		p.placer.found(r.ID, p.self.Name)
		return p.self.Name, nil // that is what the slack is for
	case owner != "":
		return owner, nil
	case begun:
		return slices.MaxFunc(candidates, func(a, b candidate) int { return (a.limit - a.reserved) - (b.limit - b.reserved) }).name, nil
	}
	return "", ErrNotNow
}

// hasCalmer reports whether a relay that is no farther than one, and is not jammed, has space.
func (p *Planner) hasCalmer(than candidate, among []candidate, cost int) bool {
	return slices.ContainsFunc(among, func(c candidate) bool {
		return !c.jammed && !c.closed && !p.hostsStore(c.name) && c.distance <= than.distance && c.reserved+cost <= c.limit
	})
}

// SendsOn reports whether this relay is jammed, and would not take a new lesson now: it has no space, or a peer has more time.
func (p *Planner) SendsOn(now time.Duration) bool {
	pair, own := room.Room{}, p.Report(now)
	return own.Jammed && (own.Reserved+cost(pair) > own.Limit || !p.takesNow() || p.hasCalmer(candidate{}, p.candidates(now, pair, p.accepts), cost(pair)))
}

// candidates lists the relays in view that pass a test, this one first.
func (p *Planner) candidates(now time.Duration, lesson room.Room, usable func(time.Duration, string) bool) (list []candidate) {
	for _, name := range slices.Concat([]string{p.self.Name}, p.Peers.Watched()) {
		if r, _ := p.reportOf(now, name); usable(now, name) {
			c := candidate{name: name, reserved: r.Reserved, limit: limitWithSeats(r, lesson), largest: r.Largest, reached: name == p.self.Name}
			c.cores, c.shunned, c.distance = r.Cores, p.isLastChoice(name, r), p.distance(p.regionOf(lesson), name)
			if c.strain, c.closed, c.jammed = r.Strain, r.Wary, r.Jammed; c.reached {
				c.closed = !p.takesNow()
			}
			list = append(list, c)
		}
	}
	return list
}

// firstStandbys spreads new rooms evenly over their owner's neighbours, and needs no state for it.
// If one of them is unfit, the owner replaces it.
func (p *Planner) firstStandbys(now time.Duration, r room.Room) (names []string) {
	hash := xxhash.Sum64String(r.ID)
	for range room.MaxStandbys {
		usable := func(name string) bool {
			return p.mayAccept(now, name) && !slices.Contains(names, name) && !r.IsFormer(name)
		}
		preferred := p.standbysOf(now, r.Owner, usable)
		if apart := keep(preferred, func(name string) bool { return len(names) > 0 && p.siteOf(name) != p.siteOf(names[0]) }); len(apart) > 0 {
			preferred = apart
		}
		if guards := p.guardsOf(r.Owner, usable); len(names) > 0 && len(guards) > 0 {
			preferred = guards
		}
		if len(preferred) > 0 {
			names = append(names, preferred[hash%uint64(len(preferred))])
			hash /= uint64(len(preferred))
		}
	}
	return names
}

// Orphaned reports whether all of a room's relays are dead, and whether that is known yet.
// They must be being judged. Any node then releases the room, and places it again.
//
// The store gave the record at readAt. A relay that comes back from a cut may hear the store before any peer, so their silence must outlast that.
func (p *Planner) Orphaned(now, readAt time.Duration, r room.Room) (orphaned, known bool) {
	known = now-readAt >= 2*detect.PingEvery
	for _, name := range append(r.Standbys(), r.Owner) {
		verdict := p.Peers.Verdict(now, name)
		if name == p.self.Name || verdict == detect.Alive {
			return false, true
		}
		known = known && verdict == detect.Dead
	}
	return known, known
}

// ReleaseOrphan releases a room if it still has the relays that it had when it was found Orphaned.
func ReleaseOrphan(r *room.Room, orphan room.Room) {
	if r.Tenure() == orphan.Tenure() && slices.Equal(r.Standbys(), orphan.Standbys()) {
		r.Release()
	}
}
