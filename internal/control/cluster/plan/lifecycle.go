package plan

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store"
)

const (
	// YieldWithin covers a standby's verdict and an election in the store.
	YieldWithin = 2 * time.Second
	// leaveStorelessAfter is an election. No record will stop naming a relay that waits longer.
	leaveStorelessAfter = time.Second
)

// Yields reports whether a relay that has just started should stay as good as dead, for YieldWithin at most,
// so that standbys take the lessons of its earlier process. If it were back before they
// noticed, it would keep those rooms, and everyone would reconnect cold beside a warm session.
func (p *Planner) Yields(now time.Duration) bool {
	for _, h := range p.rooms.held {
		if h.Owner == p.self.Name && len(h.Clients) > 0 && h.Standby != "" && p.Peers.Silence(now, h.Standby) < detect.DeadAfter {
			return true
		}
	}
	return false
}

// Stop drains this relay for good.
func (p *Planner) Stop(now time.Duration) { p.stopping, p.heirSeen = true, now }

// Draining reports whether this relay is giving up its rooms.
func (p *Planner) Draining() bool { return p.stopping || p.self.Draining || p.Unfit() != "" }

// Drained reports whether a relay may exit after Stop: no room names it, or no other relay is
// left to take them. Without the store, it waits only for its sessions.
func (p *Planner) Drained(now time.Duration, sessions int) bool {
	lastResort := func(name string) bool { return p.lastResort(now, name) }
	if !p.anyPeer(now, func(r detect.Report) bool { return !r.Draining }) && !slices.ContainsFunc(p.Peers.Watched(), lastResort) {
		return sessions == 0 || now-p.heirSeen > detect.DeadAfter
	}
	p.heirSeen = now
	return sessions == 0 && (p.Storeless(now) > leaveStorelessAfter || len(p.rooms.held) == 0)
}

// OthersStay reports whether a peer runs that is not stopping too.
func (p *Planner) OthersStay(now time.Duration) bool {
	return p.anyPeer(now, func(r detect.Report) bool { return !r.Stopping })
}

// TurnToStop says whether a member of the store should claim a turn to stop, and whether it has one. Each stores its claim
// before it reads the others', so of two that stop at once at least one sees the other. The first by name keeps its claim.
func TurnToStop(self string, members []string, registry []store.Relay, out []string) (claims, mayStop bool) {
	var claimed bool
	ahead, away := 0, 0
	for _, name := range members {
		leaving := slices.ContainsFunc(registry, func(r store.Relay) bool { return r.Name == name && r.IsLeaving() })
		switch {
		case name == self:
			claimed = leaving
		case slices.Contains(out, name) || leaving && name < self:
			ahead, away = ahead+1, away+1
		case leaving:
			away++
		}
	}
	spare := (len(members) - 1) / 2
	return ahead < spare, claimed && away < spare
}
