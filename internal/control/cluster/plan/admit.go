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

const (
	// refusedFor is how long a refusal also holds for the room's other members, who would be alone in it.
	refusedFor = 15 * time.Second
	// begunFor is how long a lesson that everyone has left may go on. It spans an outage of their network, or a break.
	begunFor = 10 * time.Minute
)

var (
	// ErrFull refuses a lesson that has not begun.
	ErrFull = errors.New("no relay has capacity for this lesson")
	// ErrSpaceSoon rests on placements that no report shows yet, or on a measure that has not settled. Ask again after ReportLag.
	ErrSpaceSoon = errors.New("a relay may soon have capacity")
	// ErrUndecided is the same once that has lasted, or while machines stall or networks are briefly full.
	ErrUndecided = store.UnavailableError("it is not yet known whether a relay has capacity")
	// ErrNoRelay is also the answer while a slow store makes every relay seem to lack it.
	ErrNoRelay = store.UnavailableError("no relay takes new rooms now")
)

// Admit edits a room for members who are joining through this relay. It gives the room relays if it has none,
// and lists the clients if this one is the owner. Only a patient caller gets ErrSpaceSoon.
//
// ErrFull is an edit too, and holds only once it is stored. So the store decides between one node's refusal and another's admission.
func (p *Planner) Admit(now time.Duration, wall time.Time, r *room.Room, clients []string, patient bool) error {
	p.placer.found(r.ID, r.Owner)
	if r.Owner == "" || r.Owner == p.self.Name && len(r.Clients) == 0 {
		begun := hasBegun(*r, wall) || p.sawClients(*r)
		if !begun && WasRefused(*r, wall, 0) {
			return ErrFull
		}
		if err := p.start(now, r, begun, patient); err != nil {
			if errors.Is(err, ErrFull) {
				r.Refused = wall.UTC()
			}
			return err
		}
		r.Used, r.Refused = wall.UTC(), time.Time{}
	}
	if r.Owner == p.self.Name {
		// Used makes this a write even for a client that is listed. That voids
		// any write in flight that would take the client off the list.
		r.Attend(wall)
		r.AddClients(clients)
	}
	return nil
}

// WasRefused reports whether a refusal holds for a dial that has waited so long. A long line must not leave its member alone in the room.
func WasRefused(r room.Room, wall time.Time, waited time.Duration) bool {
	ago := wall.Sub(r.Refused)
	return ago > -refusedFor && ago < refusedFor+waited
}

// hasBegun reports whether a room without clients is in mid-lesson. The lists alone cannot say,
// since both may empty between a move and the first reconnect.
func hasBegun(r room.Room, wall time.Time) bool {
	return len(r.Former) > 0 || wall.Sub(r.Attended) < begunFor
}

// sawClients reports whether a room has had clients under its present owner. A node of 38a3309 erases Attended with any write.
func (p *Planner) sawClients(r room.Room) bool {
	h := p.rooms.held[r.ID]
	return h != nil && h.entered && h.Tenure() == r.Tenure()
}

// start finds space for a lesson. The owner has the last word, since several nodes may have chosen it at once.
func (p *Planner) start(now time.Duration, r *room.Room, begun, patient bool) error {
	candidates := p.candidates(now, *r, p.accepts)
	if len(candidates) == 0 && begun {
		candidates = p.candidates(now, *r, p.lastResort)
	}
	if len(candidates) == 0 {
		return ErrNoRelay
	}
	self := candidates[:0]
	// A lesson in progress stays where it is, but the next one goes to the room's region, however soon it follows.
	betweenLessons := r.Region != "" && r.Attendance.Started == 0 && len(r.Attendance.Stays) > 0
	if candidates[0].reached && (!betweenLessons || nearestWithSpace(candidates, cost(*r))[0].reached) {
		self = candidates[:1]
	}
	var owner string
	var soon bool
	if r.Owner != "" && len(self) > 0 {
		// More may have been sent here than fit. The first to come get the space.
		here := self[0]
		here.reserved -= p.rooms.awaited
		owner, _ = p.placer.choose(now, r.ID, cost(*r), []candidate{here})
	}
	if owner == "" {
		choices := p.sparingStore(now, candidates, cost(*r), patient)
		if patient { // a choice that the reports show already counts twice for a moment, which must send no room to another region
			choices = nearestWithSpace(choices, cost(*r))
		}
		owner, soon = p.placer.choose(now, r.ID, cost(*r), choices)
	}
	// Those who have just come alone, or are on their way, may be waiting for their classes. That shows only in time, and no lesson is refused for good until then.
	fresh := p.rooms.alone - p.rooms.waiting + p.rooms.awaited + p.placer.pending[p.self.Name]
	undecided := len(self) > 0 && self[0].limit > 0 && fresh > 0 && self[0].reserved+cost(*r) <= p.lending(self[0].limit, fresh)
	// When the store has just returned, the peers that have not said so yet are no candidates.
	undecided = undecided || soon || now-p.storeMissed < storelessAfter || owner == "" && p.missesSpace(now, cost(*r))
	hope := p.outlookOf(candidates, cost(*r))
	switch {
	case begun && len(self) > 0 && (owner == "" || r.Owner != ""):
		owner = p.self.Name // that is what the slack is for
	case begun && owner == "":
		owner = slices.MaxFunc(candidates, func(a, b candidate) int { return (a.limit - a.reserved) - (b.limit - b.reserved) }).name
	case owner == "" && hope.spent > 0 && hope.spent >= hope.paced && (!patient || hope.paced == 0 && !soon):
		return ErrFull
	case owner == "" && (undecided || hope.paced > 0 || p.mayGrow(now)) && patient:
		return ErrSpaceSoon
	case owner == "" && (undecided || p.onlyStalled(now, *r, candidates) || hope.paced > 0):
		return ErrUndecided
	case owner == "":
		return ErrFull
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
	return nil
}

// missesSpace reports whether a peer that had space has just gone unheard. On a starved relay, all of them do.
func (p *Planner) missesSpace(now time.Duration, streams int) bool {
	const lately = 5 * time.Second
	return slices.ContainsFunc(p.Peers.Watched(), func(name string) bool {
		r := p.Peers.LastReport(name)
		return p.Peers.Verdict(now, name) == detect.Undecided && p.Peers.HeardSince(now-lately, name) && !r.Draining && r.Reserved+streams <= r.Limit
	})
}

// mayGrow reports whether this relay's limit rests on a measure that a crowd's joins have spoilt.
func (p *Planner) mayGrow(now time.Duration) bool {
	return p.health.Filling && !p.shortage.present(now) && (p.self.Capacity == 0 || p.health.Capacity < p.self.Capacity)
}

// candidates lists the relays in view that pass a test, this one first.
func (p *Planner) candidates(now time.Duration, lesson room.Room, usable func(time.Duration, string) bool) (list []candidate) {
	for _, name := range slices.Concat([]string{p.self.Name}, p.Peers.Watched()) {
		if r, _ := p.reportOf(now, name); usable(now, name) {
			c := candidate{name: name, reserved: r.Reserved, limit: limitWithSeats(r, lesson), largest: r.Largest, reached: name == p.self.Name}
			c.cores, c.shunned, c.distance = r.Cores, p.isLastChoice(name, r), p.distance(p.regionOf(lesson), name)
			if c.strain, c.closed, c.spent = r.Strain, r.Wary, r.Choked; c.reached {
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
