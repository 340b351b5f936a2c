package cluster

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func takeoverCounter(why plan.Cause) string { return "takeovers_" + string(why) }

// Complained implements signal.Directory.
func (c *Cluster) Complained(roomID string) {
	c.with(func(p *plan.Planner, now time.Duration) { p.Complained(now, roomID) })
}

// Searched implements signal.Directory.
func (c *Cluster) Searched(roomID string) {
	c.with(func(p *plan.Planner, now time.Duration) { p.Searched(now, roomID) })
}

// runTakeovers takes the rooms that the planner chooses. One slow write holds up no other.
func (c *Cluster) runTakeovers(ctx context.Context) {
	var writes sync.WaitGroup
	defer writes.Wait()
	for received(ctx, c.takeoverDue) {
		c.watchStoreMembers()
		troubled := ask(c, (*plan.Planner).Troubled)
		if len(troubled) == 0 {
			continue
		}
		presence := c.presenceOf(slices.Collect(maps.Keys(troubled)))
		takeovers := ask(c, func(p *plan.Planner, now time.Duration) []plan.Takeover {
			list, ignored := p.Decide(now, c.config.Clock.Now(), troubled, presence)
			c.counters["complaints_ignored"] += uint64(ignored)
			return list
		})
		for _, id := range ask(c, func(p *plan.Planner, _ time.Duration) []string { return p.ToProve() }) {
			c.config.Hub.Prove(id)
		}
		known := ask(c, func(p *plan.Planner, now time.Duration) []room.Room { return p.BeginWrites(now, takeovers) })
		var successions []plan.Succession
		if c.config.Store.Version() >= room.Successions.Since {
			c.with(func(p *plan.Planner, now time.Duration) { successions, known = p.Successions(now, known) })
		}
		for _, s := range successions {
			writes.Go(func() { c.writeSuccession(ctx, s) })
		}
		writes.Go(func() { c.writeTakeovers(ctx, known) })
	}
}

// writeSuccession leaves it to the watch to bring the rooms, and takes by themselves those that it does not.
func (c *Cluster) writeSuccession(ctx context.Context, s plan.Succession) {
	var err error
	if s.Wary && !c.config.Store.AnsweredWithin(s.Lately) {
		_, err = c.config.Store.Probe(ctx, 0)
	}
	var revision int64
	if err == nil && ask(c, func(p *plan.Planner, now time.Duration) bool { return p.StillFails(now, s.Owner) }) {
		revision, err = c.config.Store.Succeed(ctx, s.Succession, s.Others)
	}
	if err != nil {
		c.count("writes_failed", 1)
	} else if revision != 0 {
		c.count("successions", 1)
		watching, cancel := context.WithTimeout(ctx, plan.WatchWithin)
		defer cancel()
		until(watching, func() bool {
			return ask(c, func(p *plan.Planner, _ time.Duration) bool { return p.HasWatched(revision) })
		})
	}
	c.writeTakeovers(ctx, ask(c, func(p *plan.Planner, _ time.Duration) []room.Room { return p.EndSuccession(s, revision != 0) }))
}

// writeTakeovers serves each room as soon as the store has it, whatever becomes of the others.
func (c *Cluster) writeTakeovers(ctx context.Context, known []room.Room) {
	take := func(r *room.Room) error {
		c.with(func(p *plan.Planner, now time.Duration) { p.Take(now, r) })
		return nil
	}
	var applying sync.WaitGroup
	defer applying.Wait()
	c.config.Store.TakeOver(ctx, known, take, func(results []store.Result) {
		for _, result := range results {
			applying.Go(func() {
				if result.Err == nil {
					c.apply(result.Room)
				} else {
					c.count("writes_failed", 1)
				}
				c.with(func(p *plan.Planner, _ time.Duration) { p.EndWrite(result.ID) })
			})
		}
	})
}

// watchStoreMembers tells the store which members' nodes seem dead.
// A takeover needs the store, and the relay that has died may have led it.
func (c *Cluster) watchStoreMembers() {
	c.probe(c.config.Store.Fellows()...)
	for _, name := range c.config.Store.Members() {
		if ask(c, func(p *plan.Planner, now time.Duration) bool { return p.Peers.Suspects(now, name) }) {
			c.config.Store.Suspect(name)
		}
	}
}

// logTakeovers writes a line for each batch, and not for each room.
func (c *Cluster) logTakeovers(ctx context.Context) {
	logged := map[string]uint64{}
	every(ctx, plan.UpkeepEvery, func(context.Context) {
		counters := c.Counters()
		for _, why := range plan.Causes {
			if name := takeoverCounter(why); counters[name] > logged[name] {
				c.config.Log.Info("took over rooms", "rooms", counters[name]-logged[name], "cause", why)
			}
		}
		logged = counters
	})
}
