package cluster

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
)

// Drain implements api.Cluster.
func (c *Cluster) Drain(ctx context.Context, relay string, drain bool) error {
	_, err := c.config.Store.UpdateRelay(ctx, relay, func(entry *store.Relay) error {
		if entry.Started.IsZero() {
			return api.ErrNoRelay
		}
		entry.Draining = drain
		return nil
	})
	return err
}

// draining needs mu held.
func (c *Cluster) draining() bool {
	self, _ := c.ring.relay(c.name)
	return c.stopping || self.Draining
}

// Leave drains this relay, and returns once no room names it, no other relay is
// left to take them, or ctx ends. Without the store, it waits only for its sessions.
func (c *Cluster) Leave(ctx context.Context) {
	c.mu.Lock()
	c.stopping = true
	c.mu.Unlock()
	lastHope := c.now()
	until(ctx, func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		sessions, _ := c.config.Hub.Sessions()
		hopeful := false
		for name := range c.detector.peers {
			r, isAlive := c.detector.reportOf(c.now(), name)
			hopeful = hopeful || isAlive && !r.Draining
		}
		if hopeful {
			lastHope = c.now()
			return sessions == 0 && (len(c.rooms.held) == 0 || c.now()-c.storeSeen > time.Second)
		}
		return sessions == 0 || c.now()-lastHope > deadAfter
	})
}

// Forget implements api.Cluster. It takes the operator's word that a relay will never run again.
func (c *Cluster) Forget(ctx context.Context, relay string) error {
	entries, err := c.config.Store.Relays(ctx)
	if err != nil {
		return err
	}
	rooms, err := c.config.Store.Assigned(ctx, relay)
	if err != nil {
		return err
	}
	if len(rooms) == 0 && !slices.ContainsFunc(entries, func(entry store.Relay) bool { return entry.Name == relay }) {
		return api.ErrNoRelay
	}
	if !c.hasJoined() {
		return errStarting
	}
	if len(c.reports(ctx, relay)) > 0 {
		return api.ErrRelayAlive
	}
	var ids []string
	for _, r := range rooms {
		ids = append(ids, r.ID)
	}
	written := c.write(ctx, ids, func(r *room.Room) {
		if r.Owner == relay {
			r.MoveTo(r.Standby)
		}
		if r.Standby == relay {
			r.Standby = ""
		}
		dropFormer(r, relay, math.MaxUint64)
	})
	if len(written) < len(ids) {
		return store.ErrUnavailable
	}
	return c.config.Store.DeleteRelay(ctx, relay)
}
