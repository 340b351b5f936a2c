package cluster

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
)

// Ready returns nil if this node takes joins, and otherwise says why not.
func (c *Cluster) Ready(ctx context.Context) error {
	if !c.hasJoined() {
		return cmp.Or(c.config.Store.Ready(ctx), errStarting)
	}
	c.mu.Lock()
	draining := c.draining()
	c.mu.Unlock()
	if draining {
		return errors.New("this relay is draining")
	}
	return c.config.Store.Ready(ctx)
}

// Load describes this relay.
func (c *Cluster) Load() api.Relay {
	c.mu.Lock()
	defer c.mu.Unlock()
	return describe(c.config.Self, c.report(), true)
}

func describe(entry store.Relay, r report, isAlive bool) api.Relay {
	return api.Relay{
		Name: entry.Name, Zone: entry.Zone, URL: entry.URL, Capacity: entry.Capacity,
		Alive: isAlive, Draining: entry.Draining || r.Draining,
		Rooms: r.Rooms, StandbyRooms: r.StandbyRooms, People: r.People, Streams: r.Streams,
		Reserved: r.Reserved, Limit: r.Limit,
	}
}

// Relays implements api.Cluster. It works without the store.
func (c *Cluster) Relays(ctx context.Context) ([]api.Relay, error) {
	if !c.hasJoined() {
		return nil, errStarting
	}
	c.mu.Lock()
	entries := c.ring.relays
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
func (c *Cluster) reports(ctx context.Context, names ...string) map[string]report {
	ctx, cancel := context.WithTimeout(ctx, judgeWithin)
	defer cancel()
	reports := map[string]report{}
	until(ctx, func() bool {
		c.probe(names...)
		c.mu.Lock()
		defer c.mu.Unlock()
		done := true
		for _, name := range names {
			if name == c.name {
				reports[name] = c.report()
			} else if r, isAlive := c.detector.reportOf(c.now(), name); isAlive {
				reports[name] = r
			} else if c.detector.silence(c.now(), name) < deadAfter {
				done = false
			}
		}
		return done
	})
	return reports
}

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
