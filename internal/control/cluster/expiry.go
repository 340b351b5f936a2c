package cluster

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// The sweep for expired rooms reads a page a second while it runs.
	sweepPage      = 1000
	sweepPageEvery = time.Second
)

func (c *Cluster) expired(r room.Room) bool {
	return ask(c, func(p *plan.Planner, _ time.Duration) bool {
		return p.Expired(r, c.provenTime(r), c.config.RoomExpiry)
	})
}

func (c *Cluster) deleteExpired(ctx context.Context, ids []string) {
	ctx, cancel := context.WithTimeout(ctx, writeWithin)
	defer cancel()
	inParallel(ids, func(id string) {
		err := c.config.Store.Delete(ctx, id, c.expired)
		if err != nil {
			c.count("writes_failed", 1)
		}
	})
}

// sweepRooms deletes the rooms that nobody has used for RoomExpiry and the records of deleted ones, and ends stranded lessons.
// No relay watches those, so one node pages through the store now and then.
func (c *Cluster) sweepRooms(ctx context.Context) {
	every(ctx, c.sweepEvery(), func(ctx context.Context) {
		if !c.Sweeps(ctx) || !c.sureOfTime() {
			return
		}
		dead := map[string]bool{}
		for after := ""; ; {
			page, err := c.config.Store.List(ctx, after, sweepPage, 0)
			var ids []string
			for _, r := range page.Rooms {
				if after = r.ID; c.expired(r) {
					ids = append(ids, r.ID)
				}
			}
			c.endStranded(ctx, page.Rooms, dead)
			c.deleteExpired(ctx, ids)
			if err != nil || !page.More || !wait.Sleep(ctx, sweepPageEvery) {
				return
			}
		}
	})
}

// sureOfTime reports whether a second node, if there is any, confirms the time of day.
func (c *Cluster) sureOfTime() bool {
	_, agreeing := c.config.Clock.Vote()
	c.mu.Lock()
	defer c.mu.Unlock()
	return agreeing >= min(2, len(c.planner.Relays()))
}
