package plan

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// complaintEvery is how often one member's word alone may move a room.
	complaintEvery = time.Minute
	// complaintPins a room against evening out, which could hand it back to the relay that
	// its member cannot reach, and would double the moves that a liar causes.
	complaintPins = 10 * complaintEvery
	// complaintWitnesses spans the tries with which different rooms' clients give up on a silent relay.
	complaintWitnesses = 10 * time.Second
	// unreachedFor is how long one room's complaint counts for all rooms of a deaf owner.
	unreachedFor = time.Second
	// answeredLately spans the wait for a probe of the store, and that probe on a slow disk.
	answeredLately = time.Second
	// missedProbe is that wait, and the time after which a probe is given up.
	missedProbe = 1500 * time.Millisecond
	// firstActsWithin is how long a second standby leaves a room to the first. Its own cause must last that long, with no gap of causeLasts.
	firstActsWithin, causeLasts = time.Second, 500 * time.Millisecond
)

// Cause is why a standby takes a room. It names a counter.
type Cause string

// The owner has failed the room, and all such rooms are taken at once.
const (
	Dead      Cause = "dead"
	Deaf      Cause = "deaf" // most of its clients cannot reach it
	Complaint Cause = "complaint"
	Storeless Cause = "storeless"
)

// The owner still forwards, so its rooms are drained: see drain.go.
const (
	Overloaded Cause = "starved"
	Congested  Cause = "congested" // its queue shows an excess
	Draining   Cause = "drain"
	Uneven     Cause = "uneven"
	Far        Cause = "far" // see survey.go
)

// Causes lists them all.
var Causes = []Cause{Dead, Deaf, Complaint, Storeless, Overloaded, Congested, Draining, Uneven, Far}

func (why Cause) gradual() bool { return why == Overloaded || why == Draining || why.optional() }

// optional moves wait until every client is known to reach the standby.
func (why Cause) optional() bool { return why == Congested || why == Uneven || why == Far }

// takeovers is a standby's state.
type takeovers struct {
	complaints map[string]bool // rooms with a new one
	searched   map[string]bool // owners of rooms with a new search
	// unreached holds when a complaint last showed that no client reaches a peer.
	unreached map[string]time.Duration
	// awaitedSince holds when this relay last began to wait for a peer to shed.
	awaitedSince map[string]time.Duration
	// writing holds the takeovers that are on their way to the store, by room.
	writing map[string]Takeover
	drains  drains
}

func newTakeovers() takeovers {
	return takeovers{
		complaints: map[string]bool{}, searched: map[string]bool{}, unreached: map[string]time.Duration{}, writing: map[string]Takeover{},
		awaitedSince: map[string]time.Duration{}, drains: drains{unevenSince: map[string]time.Duration{}},
	}
}

// Takeover is a decision to take a room.
type Takeover struct {
	Cause Cause
	Room  string

	handover room.Handover
}

// Complained notes that a room's Presence has a complaint.
func (p *Planner) Complained(now time.Duration, id string) {
	h := p.rooms.held[id]
	if h == nil || !h.Serves(p.self.Name) {
		return
	}
	if h.complainedAt, p.takeovers.complaints[id] = now, true; h.Standby == p.self.Name {
		p.confirmDeafness(now, h.Owner)
	}
}

// Searched notes that a room's Presence has a member who is searching.
func (p *Planner) Searched(now time.Duration, id string) {
	if h := p.rooms.held[id]; h != nil {
		h.complainedAt, p.takeovers.searched[h.Owner] = now, true
	}
}

// weighSearches tells the detector of each owner whose rooms search for it, of those that this relay would take.
func (p *Planner) weighSearches(now time.Duration) {
	if len(p.takeovers.searched) == 0 {
		return
	}
	lead := map[string]int{} // of the rooms that search, over the share that it takes
	for _, h := range p.rooms.held {
		if !p.takeovers.searched[h.Owner] || h.Standby != p.self.Name || len(h.Clients) == 0 {
			continue
		}
		if lead[h.Owner]--; now-h.complainedAt < min(unreachedFor, p.Peers.Silence(now, h.Owner)) {
			lead[h.Owner] += searchingOneIn
		}
	}
	for owner, rooms := range lead {
		if rooms >= 0 {
			p.Peers.Missed(now, owner)
		}
	}
	clear(p.takeovers.searched)
}

// confirmDeafness takes a complaint against a peer. That most of its people are silent
// may be their own outage. That one of them reaches this relay says otherwise.
func (p *Planner) confirmDeafness(now time.Duration, owner string) {
	if r, _ := p.Peers.ReportOf(now, owner); r.Deaf {
		p.takeovers.unreached[owner] = now
	}
}

