package cluster

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// upkeep does one round of the planner's chores.
func (c *Cluster) upkeep(ctx context.Context) {
	presence := c.presenceOf(ask(c, func(p *plan.Planner, _ time.Duration) []string { return p.Tended() }))
	storeBusy := c.config.Store.Busy()
	chores := ask(c, func(p *plan.Planner, now time.Duration) plan.Chores {
		return p.Upkeep(now, c.config.Clock.Now(), presence, storeBusy && c.line.Len() > 0) // a store that is only far is never done being slow
	})
	// Without the store, a write would only hold up the next round.
	if ask(c, (*plan.Planner).Storeless) > writeWithin {
		return
	}
	c.writeInTurn(ctx, append(chores.Write, c.toObserve(presence, chores.Write)...), func(r *room.Room) {
		now := c.config.Clock.Now()
		present := c.presence(r.ID)
		tended := ask(c, func(p *plan.Planner, _ time.Duration) bool { return p.Tend(now, r, chores, present) })
		if c.observes(r, present) && (tended || r.NeedsObserving(present, now)) {
			r.Observe(c.bills.Complete(*r, present), now)
		}
	})
	c.deleteExpired(ctx, chores.Delete)
}
