package plan

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// WatchWithin is how long an heir waits for its watch to bring a succession, before it reads the rooms.
	WatchWithin = 100 * time.Millisecond
	// mendAfter is when a succession is written into a record that needs nothing else. By then its former owner can go in the same write.
	mendAfter = 5 * time.Second
)

// Succession takes all of a failed owner's rooms for which this relay is the first standby, in one write.
type Succession struct {
	room.Succession
	// Others are the further relays that those rooms name.
	Others []string
	// Wary says that the store must first answer a call, and that StillFails must be asked then: see BeginWrites.
	// An answer that has come within Lately will do, since a store that is only slow always seems to be away.
	Wary   bool
	Lately time.Duration

	rooms []string
}

// Successions takes out of a list from BeginWrites the rooms of each owner that is to lose them all. Pass each to EndSuccession.
func (p *Planner) Successions(now time.Duration, known []room.Room) (whole []Succession, rest []room.Room) {
	if len(known) == 0 {
		return nil, nil
	}
	isWhole := map[room.Succession]bool{}
	for id, h := range p.rooms.held {
		if of := h.Succession(); of.Heir == p.self.Name {
			before, seen := isWhole[of]
			why := p.takeovers.writing[id].Cause
			isWhole[of] = (before || !seen) && (why == Dead || why == Deaf || why == Storeless)
		}
	}
	for _, r := range known {
		held, _ := p.Room(r.ID)
		of := held.Succession()
		if !isWhole[of] {
			rest = append(rest, r)
			continue
		}
		i := slices.IndexFunc(whole, func(s Succession) bool { return s.Succession == of })
		if i < 0 {
			i, whole = len(whole), append(whole, Succession{Succession: of, Lately: min(answeredLately, p.Peers.Silence(now, of.Owner)-detect.PingEvery)})
		}
		s := &whole[i]
		s.rooms, s.Wary = append(s.rooms, r.ID), s.Wary || r.Revision == 0
		for _, name := range held.Relays() {
			if name != of.Owner && name != of.Heir && !slices.Contains(s.Others, name) {
				s.Others = append(s.Others, name)
			}
		}
	}
	return whole, rest
}

// HasWatched reports whether the watch has been applied up to a revision.
func (p *Planner) HasWatched(revision int64) bool { return p.rooms.watched >= revision }

// EndSuccession returns the rooms that a stored succession has not brought. They go on as if from BeginWrites, and are read first.
func (p *Planner) EndSuccession(s Succession, stored bool) (left []room.Room) {
	for _, id := range s.rooms {
		if r, _ := p.Room(id); stored && r.Tenure() == p.takeovers.writing[id].handover.From {
			left = append(left, room.Room{ID: id})
		} else {
			p.EndWrite(id)
		}
	}
	return left
}

// mends reports whether a round of upkeep has a place for a room that came by a succession, and that only its former owners' going would change.
// A change that waits for those mends the record itself, so this can keep the pace of repairs.
func (p *Planner) mends(now time.Duration, h *held, chores Chores, formersGo, storeBusy bool) bool {
	if !formersGo && now-h.since < mendAfter {
		return false
	}
	return len(chores.standbys)+len(chores.mend) < p.lineup.pace(h, p.lineup.of(h), false, storeBusy)
}
