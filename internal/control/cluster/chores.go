package cluster

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/store"
)

// A chore of the whole cluster goes to the first relay on the ring that can do it. Two nodes that both think so only repeat each other's work.

func canSweep(r detect.Report) bool { return r.Storeless <= writeWithin }

func canDeliver(r detect.Report) bool { return canSweep(r) && r.Delivers }

// Sweeps reports whether this node does the chores that need the store.
func (c *Cluster) Sweeps(ctx context.Context) bool { return c.leads(ctx, canSweep) }

// DeliversBacklog reports whether this node delivers the events that no room's owner does.
// The one that sweeps always tries, so that the backlog's alerts stay on one node while the receiver is down.
func (c *Cluster) DeliversBacklog(ctx context.Context) bool {
	return c.Sweeps(ctx) || c.leads(ctx, canDeliver)
}

func (c *Cluster) leads(ctx context.Context, can func(detect.Report) bool) bool {
	ring := ask(c, func(p *plan.Planner, _ time.Duration) []store.Relay { return p.Relays() })
	return firstAble(ring, can, func(name string) map[string]detect.Report { return c.reports(ctx, name) }) == c.name
}

func firstAble(ring []store.Relay, can func(detect.Report) bool, reports func(name string) map[string]detect.Report) string {
	for _, relay := range ring {
		if report, answers := reports(relay.Name)[relay.Name]; answers && can(report) {
			return relay.Name
		}
	}
	return ""
}
