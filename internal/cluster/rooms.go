package cluster

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
)

// applyAtOnce rooms are applied together, since each may wait for its shard's next turn.
const applyAtOnce = 128

// followRooms applies every change to the rooms that name this relay.
func (c *Cluster) followRooms(ctx context.Context, caughtUp func()) {
	c.config.Store.WatchAssigned(ctx, c.name, func(batch store.Batch[room.Room]) {
		gone := batch.Gone
		if batch.Reset {
			gone = c.heldBeyond(batch.Put)
		}
		inParallel(batch.Put, c.apply)
		inParallel(gone, func(id string) {
			c.config.Hub.Drop(id, batch.Revision)
			c.mu.Lock()
			defer c.mu.Unlock()
			c.rooms.remove(c.now(), id, batch.Revision)
		})
		caughtUp()
	})
}

// heldBeyond lists the rooms that this relay holds, other than the given ones.
func (c *Cluster) heldBeyond(records []room.Room) (ids []string) {
	given := map[string]bool{}
	for _, r := range records {
		given[r.ID] = true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for id := range c.rooms.held {
		if !given[id] {
			ids = append(ids, id)
		}
	}
	return ids
}

// apply makes this relay follow a record. The holdings learn of it last, so
// whatever they hold is in force.
func (c *Cluster) apply(r room.Room) {
	c.config.Hub.Apply(r, c.route(r))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.rooms.put(c.now(), r)
	if r.Revision > c.reservations.byRoom[r.ID].Revision && r.Reserved.Owner != c.name {
		c.reservations.drop(r.ID)
	}
	if r.Owner == c.name {
		c.placer.reported(r.ID)
	}
}

// write changes rooms, applies what the store then holds, and returns the rooms that it read or wrote.
func (c *Cluster) write(ctx context.Context, ids []string, change func(*room.Room)) (records []room.Room) {
	if len(ids) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, writeWithin)
	defer cancel()
	for _, result := range c.config.Store.UpdateMany(ctx, ids, func(r *room.Room) error { change(r); return nil }) {
		if result.Err == nil {
			records = append(records, result.Room)
		}
	}
	c.count("writes_failed", len(ids)-len(records))
	inParallel(records, c.apply)
	return records
}

// route tells clients where a room is. Its Owner is empty if that relay is not known here yet.
func (c *Cluster) route(r room.Room) protocol.Route {
	c.mu.Lock()
	defer c.mu.Unlock()
	owner, _ := c.ring.relay(r.Owner)
	route := protocol.Route{Epoch: r.Epoch, Revision: r.Revision, Owner: protocol.Relay{ID: owner.Name, URL: owner.URL}}
	if standby, ok := c.ring.relay(r.Standby); ok {
		route.Standby = &protocol.Relay{ID: standby.Name, URL: standby.URL}
	} else if r.Standby != "" {
		route.Revision-- // so that the whole route replaces it, once the registry has caught up
	}
	return route
}

func inParallel[T any](items []T, do func(T)) {
	var group errgroup.Group
	group.SetLimit(applyAtOnce)
	for _, item := range items {
		group.Go(func() error { do(item); return nil })
	}
	_ = group.Wait()
}
