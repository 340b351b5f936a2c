package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/recovery"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// checkRegistryEvery is how soon a peer's new DNS record is followed.
	checkRegistryEvery = 5 * time.Second
	registerAgainAfter = 50 * time.Millisecond
)

var errSharedURL = errors.New("clients could not tell the two apart, so give each node a URL that leads to it alone")

// enter registers a starting node, unless another has its URL, as when a proxy hides both.
func (c *Cluster) enter(ctx context.Context) error {
	if err := c.checkURL(ctx); err != nil {
		return err
	}
	if err := recovery.ExpectNoOlderProgram(ctx, c.config.Store); err != nil {
		return err
	}
	if err := c.register(ctx); err != nil {
		return err
	}
	// Of nodes that start together, each may have come before the others' entries.
	err := c.checkURL(ctx)
	if errors.Is(err, errSharedURL) {
		_ = c.config.Store.DeleteRelay(ctx, c.name) // or else the entry is there to forget
	}
	return err
}

// AwaitsSpace reports whether only a full store keeps this node from registering. It then knows the cluster's version.
func (c *Cluster) AwaitsSpace() bool {
	why := c.unregistered.Load()
	return why != nil && errors.Is(*why, store.ErrFull)
}

func (c *Cluster) checkURL(ctx context.Context) error {
	entries, err := c.config.Store.Relays(ctx)
	for _, other := range entries {
		if other.Name != c.name && strings.EqualFold(other.URL, c.config.Self.URL) {
			return fmt.Errorf("--url: relay %[1]s has %[2]s too: %[3]w. If %[1]s is gone for good, run: brightrelay relays forget %[1]s --started %[4]s",
				other.Name, other.URL, errSharedURL, api.ProcessName(other.Started))
		}
	}
	return err
}

func (c *Cluster) register(ctx context.Context) error {
	cluster, err := c.config.Store.VersionToJoin(ctx)
	if err != nil {
		return err
	}
	began := time.Now()
	_, err = c.config.Store.UpdateRelay(ctx, c.name, func(entry *store.Relay) error {
		earlier := *entry
		*entry = c.ownEntry(max(cluster, earlier.Version))
		entry.Calls, entry.KeysInUse = earlier.Calls, earlier.KeysInUse
		return nil
	})
	if errors.Is(err, store.ErrUnreadable) { // nothing of the old entry is kept, so the next try may start from none
		return errors.Join(err, c.config.Store.DeleteRelay(ctx, c.name))
	} else if err == nil {
		c.line.NoteWrite(time.Since(began))
	}
	return err
}

// followRegistry registers this node, and then keeps the ring up to date.
func (c *Cluster) followRegistry(ctx context.Context, caughtUp func(), fail func(error)) {
	for err := c.enter(ctx); err != nil; err = c.enter(ctx) {
		if errors.Is(err, errSharedURL) || errors.As(err, new(compat.Error)) {
			fail(err)
			return
		}
		if c.unregistered.Store(new(err)); !wait.Sleep(ctx, registerAgainAfter) {
			return
		}
	}
	c.unregistered.Store(nil)
	entries := map[string]store.Relay{}
	c.config.Store.WatchRelays(ctx, func(batch store.Batch[store.Relay]) {
		c.enforceVersion(ctx, batch.Put)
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
		c.setRelays(entries, batch.Put)
		c.config.Clock.Retain(func(name string) bool { _, ok := entries[name]; return ok })
		go c.resolve(ctx, batch.Put)
		for _, entry := range batch.Put {
			if entry.Forgetting != "" {
				go c.forgetter().Object(ctx, entry)
			}
		}
		caughtUp()
	})
}

// setRelays installs the registry, and routes again the rooms that name a changed relay.
// That one may have restarted, and lost its standby sessions.
func (c *Cluster) setRelays(entries map[string]store.Relay, changed []store.Relay) {
	var rerouted []room.Room
	c.with(func(p *plan.Planner, _ time.Duration) {
		p.SetRelays(slices.Collect(maps.Values(entries)))
		maps.DeleteFunc(c.addrs, func(name string, _ netip.AddrPort) bool { _, ok := entries[name]; return !ok && !p.Expects(name) })
		for _, id := range p.Rooms(func(r *room.Room) bool {
			return slices.ContainsFunc(changed, func(entry store.Relay) bool { return entry.Name != c.name && r.Serves(entry.Name) })
		}) {
			r, _ := p.Room(id)
			rerouted = append(rerouted, r)
		}
	})
	inParallel(rerouted, func(r room.Room) {
		c.apply(r)
		c.config.Hub.Remirror(r.ID)
	})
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
		if current, _ := c.planner.Relay(relay.Name); current.PeerAddr == relay.PeerAddr {
			c.addrs[relay.Name] = netip.AddrPortFrom(addr.AddrPort().Addr().Unmap(), addr.AddrPort().Port())
		}
	})
}

// checkRegistry looks up silent peers again, and returns this node to the
// registry if it was forgotten while it was cut off.
func (c *Cluster) checkRegistry(ctx context.Context) {
	var silent []store.Relay
	c.mu.Lock()
	_, registered := c.planner.Relay(c.name)
	for _, name := range c.planner.Peers.Watched() {
		if relay, ok := c.planner.Relay(name); ok && c.planner.Peers.Silence(c.now(), name) > detect.DoubtAfter {
			silent = append(silent, relay)
		}
	}
	c.mu.Unlock()
	c.resolve(ctx, silent)
	if !registered && c.register(ctx) == nil {
		c.config.Log.Warn("this relay had been forgotten, and has registered again")
	}
}