// accuse lets clients be the witnesses of a relay that hears no peer. Most of the running rooms in which a peer is
// ahead of this relay must complain, since one member's own trouble or lie must not move other people's lessons.
func (p *Planner) accuse(now time.Duration) {
	lead := map[string]int{} // of the rooms that complain, over those that do not
	for _, h := range p.rooms.held {
		place := slices.Index(h.Standbys(), p.self.Name)
		if place < 0 || len(h.Clients) == 0 {
			continue
		}
		for _, ahead := range append([]string{h.Owner}, h.Standbys()[:place]...) {
			if lead[ahead]--; now-h.complainedAt < min(complaintWitnesses, p.Peers.Silence(now, ahead)) {
				lead[ahead] += 2
			}
		}
	}
	for name, rooms := range lead {
		if rooms > 0 {
			p.Peers.Accuse(now, name)
		}
	}
}

// Troubled returns the rooms that this relay may have to take. Pass them to Decide, with their presence.
// It should be called at each tick. Nothing is drained while an earlier takeover is being written.
func (p *Planner) Troubled(now time.Duration) map[string]Cause {
	p.weighSearches(now)
	mayDrain := len(p.takeovers.writing) == 0 && p.takeovers.drains.due(now)
	causes := map[string]Cause{}
	for partner := range p.rooms.owners {
		why := p.failure(now, partner)
		if why == "" && mayDrain {
			why = p.reasonToDrain(now, partner)
		}
		if why != "" {
			causes[partner] = why
		}
	}
	surveyed := mayDrain && p.ring.inRegions && !p.Draining() && p.calm(now)
	if len(causes) == 0 && len(p.takeovers.complaints) == 0 && !surveyed {
		return nil
	}
	troubled := map[string]Cause{}
	for id := range p.takeovers.complaints {
		troubled[id] = Complaint
	}
	clear(p.takeovers.complaints)
	for id, h := range p.rooms.held {
		why := causes[h.Owner]
		isNext := h.Standby == p.self.Name || h.SecondStandby == p.self.Name && !why.gradual()
		// A verdict that rests on clients alone moves only the rooms that complain, and no more often than any complaint.
		if why == Dead && now-p.outOfTouch < detect.DeadAfter {
			if why = ""; now-h.complainedAt < unreachedFor {
				why = Complaint
			}
		}
		if why != "" && isNext && (troubled[id] == "" || !why.gradual()) {
			troubled[id] = why
		} else if surveyed && troubled[id] == "" && h.Surveys(p.self.Name) {
			troubled[id] = Far
		}
	}
	return troubled
}

// failure says why a peer should lose all its rooms at once, if it should.
func (p *Planner) failure(now time.Duration, owner string) Cause {
	r, isAlive := p.reportOf(now, owner)
	switch {
	case !isAlive && p.Peers.Verdict(now, owner) == detect.Dead:
		return Dead
	case !isAlive || p.Draining() && !p.lastResort(now, p.self.Name):
		return ""
	case r.Deaf && now-p.takeovers.unreached[owner] < unreachedFor:
		return Deaf
	case p.lacksStore(now, owner):
		return Storeless
	}
	return ""
}

// lacksStore reports whether a peer is without a store that answers this relay.
// After a cut between zones it gets that time afresh, since TCP resumes later than heartbeats do.
func (p *Planner) lacksStore(now time.Duration, peer string) bool {
	r, _ := p.Peers.ReportOf(now, peer)
	return min(r.Storeless, p.Peers.StoreSteadyFor(), p.sinceZoneSilent(now, peer)) > storelessAfter
}

