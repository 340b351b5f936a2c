package cluster

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Drain implements api.Cluster.
func (c *Cluster) Drain(ctx context.Context, relay string, drain bool, admit func(*room.Calls) error) error {
	_, err := c.config.Store.UpdateRelay(ctx, relay, func(entry *store.Relay) error {
		if entry.Started.IsZero() {
			return api.ErrNoRelay
		}
		entry.Draining = drain
		return admit(&entry.Calls)
	})
	return err
}

// Leave drains this relay, and returns once no room names it, no other relay is
// left to take them, or ctx ends. Without the store, it waits only for its sessions.
func (c *Cluster) Leave(ctx context.Context) {
	c.with((*plan.Planner).Stop)
	until(ctx, func() bool {
		sessions, _ := c.config.Hub.Sessions()
		return ask(c, func(p *plan.Planner, now time.Duration) bool { return p.Drained(now, sessions) })
	})
}
