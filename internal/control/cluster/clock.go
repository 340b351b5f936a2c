package cluster

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// sweepEvery is a tenth of the expiry, which is precise enough.
func (c *Cluster) sweepEvery() time.Duration {
	return min(cmp.Or(c.config.RoomExpiry/10, time.Minute), time.Minute)
}

// keepTime does this node's part in ageing the store's records. A failure only puts deletions off.
func (c *Cluster) keepTime(ctx context.Context) error {
	now, agreeing := c.config.Clock.Vote()
	if agreeing < 2 {
		now = time.Time{}
	}
	return c.config.Store.KeepTime(ctx, now)
}

// noteStart keeps time, or a cluster that runs only briefly would leave none to check a clock against.
func (c *Cluster) noteStart(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*writeWithin)
	defer cancel()
	until(ctx, func() bool { return c.keepTime(ctx) == nil })
	c.bills.Start(ctx)
}

// provenTime is the time of day, but no later after a room's last use than the store has run since.
func (c *Cluster) provenTime(r room.Room) time.Time {
	proven := cmp.Or(r.Used, r.Created).Add(c.config.Store.AgeOf(r.Revision))
	return slices.MinFunc([]time.Time{c.config.Clock.Now(), proven}, time.Time.Compare)
}
