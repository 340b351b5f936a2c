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
	if !p.down.hasTimeToSpare(now) || !p.up.hasTimeToSpare() {
		return false
	}
	for _, s := range p.up.streams {
		if s.gaps.Missing() > 0 {
			return false
		}
	}
	return true
}

// SetFilling says whether the core is busy enough for viewers on good links to take only every other tick.
func (c *Core) SetFilling(filling bool) { c.filling = filling }

// rest lets new packets sit out the next tick, also in a room that cannot.
func (d *downlink) rest(now time.Duration) {
	d.restsUntil, d.rested = 0, false
	if d.core.filling && d.peer.room.budget.MaxAge >= DefaultBudget.MaxAge && d.hasTimeToSpare(now) {
		d.restsUntil = now + 3*TickInterval/2
	}
}

func (d *downlink) hasTimeToSpare(now time.Duration) bool {
	return d.orders.gathers && !d.orders.probing && !d.path.Ordered && !d.peer.newcomer(now)
}

func (u *uplink) hasTimeToSpare() bool { return u.link.Up.Share() < gatherLoss }

// burst is how much of its pace the downlink may send in this tick.
func (d *downlink) burst(now time.Duration) time.Duration {
	if d.rested && now >= d.restsUntil {
		return max(d.peer.room.burst, 2*TickInterval)
	}
	return d.peer.room.burst
}
