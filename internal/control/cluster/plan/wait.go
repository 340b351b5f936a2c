package plan

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// Placement says "here" or "not now". Only the line says `full`, once a lesson has waited for SpaceWithin. See journal/here-or-not-now.md.
const (
	// SpaceWithin outlasts a stall, a hitch of the network, and the time that a crowd's cost takes to show.
	SpaceWithin = 10 * time.Second
	// patientFor lets reports and measures settle, before a lesson is given a worse place.
	patientFor = 6 * ReportLag
	// refusedFor is how long a refusal also holds for the room's other members, who would be alone in it.
	refusedFor = 15 * time.Second
)

// ErrFull refuses a lesson that has not begun.
var ErrFull = errors.New("no relay has capacity for this lesson")

// AdmitOrRefuse is Admit for a lesson that has waited so long for space.
//
// ErrFull is an edit too, and holds only once it is stored. So the store decides between one node's refusal and another's admission.
func (p *Planner) AdmitOrRefuse(now time.Duration, wall time.Time, r *room.Room, clients []string, waited time.Duration) error {
	was := r.Owner
	err := p.Admit(now, wall, r, clients, waited < patientFor)
	switch {
	case errors.Is(err, ErrNotNow) && p.overdue(now, waited):
		r.Refused, r.WaitedMS = wall.UTC(), 0
		return ErrFull
	case r.Owner == p.self.Name:
		r.WaitedMS = 0
	case r.Owner != was:
		r.WaitedMS = waited.Milliseconds()
	}
	return err
}

// WaitedElsewhere is the wait of a lesson that a peer has just sent here, so that passing it on gives it no new bound.
func (p *Planner) WaitedElsewhere(now time.Duration, r room.Room) time.Duration {
	if !p.cameWithin(now, r, awaitedFor) {
		return 0
	}
	return time.Duration(r.WaitedMS) * time.Millisecond
}

// cameWithin reports whether a room was placed here that lately, and has had no client since. The watch may not show it yet.
func (p *Planner) cameWithin(now time.Duration, r room.Room, span time.Duration) bool {
	h := p.rooms.held[r.ID]
	return r.Owner == p.self.Name && (h == nil || h.Tenure() != r.Tenure() || !h.entered && now-h.since < span)
}

// overdue counts only the time with a store. Without one, no relay takes a lesson.
func (p *Planner) overdue(now, waited time.Duration) bool {
	return min(waited, now-p.storeMissed) >= SpaceWithin
}

// Review is one pass over the lessons that wait, the oldest first.
type Review struct {
	// unplaced is the least cost that has found no space, by region and owner. A longer line then costs no more.
	unplaced map[[2]string]int
}

// Answers reports, without the store, whether AdmitOrRefuse has an answer for a lesson that waits. If that is a relay, the space is held for it.
func (p *Planner) Answers(now time.Duration, pass *Review, r room.Room, waited time.Duration) bool {
	if h := p.rooms.held[r.ID]; h != nil && h.Revision > r.Revision && h.Owner != r.Owner {
		return true // a roommate has had it placed through another node
	}
	like := [2]string{r.Region, r.Owner}
	if least, tried := pass.unplaced[like]; !tried || cost(r) < least {
		if _, err := p.place(now, r, false, waited < patientFor); !errors.Is(err, ErrNotNow) {
			return true
		}
		if pass.unplaced == nil {
			pass.unplaced = map[[2]string]int{}
			p.watchEmptiest(now)
		}
		pass.unplaced[like] = cost(r)
	}
	return p.overdue(now, waited)
}

// watchEmptiest brings into view the relays that are likeliest to have space, or have never been heard.
func (p *Planner) watchEmptiest(now time.Duration) {
	var names []string
	for _, r := range p.ring.relays {
		if r.Name != p.self.Name && !r.Draining && !p.census.peers[r.Name].draining && p.silentSince[r.Name] == 0 && !p.hostsStore(r.Name) {
			names = append(names, r.Name)
		}
	}
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(p.census.peers[a].fill, p.census.peers[b].fill) })
	for _, name := range names[:min(len(names), samplesPerRound)] {
		p.Peers.Watch(now, name)
	}
}

// WasRefused reports whether a refusal holds for a dial that has waited so long. A long line must not leave its member alone in the room.
func WasRefused(r room.Room, wall time.Time, waited time.Duration) bool {
	ago := wall.Sub(r.Refused)
	return ago > -refusedFor && ago < refusedFor+waited
}
