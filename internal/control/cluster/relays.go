package cluster

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/store"
)

// catchUpWithin is no longer than a list of relays waits for a dead member of the store.
const catchUpWithin = 500 * time.Millisecond

// Load describes this relay.
func (c *Cluster) Load() api.Relay {
	c.mu.Lock()
	defer c.mu.Unlock()
	return describe(c.ownEntry(c.config.Store.Version()), c.planner.Report(c.now()), true)
}

func describe(entry store.Relay, r detect.Report, isAlive bool) api.Relay {
	return api.Relay{
		Name: entry.Name, Zone: entry.Zone, Region: entry.Region, URL: entry.URL, Started: entry.Started, Capacity: cmp.Or(r.Capacity, entry.Capacity),
		Alive: isAlive, Draining: entry.Draining || r.Draining, Unfit: r.Unfit,
		Rooms: r.Rooms, StandbyRooms: r.StandbyRooms, People: r.People, Streams: r.Streams,
		Reserved: r.Reserved, Limit: r.Limit, RoomsWithoutStandby: r.Exposed,
		NewestVersion: entry.NewestVersion(),
	}
}

// KnowsRegistry implements api.Cluster.
func (c *Cluster) KnowsRegistry(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, catchUpWithin)
	defer cancel()
	return until(ctx, func() bool {
		stored, err := c.config.Store.Relays(ctx)
		return err == nil && ask(c, func(p *plan.Planner, _ time.Duration) bool {
			return len(p.Relays()) == len(stored) && !slices.ContainsFunc(stored, func(entry store.Relay) bool {
				known, _ := p.Relay(entry.Name)
				return !known.Started.Equal(entry.Started) || known.Draining != entry.Draining
			})
		})
	})
}

// Relays implements api.Cluster. It works without the store.
func (c *Cluster) Relays(ctx context.Context) ([]api.Relay, error) {
	if !c.hasJoined() {
		return nil, errStarting
	}
	c.mu.Lock()
	entries := c.planner.Relays()
	c.mu.Unlock()
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name)
	}
	reports := c.reports(ctx, names...)
	var relays []api.Relay
	for _, entry := range entries {
		r, isAlive := reports[entry.Name]
		relays = append(relays, describe(entry, r, isAlive))
	}
	slices.SortFunc(relays, func(a, b api.Relay) int { return strings.Compare(a.Name, b.Name) })
	return relays, nil
}

// reports asks relays for their load, and returns the answers of those that are alive.
func (c *Cluster) reports(ctx context.Context, names ...string) map[string]detect.Report {
	ctx, cancel := context.WithTimeout(ctx, judgeWithin)
	defer cancel()
	reports := map[string]detect.Report{}
	until(ctx, func() bool {
		c.probe(names...)
		c.mu.Lock()
		defer c.mu.Unlock()
		done := true
		for _, name := range names {
			if name == c.name {
				reports[name] = c.planner.Report(c.now())
			} else if r, isAlive := c.planner.Peers.ReportOf(c.now(), name); isAlive {
				reports[name] = r
			} else if c.planner.Peers.Silence(c.now(), name) < detect.DeadAfter {
				done = false
			}
		}
		return done
	})
	return reports
}
