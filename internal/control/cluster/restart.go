package cluster

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
)

const (
	// lastNodeAfter is how long a node must reach the store, and no peer, to believe that it is the only one left.
	lastNodeAfter = 10 * time.Second
	// warnOfClockEvery keeps a long wait from filling the log.
	warnOfClockEvery = 10 * time.Second
)

// settleClock waits until the peers could outvote this node's clock, which a restart
// may have reset. It returns false if ctx ends first.
func (c *Cluster) settleClock(ctx context.Context) bool {
	var agreed time.Time
	until(ctx, func() bool {
		var err error
		agreed, err = c.config.Store.AgreedTime(ctx)
		return err == nil || c.config.Clock.Corroborated()
	})
	clock, began := c.config.Clock, c.now()
	lastStoreless, warnAt := began, began+plan.YieldWithin
	settled := until(ctx, func() bool {
		c.mu.Lock()
		now, nodes, storeless := c.now(), max(len(c.planner.Relays()), len(c.config.StoreMembers)), c.planner.Storeless(c.now())
		c.mu.Unlock()
		if storeless > plan.YieldWithin {
			lastStoreless = now
		}
		if now > warnAt {
			warnAt = now + warnOfClockEvery
			c.config.Log.Warn("waiting for another node to confirm the time; check this clock, the other nodes, their peer ports, and that all have the same cluster.key",
				"hears_a_peer", !clock.Alone(), "last_agreed_time", agreed)
		}
		switch {
		case clock.Corroborated():
			return true
		case clock.Behind(agreed):
			return false
		case nodes <= 1:
			return true
		case nodes == 2: // neither can outvote the other
			return !clock.Alone() || now-began > detect.DeadAfter
		default: // a store of several members answers only while a peer runs
			return len(c.config.StoreMembers) <= 1 && clock.Alone() && now-lastStoreless > lastNodeAfter
		}
	})
	if settled {
		clock.Settle()
	}
	return settled
}

func (c *Cluster) yieldLessons(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, plan.YieldWithin)
	defer cancel()
	until(ctx, func() bool { return !ask(c, (*plan.Planner).Yields) })
}
