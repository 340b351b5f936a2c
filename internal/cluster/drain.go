package cluster

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/cluster/plan"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
)

// Drain implements api.Cluster.
func (c *Cluster) Drain(ctx context.Context, relay string, drain bool) error {
	_, err := c.config.Store.UpdateRelay(ctx, relay, func(entry *store.Relay) error {
		if entry.Started.IsZero() {
			return api.ErrNoRelay
		}
		entry.Draining = drain
		return nil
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

// Forget implements api.Cluster. It takes the operator's word that a relay will never run again.
func (c *Cluster) Forget(ctx context.Context, relay string) error {
	entries, err := c.config.Store.Relays(ctx)
	if err != nil {
		return err
	}
	rooms, err := c.config.Store.Assigned(ctx, relay)
	if err != nil {
		return err
	}
	if len(rooms) == 0 && !slices.ContainsFunc(entries, func(entry store.Relay) bool { return entry.Name == relay }) {
		return api.ErrNoRelay
	}
	if !c.hasJoined() {
		return errStarting
	}
	if len(c.reports(ctx, relay)) > 0 {
		return api.ErrRelayAlive
	}
	var ids []string
	for _, r := range rooms {
		ids = append(ids, r.ID)
	}
	failed := c.write(ctx, ids, func(r *room.Room) {
		if r.Owner == relay && r.Standby != "" {
			r.Promote(r.Standby, r.Epoch+1)
		} else if r.Owner == relay {
			r.Release()
		}
		r.SetStandbys(slices.DeleteFunc(r.Standbys(), func(name string) bool { return name == relay }))
		plan.DropFormer(r, relay, math.MaxUint64)
	})
	if failed > 0 {
		return store.ErrUnavailable
	}
	return c.config.Store.DeleteRelay(ctx, relay)
}
