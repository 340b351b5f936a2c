package cluster

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/wait"
)

const (
	// checkRegistryEvery is how soon a peer's new DNS record is followed.
	checkRegistryEvery = 5 * time.Second
	registerAgainAfter = 50 * time.Millisecond
)

func (c *Cluster) register(ctx context.Context) error {
	_, err := c.config.Store.UpdateRelay(ctx, c.name, func(entry *store.Relay) error {
		*entry = c.config.Self
		return nil
	})
	return err
}

// followRegistry registers this node, and then keeps the ring up to date.
func (c *Cluster) followRegistry(ctx context.Context, caughtUp func(), fail func(error)) {
	for c.register(ctx) != nil {
		if !wait.Sleep(ctx, registerAgainAfter) {
			return
		}
	}
	entries := map[string]store.Relay{}
	c.config.Store.WatchRelays(ctx, func(batch store.Batch[store.Relay]) {
		if batch.Reset {
			clear(entries)
		}
		for _, name := range batch.Gone {
			delete(entries, name)
		}
		for _, entry := range batch.Put {
			entries[entry.Name] = entry
		}
		if self, ok := entries[c.name]; ok && !self.Started.Equal(c.config.Self.Started) {
			fail(fmt.Errorf("--name: another process has registered as %s, at %s", c.name, self.PeerAddr))
			return
		}
		c.setRing(newRing(slices.Collect(maps.Values(entries))), batch.Put)
		c.config.Clock.Retain(func(name string) bool { _, ok := entries[name]; return ok })
		go c.resolve(ctx, batch.Put)
		caughtUp()
	})
}

// setRing installs a ring, and routes again the rooms that name a changed relay.
func (c *Cluster) setRing(ring *ring, changed []store.Relay) {
	isChanged := map[string]bool{}
	for _, entry := range changed {
		isChanged[entry.Name] = entry.Name != c.name
	}
	var rerouted []room.Room
	c.mu.Lock()
	c.ring = ring
	maps.DeleteFunc(c.addrs, func(name string, _ netip.AddrPort) bool { _, ok := ring.relay(name); return !ok })
	for _, r := range c.rooms.held {
		if isChanged[r.Owner] || isChanged[r.Standby] {
			rerouted = append(rerouted, r.Room)
		}
	}
	c.mu.Unlock()
	inParallel(rerouted, c.apply)
}

// resolve looks up where relays take heartbeats. An address that fails keeps its last answer.
func (c *Cluster) resolve(ctx context.Context, relays []store.Relay) {
	inParallel(relays, func(relay store.Relay) {
		if ctx.Err() != nil {
			return
		}
		addr, err := net.ResolveUDPAddr("udp", relay.PeerAddr)
		if err != nil {
			c.count("peers_unresolved", 1)
			return
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		if current, _ := c.ring.relay(relay.Name); current.PeerAddr == relay.PeerAddr {
			c.addrs[relay.Name] = netip.AddrPortFrom(addr.AddrPort().Addr().Unmap(), addr.AddrPort().Port())
		}
	})
}

// checkRegistry looks up silent peers again, and returns this node to the
// registry if it was forgotten while it was cut off.
func (c *Cluster) checkRegistry(ctx context.Context) {
	var silent []store.Relay
	c.mu.Lock()
	_, registered := c.ring.relay(c.name)
	for name := range c.detector.peers {
		if relay, ok := c.ring.relay(name); ok && c.detector.silence(c.now(), name) > doubtAfter {
			silent = append(silent, relay)
		}
	}
	c.rooms.forgetGone(c.now())
	c.mu.Unlock()
	c.resolve(ctx, silent)
	if !registered && c.register(ctx) == nil {
		c.config.Log.Warn("this relay had been forgotten, and has registered again")
	}
}
