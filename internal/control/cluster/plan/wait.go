package plan

import (
	"errors"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// Placement says "here" or "not now". Only the line says `full`, once a lesson has waited for SpaceWithin. See journal/here-or-not-now.md.
const (
	// SpaceWithin outlasts a stall, a hitch of the network, and the time that a crowd's cost takes to show.
	// It leaves 3 s of a dial's 12 for its way here and to one more relay, which takes about hopTakes behind full networks.
	SpaceWithin, hopTakes = 9 * time.Second, time.Second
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
		r.WaitedMS = (waited + min(waited, hopTakes)).Milliseconds()
	}
	return err
}

// overdue counts only the time with a store. Without one, no relay takes a lesson.
func (p *Planner) overdue(now, waited time.Duration) bool {
	return min(waited, now-p.storeMissed) >= SpaceWithin
}

// Answers reports, without the store, whether AdmitOrRefuse has an answer for a lesson that waits. If that is a relay, the space is held for it.
func (p *Planner) Answers(now time.Duration, r room.Room, waited time.Duration) bool {
	if _, err := p.place(now, r, false, waited < patientFor); !errors.Is(err, ErrNotNow) {
		return true
	}
	p.watchEmptiest(now)
	return p.overdue(now, waited)
}

// watchEmptiest brings into view the relay that is likeliest to have space, or has never been heard.
func (p *Planner) watchEmptiest(now time.Duration) {
	var best string
	for _, r := range p.ring.relays {
		usable := r.Name != p.self.Name && !r.Draining && !p.census.peers[r.Name].draining && p.silentSince[r.Name] == 0 && !p.hostsStore(r.Name)
		if usable && (best == "" || p.census.peers[r.Name].fill < p.census.peers[best].fill) {
			best = r.Name
		}
	}
	if best != "" {
		p.Peers.Watch(now, best)
	}
}

// WasRefused reports whether a refusal holds for a dial that has waited so long. A long line must not leave its member alone in the room.
func WasRefused(r room.Room, wall time.Time, waited time.Duration) bool {
	ago := wall.Sub(r.Refused)
	return ago > -refusedFor && ago < refusedFor+waited
}
