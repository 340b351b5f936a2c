package media

import "time"

// MayRest reports whether the next tick may pass the room by, arrivals and all. That delays its frames by about 4 ms,
// so every link must have time to spare, and no uplink may be under repair: journal/dense-core.md.
func (r *Room) MayRest() bool {
	if r.budget.MaxAge < DefaultBudget.MaxAge {
		return false
	}
	for _, p := range r.peers {
		if !p.hasTimeToSpare(r.tickedAt) {
			return false
		}
	}
	return true
}

func (p *Peer) hasTimeToSpare(now time.Duration) bool {
	d := &p.down
	if !d.orders.gathers || d.orders.probing || d.path.Ordered || d.path.Up.Share() >= gatherLoss || p.newcomer(now) {
		return false
	}
	for _, s := range p.up.streams {
		if s.gaps.Missing() > 0 {
			return false
		}
	}
	return true
}
