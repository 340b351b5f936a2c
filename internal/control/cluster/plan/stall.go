package plan

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// stallLasts is how long a relay whose machine stalls expects its limit back. It leaves a join half of its 20 s to be told otherwise.
const stallLasts = 10 * time.Second

// recentLimits holds the limits of the last stallLasts that no later one has reached, the highest first.
type recentLimits []timedLimit

type timedLimit struct {
	at      time.Duration
	streams int
}

func (l *recentLimits) add(now time.Duration, streams int) {
	outdated := func(old timedLimit) bool { return old.streams <= streams || now-old.at >= stallLasts }
	*l = append(slices.DeleteFunc(*l, outdated), timedLimit{now, streams})
}

// cpuLimit is the limit for new lessons, whatever the network and the connections allow.
func (p *Planner) cpuLimit(now time.Duration) int {
	if p.shortage.present(now) {
		return 0
	}
	return p.limit(p.bounded(p.health.Capacity))
}

// limitBeforeStall is zero unless waits for a processor have just taken most of the cpuLimit.
func (p *Planner) limitBeforeStall(now time.Duration) int {
	s := &p.shortage
	stalls := s.starved(now) || s.lagging(now) || s.halting(now)
	if !stalls || len(p.limits) == 0 || 2*p.cpuLimit(now) >= p.limits[0].streams {
		return 0
	}
	return p.limits[0].streams
}

// onlyStalled reports whether a relay had space for a lesson until it stalled, and no peer is simply full. If one is, the stall may well be the load.
func (p *Planner) onlyStalled(now time.Duration, lesson room.Room, candidates []candidate) bool {
	hadSpace := func(r detect.Report) bool {
		r.Limit = max(r.Limit, r.UsualLimit)
		return r.Reserved+cost(lesson) <= limitWithSeats(r, lesson)
	}
	stalled := func(c candidate) bool { r, _ := p.reportOf(now, c.name); return r.UsualLimit > 0 && hadSpace(r) }
	full := func(name string) bool {
		r := p.Peers.LastReport(name)
		return p.Peers.HeardSince(now-stallLasts, name) && !r.Draining && !hadSpace(r)
	}
	return slices.ContainsFunc(candidates, stalled) && !slices.ContainsFunc(p.Peers.Watched(), full)
}