// Decide returns the takeovers to make now, and how many complaints it ignored.
func (p *Planner) Decide(now time.Duration, wall time.Time, troubled map[string]Cause, presence map[string]room.Presence) (list []Takeover, ignored int) {
	round, rooms := p.newDrainRound(now), p.rooms.longestSettled(maps.Keys(troubled))
	slices.SortStableFunc(rooms, func(a, b *held) int { return p.urgency(b, troubled[b.ID]) - p.urgency(a, troubled[a.ID]) })
	blips := p.blips(now, rooms, presence)
	for _, h := range rooms {
		why, present := troubled[h.ID], presence[h.ID]
		if why == Dead && blips[h.Owner] && p.sitsOutBlip(now, h, present) {
			continue
		}
		place := slices.Index(h.Standbys(), p.self.Name)
		if now-p.outOfTouch < detect.DeadAfter && p.Peers.Verdict(now, h.Owner) == detect.Dead {
			present.Complaining = slices.Compact(slices.Sorted(slices.Values(slices.Concat(present.Complaining, present.Searching))))
		}
		if place < 0 || place > 0 && why != Far && (why.gradual() || why == Complaint && len(present.Complaining) == 0) {
			continue
		}
		if (why == Deaf || why == Complaint) && p.carriesLoad(h.Owner) && p.awaitsShedding(now, h.Owner) {
			ignored++
			continue
		}
		relieves := p.relievesOverload(now, why, h.Owner)
		if relieves && !p.mayRelieve(now, h, why) {
			continue
		}
		if place > 0 && why != Far && !p.passesOver(now, h, present) {
			continue
		}
		if why.optional() && pinned(h.Complained, wall) || why.gradual() && !round.takes(h, why, present) {
			continue
		}
		t := Takeover{Cause: why, Room: h.ID, handover: room.Handover{From: h.Tenure(), To: p.self.Name, Place: place, Complained: h.Complained}}
		if why == Complaint {
			if t.handover.Complained = heed(h.Complained, present.Complaining, wall); t.handover.Complained == nil || present.Epoch != h.Epoch {
				ignored++
				continue
			}
			if owner, isAlive := p.Peers.ReportOf(now, h.Owner); isAlive && owner.People == 0 {
				p.takeovers.unreached[h.Owner] = now // it has nobody whose silence could show it
			}
		}
		if relieves {
			p.noteRelief(now, p.Peers.LastReport(h.Owner))
		}
		h.taking = why
		list = append(list, t)
	}
	return list, ignored
}

// passesOver reports whether a second standby that has cause to take a room should leave it to the first no longer.
// It does not ask why that one has not acted. If both write, the store lets only one of them have the room.
func (p *Planner) passesOver(now time.Duration, h *held, present room.Presence) bool {
	if len(present.Complaining) > 0 {
		p.confirmDeafness(now, h.Owner)
	}
	if now-h.causeAt > causeLasts || p.Storeless(now) > missedProbe {
		h.causeSince = now
	}
	h.causeAt = now
	wait := firstActsWithin
	if p.Peers.StoreSteadyFor() < firstActsWithin {
		wait *= 2 // the first may be waiting for an election, or for slow disks
	}
	return now-h.causeSince >= wait || p.Peers.Verdict(now, h.Standby) == detect.Dead
}

// BeginWrites returns the rooms to pass to Take, and then to EndWrite. It leaves out those that are being written.
//
// A room is as this relay holds it, which saves the write a read. But if the store has not answered lately, or the owner's
// silence may be a cut that has taken the store away too, it has only its ID. The read then waits out the cut, and Take looks again.
func (p *Planner) BeginWrites(now time.Duration, list []Takeover) (known []room.Room) {
	for _, t := range list {
		if _, underWay := p.takeovers.writing[t.Room]; underWay {
			continue
		}
		r, held := p.Room(t.Room)
		if !held || p.Storeless(now) > answeredLately || t.Cause == Dead && p.Storeless(now) >= p.Peers.Silence(now, r.Owner)-detect.PingEvery {
			r = room.Room{ID: t.Room}
		}
		p.takeovers.writing[t.Room], known = t, append(known, r)
	}
	return known
}

// EndWrite notes that a room's write has succeeded or failed.
func (p *Planner) EndWrite(id string) { delete(p.takeovers.writing, id) }

// Take edits a stored room for a takeover, which takes effect only once that is written. The
// cause is checked again, because the store may have kept the write waiting through a whole cut.
func (p *Planner) Take(now time.Duration, r *room.Room) {
	t, underWay := p.takeovers.writing[r.ID]
	if !underWay || slices.Index(r.Standbys(), p.self.Name) != t.handover.Place {
		return
	}
	if t.Cause == Complaint || t.Cause.optional() || p.StillFails(now, r.Owner) {
		t.handover.Apply(r)
	}
}

// StillFails reports whether there is any cause to take a peer's rooms. An overloaded one seems dead and alive by turns.
func (p *Planner) StillFails(now time.Duration, owner string) bool {
	present := cmp.Or(p.failure(now, owner), p.reasonToDrain(now, owner))
	return present != "" && !present.optional()
}

func pinned(complained map[string]time.Time, wall time.Time) bool {
	for _, at := range complained {
		if wall.Sub(at).Abs() < complaintPins {
			return true
		}
	}
	return false
}

// heed returns the members' last complaints with these among them, or nil if these are not
// enough to move a room. Two members who agree are always believed.
func heed(complained map[string]time.Time, complaining []string, wall time.Time) map[string]time.Time {
	recent := map[string]time.Time{}
	maps.Copy(recent, complained)
	maps.DeleteFunc(recent, func(_ string, at time.Time) bool { return wall.Sub(at).Abs() >= complaintEvery })
	if len(complaining) == 0 || len(complaining) == 1 && !recent[complaining[0]].IsZero() {
		return nil
	}
	for _, member := range complaining {
		recent[member] = wall.UTC()
	}
	return recent
}
