package cluster

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/store"
)

// awaitedAfter is well past a takeover, and the wait for the packets of the clients that followed it.
const awaitedAfter = 10 * time.Second

// Awaited counts, by relay, the rooms whose changes wait for a peer that has long been silent. Its own count is zero.
func (c *Cluster) Awaited() map[string]int {
	c.mu.Lock()
	defer c.mu.Unlock()
	counts := map[string]int{c.name: 0}
	maps.Copy(counts, c.awaited)
	return counts
}

// countAwaited asks the store, because a room that has emptied names no relay that runs.
func (c *Cluster) countAwaited(ctx context.Context) {
	silent := ask(c, func(p *plan.Planner, now time.Duration) []string {
		return slices.DeleteFunc(p.Peers.Watched(), func(name string) bool { return p.Peers.Silence(now, name) < awaitedAfter })
	})
	watchers := len(ask(c, (*plan.Planner).LivePeers))
	silent = toCount(silent, c.Awaited(), watchers, rand.IntN)
	unregistered, waits := c.unpinged(ctx)
	counts := map[string]int{}
	for _, wait := range waits {
		counts[wait.Name] = 1 // it holds up every room, and nothing counts those
	}
	for _, relay := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(silent, unregistered)))) {
		rooms, err := c.config.Store.Assigned(ctx, relay)
		if err != nil {
			return
		}
		for _, r := range rooms {
			if plan.Awaits(r, relay) && r.Predecessor != relay { // its heir may have every client's word, and not have stored it yet
				counts[relay]++
			}
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.awaited = counts
}

// toCount picks the silent relays that rooms awaited in the last round, and any other by a lot that about one of its watchers draws.
// A count reads all of a relay's rooms. After a zone's loss, each watcher's would add up to more than the rush's writes.
func toCount(silent []string, last map[string]int, watchers int, draw func(n int) int) []string {
	return slices.DeleteFunc(silent, func(name string) bool { return last[name] == 0 && draw(max(watchers, 1)) != 0 })
}

// unpinged lists what changes wait for outside the registry. The first of the live relays by name counts that for all.
func (c *Cluster) unpinged(ctx context.Context) (relays []string, waits []store.Wait) {
	if slices.ContainsFunc(ask(c, (*plan.Planner).LivePeers), func(name string) bool { return name < c.name }) {
		return nil, nil
	}
	var registered []string
	for _, relay := range ask(c, func(p *plan.Planner, _ time.Duration) []store.Relay { return p.Relays() }) {
		registered = append(registered, relay.Name)
	}
	relays, _ = c.config.Store.AssignedToOthers(ctx, registered) // the next round asks again
	waits, _ = c.config.Store.Waits(ctx)
	return relays, waits
}
