package plan

import (
	"math"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// UpkeepEvery is how often Upkeep should be called.
	UpkeepEvery = 250 * time.Millisecond
	// releaseAfter is how long an empty room keeps its relays. It is placed again when someone joins.
	releaseAfter = time.Minute
	// Releasing yields to a busy store, for this long at most. One hour's lessons end just before the next hour's begin.
	releaseLatest = 10 * releaseAfter
	// releasesPerRound fill a transaction, and keep a backlog from making the store busy again at once.
	releasesPerRound = 25
)

// Chores is one round of upkeep.
type Chores struct {
	// Write lists the rooms to pass to Tend, and Delete those whose records can go.
	Write, Delete []string

	standbys map[string][]string
	release  map[string]bool
	mend     map[string]bool
	tenures  map[string]room.Tenure // in force here
}

// Tended lists the rooms whose presence Upkeep needs.
func (p *Planner) Tended() []string {
	return p.Rooms(func(r *room.Room) bool { return r.Owner == p.self.Name && !silent(*r) })
}

// Upkeep brings the records of this relay's rooms into line with what it sees.
func (p *Planner) Upkeep(now time.Duration, wall time.Time, presence map[string]room.Presence, storeBusy bool) Chores {
	p.rooms.age(now)
	p.placer.expire(now)

	chores := Chores{release: map[string]bool{}, mend: map[string]bool{}, tenures: make(map[string]room.Tenure, p.rooms.owned)}
	var owned, tended []*held
	for _, h := range p.rooms.where(func(h *held) bool { return h.Owner == p.self.Name || len(h.Former) > 0 }) {
		if _, seen := presence[h.ID]; h.Owner != p.self.Name {
			tended = append(tended, h)
		} else if seen || silent(h.Room) { // or else it came after Tended
			owned, tended = append(owned, h), append(tended, h)
		}
	}
	chores.standbys = p.newStandbys(now, owned, presence, storeBusy)
	p.chooseCrowded(now, owned, presence)
	p.noteExposure(now, owned, presence)
	for _, h := range owned {
		idle := max(unusedFor(h.Room, wall), min(now-h.since, emptyFor(h.Room, wall)))
		if len(h.Clients) == 0 && (idle > releaseLatest || idle > releaseAfter && !storeBusy && len(chores.release) < releasesPerRound) {
			chores.release[h.ID] = true
		}
	}
	for _, h := range tended {
		chores.tenures[h.ID] = h.Tenure()
		changes := p.wouldTend(wall, h.Room, chores, presence[h.ID])
		if bare := h.Room; h.Predecessor != "" && h.Owner == p.self.Name {
			if bare.Former = nil; !changes || !p.wouldTend(wall, bare, chores, presence[h.ID]) {
				if changes = p.mends(now, h, chores, changes, storeBusy); changes {
					chores.mend[h.ID] = true
				}
			}
		}
		switch {
		case h.Closed && silent(h.Room):
			chores.Delete = append(chores.Delete, h.ID)
		case changes:
			chores.Write = append(chores.Write, h.ID)
		}
	}
	return chores
}

// wouldTend is Tend on a copy. Nearly all rooms need nothing, so it does not copy their members or devices.
func (p *Planner) wouldTend(wall time.Time, r room.Room, chores Chores, present room.Presence) bool {
	r.Members, r.Complained = nil, nil
	if !r.DeviceReplaced(present.Devices) {
		r.Devices, present.Devices = nil, nil
	}
	r = r.Clone()
	return p.Tend(wall, &r, chores, present)
}

// Tend edits a stored room, and reports whether it did. The presence must be newer than the record.
func (p *Planner) Tend(wall time.Time, r *room.Room, chores Chores, present room.Presence) bool {
	inForce := chores.tenures[r.ID]
	changed := r.Identity == inForce.Identity && DropFormer(r, p.self.Name, inForce.Epoch)
	if changed && r.Owner == "" {
		r.Attend(wall) // its clients may have stayed with this relay until now
	}
	if r.Owner != p.self.Name || r.Tenure() != inForce || p.rooms.held[r.ID] == nil {
		return changed
	}
	if chores.mend[r.ID] {
		r.Predecessor, changed = "", true
	}
	r.AddClients(present.Unlisted)
	changed = r.SetDevices(present.Devices) || len(present.Unlisted) > 0 || changed
	changed = dropDeparted(r, present, wall) || changed
	if chores.release[r.ID] && len(r.Clients) == 0 && max(unusedFor(*r, wall), emptyFor(*r, wall)) > releaseAfter {
		r.Release()
		return true
	}
	if standbys, ok := chores.standbys[r.ID]; ok {
		r.SetStandbys(standbys)
		r.Survey = p.rooms.held[r.ID].surveys.next
		return true
	}
	return changed
}

// dropDeparted takes out of a room the clients that the owner no longer has, and
// those that have left a former owner. It reports whether it changed anything.
func dropDeparted(r *room.Room, p room.Presence, wall time.Time) (changed bool) {
	before := len(r.Clients)
	r.Clients = slices.DeleteFunc(r.Clients, func(client string) bool { return !slices.Contains(p.Clients, client) })
	if len(r.Clients) < before {
		r.Attend(wall)
		changed = true
	}
	return r.DropFormerClients(func(client string, epoch uint64) bool { return p.LeftBelow[client] > epoch }) || changed
}

// Forget takes out of a room a relay whose process has ended.
func Forget(r *room.Room, relay string, wall time.Time) {
	if !silent(*r) {
		r.Attend(wall) // or a long lesson's room would count as unused since its last join
	}
	if r.Owner == relay && r.Standby != "" {
		r.Promote(r.Standby, r.Epoch+1)
	} else if r.Owner == relay {
		r.Release()
	}
	r.SetStandbys(slices.DeleteFunc(r.Standbys(), func(name string) bool { return name == relay }))
	DropFormer(r, relay, math.MaxUint64)
	r.Predecessor = "" // or the record would still name it
}

// DropFormer takes a relay off the list of former owners, for the epochs below one that is in force there.
func DropFormer(r *room.Room, relay string, below uint64) (changed bool) {
	before := len(r.Former)
	r.Former = slices.DeleteFunc(r.Former, func(f room.Former) bool { return f.Relay == relay && f.Epoch < below })
	return len(r.Former) < before
}

// silent reports whether no relay can be carrying the room's media.
func silent(r room.Room) bool { return len(r.Clients) == 0 && len(r.Former) == 0 }

// unusedFor is the time since a room was made, changed, joined or left.
func unusedFor(r room.Room, wall time.Time) time.Duration {
	return min(wall.Sub(r.Created), wall.Sub(r.Used))
}

// emptyFor is the time since a client was in a room, whatever the application has changed since. It is zero if that is not known.
func emptyFor(r room.Room, wall time.Time) time.Duration {
	if r.Attended.IsZero() {
		return 0
	}
	return wall.Sub(r.Attended)
}

// Expired reports whether a room's record can go. With an expiry of zero, only a deleted room's does.
func (p *Planner) Expired(r room.Room, wall time.Time, expiry time.Duration) bool {
	over := wall.After(r.Booked) && wall.After(r.Closes) && wall.After(r.Opens.Add(expiry))
	return silent(r) && (r.Closed || expiry > 0 && unusedFor(r, wall) > expiry && over)
}
