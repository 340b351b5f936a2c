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

// noteStart learns when the cluster resumed. It keeps time too, or one that runs only briefly would leave none to check a clock against.
func (c *Cluster) noteStart(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*writeWithin)
	defer cancel()
	c.ranOn = readOwnPulse(c.config.DataDir)
	until(ctx, func() bool {
		var err error
		c.stop, err = c.config.Store.Resume(ctx)
		return err == nil && c.keepTime(ctx) == nil
	})
}

// pulse tells the store that lessons are running, so that its disk can show until when they did.
func (c *Cluster) pulse(ctx context.Context) {
	open := c.heldRooms(func(r *room.Room) bool { return r.Owner == c.name && r.Attendance.AnyoneThere() })
	// The visits that a restart has found open are no sign that a stop is over.
	if slices.ContainsFunc(open, func(id string) bool { return len(c.config.Hub.Presence(id).Clients) > 0 }) {
		pulse := c.config.Store.Pulse
		if c.outage.Load().lastsUntil(c.config.Clock.Now()) {
			pulse = c.config.Store.PulseAfterOutage
		}
		if stop, err := pulse(ctx); err == nil { // the next is as good
			c.resumed.Store(int64(stop.Span().Until))
		}
	}
}

// provenTime is the time of day, but no later after a room's last use than the store has run since.
func (c *Cluster) provenTime(r room.Room) time.Time {
	proven := cmp.Or(r.Used, r.Created).Add(c.config.Store.AgeOf(r.Revision))
	return slices.MinFunc([]time.Time{c.config.Clock.Now(), proven}, time.Time.Compare)
}
