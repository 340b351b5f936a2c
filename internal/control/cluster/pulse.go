package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

const pulseEvery = time.Second

// pulse is store.Store's, while the cluster can be rolled back and someone is in a lesson here. The visits that a restart has found open are no sign of that.
func (c *Cluster) pulse(ctx context.Context) {
	if c.config.Store.Version() >= room.Lessons.Since {
		return
	}
	open := c.heldRooms(func(r *room.Room) bool { return r.Owner == c.name && r.Attendance.AnyoneThere() })
	if slices.ContainsFunc(open, func(id string) bool { return len(c.presence(id).Clients) > 0 }) {
		_ = c.config.Store.Pulse(ctx) // the next is as good
	}
}
