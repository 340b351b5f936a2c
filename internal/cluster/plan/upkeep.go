package plan

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/room"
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

	// A relay that has been cut off for abandonAfter stops carrying each room that has lost a client, since that room
	// may have moved. So its successor waits only lapseAfter for it, which leaves room for slow clocks and the last packets.
	// A room that is still whole goes on: the other nodes may be the ones that are down.
	abandonAfter, lapseAfter = 18 * time.Second, 21 * time.Second
	// shortestLease spans several rounds, and ends well before lapseAfter.
	shortestLease = 2 * time.Second
	// unheardBefore its last word from the store, a report of lost touch may have been the last that its standby got.
	unheardBefore = 2 * time.Second
)

// Chores is one round of upkeep.
type Chores struct {
	// Write lists the rooms to pass to Tend, Delete those whose records can go, and Abandon those to stop carrying.
	Write, Delete, Abandon []string
	// Lease is how long the other rooms may be carried without a further round, counted from before their presence was read.
	Lease time.Duration

	standbys map[string][]string
	release  map[string]bool
	epochs   map[string]uint64 // in force here
}

// Tended lists the rooms whose presence Upkeep needs.
func (p *Planner) Tended() []string {
	return p.Rooms(func(r *room.Room) bool { return r.Owner == p.self.Name && !silent(*r) })
}

// Upkeep brings the records of this relay's rooms into line with what it sees.
func (p *Planner) Upkeep(now time.Duration, wall time.Time, presence map[string]room.Presence, storeBusy bool) Chores {
	p.rooms.age(now)
	p.placer.expire(now)
	maps.DeleteFunc(p.placer.refused, func(_ string, at time.Duration) bool { return now-at >= refusedFor })

	chores := Chores{release: map[string]bool{}, epochs: make(map[string]uint64, p.rooms.owned)}
	chores.Lease = max(0, abandonAfter-p.Storeless(now)) + shortestLease
	var owned, tended []*held
	// After a pause, the store's answer may come before this round, and before the news of a takeover.
	lostAt := cmp.Or(p.storeLostAt, p.storeSeen)
	cutOff := p.cutOff(now, lostAt)
	p.storeLostAt = 0
	for _, h := range p.rooms.where(func(h *held) bool { return h.Owner == p.self.Name || len(h.Former)+len(h.record.Claims) > 0 }) {
		if present, seen := presence[h.ID]; h.Owner != p.self.Name {
			tended = append(tended, h)
		} else if seen || silent(h.Room) { // or else it came after Tended
			if cutOff && lostClient(h, present, lostAt) {
				chores.Abandon = append(chores.Abandon, h.ID)
			}
			if !p.mayHaveMoved(now, h, present) {
				owned, tended = append(owned, h), append(tended, h)
			}
		}
	}
	chores.standbys = p.newStandbys(now, owned, presence)
	p.chooseCrowded(now, owned, presence)
	for _, h := range owned {
		idle := unusedFor(h.Room, wall)
		if len(h.Clients) == 0 && (idle > releaseLatest || idle > releaseAfter && !storeBusy && len(chores.release) < releasesPerRound) {
			chores.release[h.ID] = true
		}
	}
	for _, h := range tended {
		chores.epochs[h.ID] = h.Epoch
		h.noteDeserted(now)
		switch {
		case h.Closed && silent(h.Room):
			chores.Delete = append(chores.Delete, h.ID)
		case len(h.record.Claims) > 0 || p.wouldTend(now, wall, h.Room, chores, presence[h.ID]):
			chores.Write = append(chores.Write, h.ID)
		}
	}
	return chores
}

// cutOff reports whether this relay alone has long been without the store. One that returns does not reach all nodes at once.
func (p *Planner) cutOff(now, storeLostAt time.Duration) bool {
	if p.Storeless(now) > storelessAfter && p.storeDownForAll(now) {
		p.storeDownAt = now
	}
	return now-storeLostAt > abandonAfter && now-p.storeDownAt > storelessAfter
}

// storeDownForAll reports whether at least half of this relay's heirs answer, and lack the store too.
// Fewer may be no more than its company behind a partition.
func (p *Planner) storeDownForAll(now time.Duration) bool {
	heirs := p.ring.standbys(p.self.Name, func(string) bool { return true })
	alike := keep(heirs, func(name string) bool { r, _ := p.Peers.ReportOf(now, name); return r.Storeless > storelessAfter })
	return 2*len(alike) >= len(heirs)
}

