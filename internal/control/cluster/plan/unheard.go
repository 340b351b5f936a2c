package plan

import (
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// KeepsUp reports whether this relay's short silences are its clients' paths'. A shortage of CPU makes them too, and is met in place.
func (p *Planner) KeepsUp(now time.Duration) bool {
	r := p.Report(now)
	return !r.Saturated && !r.Starved
}

// Unheard takes the members with whom this relay has lost touch, by room. It returns what to tell each standby.
func (p *Planner) Unheard(now time.Duration, unheard map[string][]string) room.ByRelay[[]string] {
	byStandby, silent := room.ByRelay[[]string]{}, 0
	for id, members := range unheard {
		silent += len(members)
		h := p.rooms.held[id]
		if h == nil {
			continue
		}
		h.unheardAt = now
		byStandby.Add(id, members, h.Standbys()...) // both, since they may change places before the first has its proof
	}
	p.deaf = len(unheard) > 1 && 4*silent >= 3*p.health.People // one room's outage is no sign
	return byStandby
}

// Faint notes that a member of a room answers few of this relay's probes. It returns the standby to tell, if any.
func (p *Planner) Faint(now time.Duration, id string) (standby string) {
	h := p.rooms.held[id]
	if h == nil || p.Peers.Verdict(now, h.Standby) != detect.Alive {
		return ""
	}
	h.unheardAt = now
	return h.Standby
}
