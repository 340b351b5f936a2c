package cluster

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/cluster/plan"
	"github.com/brightbay/brightrelay/internal/recovery"
)

func (c *Cluster) forgetter() recovery.Forgetter {
	return recovery.Forgetter{Store: c.config.Store, Clock: c.config.Clock, Hears: c.hears, Write: c.write}
}

// Forget implements api.Cluster.
func (c *Cluster) Forget(ctx context.Context, relay string, started *time.Time) error {
	if !c.hasJoined() {
		return errStarting
	}
	return c.forgetter().Forget(ctx, relay, started)
}

// ForgetSelf takes this process out of its rooms and off the registry. It must send no more media, and not register again.
func (c *Cluster) ForgetSelf(ctx context.Context) error {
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
