package cluster

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/recovery"
	"github.com/brightbay/brightrelay/internal/store"
)

func (c *Cluster) forgetter() recovery.Forgetter {
	return recovery.Forgetter{Store: c.config.Store, Clock: c.config.Clock, Hears: c.hears, Write: c.write}
}

// Forget implements api.Cluster.
func (c *Cluster) Forget(ctx context.Context, relay string, started *time.Time) error {
	if !c.hasJoined() {
		return errStarting
	}
	err := c.forgetter().Forget(ctx, relay, started)
	if errors.Is(err, api.ErrNoRelay) && ask(c, func(p *plan.Planner, _ time.Duration) bool { return p.Expects(relay) }) {
		return nil // it has taken itself off the list, and whoever stopped it cannot know that
	}
	return err
}

// Deregister takes this process out of its rooms and off the registry. It must send no more media, and Run must have ended.
// A member of the store stays listed: the store still counts on it, and tokens name it.
func (c *Cluster) Deregister(ctx context.Context) error {
	if slices.Contains(c.config.StoreMembers, c.name) {
		return nil
	}
	if ask(c, (*plan.Planner).Storeless) > writeWithin || !c.hasJoined() {
		return store.ErrUnavailable
	}
	ctx, cancel := context.WithTimeout(ctx, writeWithin)
	defer cancel()
	return c.forgetter().ForgetOwn(ctx, c.config.Self)
}

// Process names this run of the node, as its entry in the registry does.
func (c *Cluster) Process() string { return api.ProcessName(c.config.Self.Started) }

// hears does not count a heartbeat from before the call, which may be the last of a relay that has just stopped.
func (c *Cluster) hears(ctx context.Context, relay string) bool {
	began := c.now()
	return relay == c.name || until(ctx, func() bool {
		c.probe(relay)
		return ask(c, func(p *plan.Planner, _ time.Duration) bool { return p.Peers.HeardSince(began, relay) })
	})
}