// lostClient reports whether a room still has sessions here, and its successor may know that it is not whole.
func lostClient(h *held, present room.Presence, storeLostAt time.Duration) bool {
	return len(present.Clients) > 0 && (len(present.Ready) < len(h.Clients) || h.reportedAt > storeLostAt-unheardBefore)
}

// mayHaveMoved reports whether both standbys are out of touch, and two clients too. Those four may be
// carrying on behind a partition, by a claim. Changes wait for one of the standbys while the record stays as it is.
func (p *Planner) mayHaveMoved(now time.Duration, h *held, present room.Presence) bool {
	missing := len(h.Clients) - len(present.Ready)
	if now-h.unheardAt < unheardBefore {
		missing += h.unheard
	}
	return missing >= 2 && h.SecondStandby != "" && !slices.ContainsFunc(h.Standbys(), func(name string) bool {
		r, isAlive := p.Peers.ReportOf(now, name)
		return isAlive && r.Storeless < storelessAfter // so it can store any claim
	})
}

// wouldTend is Tend on a copy. Nearly all rooms need nothing, so it does not copy their members.
func (p *Planner) wouldTend(now time.Duration, wall time.Time, r room.Room, chores Chores, present room.Presence) bool {
	r.Members, r.Complained = nil, nil
	r = r.Clone()
	return p.Tend(now, wall, &r, chores, present)
}

// Tend edits a stored room after Overlay, and reports whether it did. The presence must be newer than the record.
func (p *Planner) Tend(now time.Duration, wall time.Time, r *room.Room, chores Chores, present room.Presence) bool {
	epoch := chores.epochs[r.ID]
	changed := DropFormer(r, p.self.Name, epoch)
	h := p.rooms.held[r.ID]
	if r.Owner != p.self.Name || r.Epoch != epoch || h == nil {
		return changed
	}
	changed = dropDeparted(r, present, wall) || changed
	for _, former := range slices.Clone(r.Former) {
		if since, ok := h.desertedSince[former.Epoch]; ok && now-since > lapseAfter {
			changed = DropFormer(r, former.Relay, former.Epoch+1) || changed
		}
	}
	if chores.release[r.ID] && len(r.Clients) == 0 && unusedFor(*r, wall) > releaseAfter {
		r.Release()
		return true
	}
	if standbys, ok := chores.standbys[r.ID]; ok {
		r.SetStandbys(standbys)
		return true
	}
	return changed
}

func (h *held) noteDeserted(now time.Duration) {
	before := h.desertedSince
	h.desertedSince = nil
	for _, former := range h.Former {
		if !former.Deserted {
			continue
		}
		if h.desertedSince == nil {
			h.desertedSince = map[uint64]time.Duration{}
		}
		if h.desertedSince[former.Epoch] = before[former.Epoch]; before[former.Epoch] == 0 {
			h.desertedSince[former.Epoch] = now
		}
	}
}

// dropDeparted takes out of a room the clients that the owner no longer has, and
// those that have left a former owner. It reports whether it changed anything.
func dropDeparted(r *room.Room, p room.Presence, wall time.Time) (changed bool) {
	before := len(r.Clients)
	r.Clients = slices.DeleteFunc(r.Clients, func(client string) bool { return !slices.Contains(p.Clients, client) })
	if len(r.Clients) < before {
		r.Used, changed = wall.UTC(), true
	}
	for i := range r.Former {
		former := &r.Former[i]
		before := len(former.Clients)
		former.Clients = slices.DeleteFunc(former.Clients, func(client string) bool { return p.LeftBelow[client] > former.Epoch })
		left := len(former.Clients) < before
		deserted := former.Deserted || left || before == 1 || p.Deserted == former.Epoch // one client alone has no media
		changed, former.Deserted = changed || left || deserted != former.Deserted, deserted
	}
	r.Former = slices.DeleteFunc(r.Former, func(f room.Former) bool { return len(f.Clients) == 0 })
	return changed
}

// DropFormer takes a relay off the list of former owners, for the epochs below one.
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

// Expired reports whether a room's record can go.
func Expired(r room.Room, wall time.Time, expiry time.Duration) bool {
	return silent(r) && (r.Closed || unusedFor(r, wall) > expiry && wall.After(r.Booked))
}
