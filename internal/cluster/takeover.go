package cluster

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/cluster/detect"
	"github.com/brightbay/brightrelay/internal/cluster/plan"
	"github.com/brightbay/brightrelay/internal/room"
)

const (
	// claimsPerCall lets the first rooms resume while the last are being seconded.
	claimsPerCall = 32
	// secondWithin is how long the store waits for a seconder that has only just fallen silent.
	secondWithin = detect.DeadAfter
)

type secondRequest struct {
	addressee
	Records []plan.Record `json:"records"`
}

func takeoverCounter(why plan.Cause) string { return "takeovers_" + string(why) }

// Complained implements signal.Directory.
func (c *Cluster) Complained(roomID string) {
	c.with(func(p *plan.Planner, now time.Duration) { p.Complained(now, roomID) })
}

// runTakeovers takes the rooms that the planner chooses. It never waits for the store.
func (c *Cluster) runTakeovers(ctx context.Context) {
	var writes sync.WaitGroup
	defer writes.Wait()
	for received(ctx, c.takeoverDue) {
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
		c.claim(ctx, takeovers)

		ids := ask(c, func(p *plan.Planner, _ time.Duration) []string { return p.BeginWrites(takeovers) })
		writes.Go(func() {
			c.write(ctx, ids, func(r *room.Room) {
				c.with(func(p *plan.Planner, now time.Duration) { p.Take(now, r) })
			})
			c.with(func(p *plan.Planner, _ time.Duration) { p.EndWrites(ids) })
		})
	}
}

// claim starts to serve each room whose seconder agrees.
func (c *Cluster) claim(ctx context.Context, takeovers []plan.Takeover) {
	bySeconder := map[string][]plan.Record{}
	for _, t := range takeovers {
		if t.Seconder != "" {
			bySeconder[t.Seconder] = append(bySeconder[t.Seconder], t.Record)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, secondWithin)
	defer cancel()
	var calls sync.WaitGroup
	for seconder, records := range bySeconder {
		for records := range slices.Chunk(records, claimsPerCall) {
			calls.Go(func() {
				seconded, _ := call[[]plan.Record](ctx, c, secondPath, secondRequest{addressee{seconder}, records})
				c.count("claims_unseconded", len(records)-len(seconded))
				inParallel(seconded, func(record plan.Record) { c.apply(record) })
			})
		}
	}
	calls.Wait()
}

// onSecond returns the records whose claims this relay has accepted.
func (c *Cluster) onSecond(asked secondRequest) (seconded []plan.Record, err error) {
	if !c.hasJoined() {
		return nil, errStarting
	}
	inParallel(asked.Records, func(record plan.Record) {
		defer c.applying.lock(record.Stored.ID)()
		var agrees bool
		c.with(func(p *plan.Planner, _ time.Duration) {
			if record, agrees = p.Second(record); agrees {
				seconded = append(seconded, record)
			}
		})
		if agrees {
			c.applyLocked(record)
		}
	})
	return seconded, nil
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
