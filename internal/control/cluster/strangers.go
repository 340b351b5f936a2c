package cluster

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
)

// HoldAlone lets a node that runs a store of its own be pinged, and ask back, before it serves that store.
const HoldAlone = 4 * detect.PingEvery

// doesYoursRun, as a heartbeat's Sent, asks a stranger whether its store answers at this moment. The answer repeats it.
const doesYoursRun = -1

// storeHeader names the caller's store. A revision of another store could pass for a later record, or confirm a change.
const storeHeader = "Brightrelay-Store"

// isOtherStore takes a peer's word on its store. A starting node has none, and a released one gives none.
func (c *Cluster) isOtherStore(identity string) bool {
	return identity != "" && identity != c.config.Store.Identity()
}

// onStranger takes a heartbeat from a node of another store. A relay that was left out of a rebuild
// may reach its peers and not the new store, so they tell it, and it stops. So does a node that
// runs an empty store of its own in the place of a relay of a running cluster.
func (c *Cluster) onStranger(h heartbeat, from netip.AddrPort) {
	c.count("heartbeats_rejected", 1)
	store := c.config.Store
	switch isReply := h.Rebuilt && h.Run == c.origin.UnixNano(); {
	case isReply && h.Sent == doesYoursRun:
		if c.yielding.TryLock() {
			go func() {
				defer c.yielding.Unlock()
				store.Yield(fmt.Errorf("this node would run a store of its own, but %[1]s counts it as a relay of a running cluster: "+
					"give it the same --store-members or --store-endpoints as the other nodes, or stop %[1]s if its store is from before a rebuild", h.From))
			}()
		}
	case isReply && store.IsAlone() && c.isDeserted(h), isReply && !store.IsAlone() && !store.Answering() && c.isBelieved(h):
		store.ReplacedBy(h.Store)
	case h.Rebuilt:
	case h.Sent == doesYoursRun:
		go func() {
			if _, err := store.Probe(context.Background(), 0); err == nil {
				c.send(heartbeat{To: h.From, Run: h.Run, Sent: doesYoursRun, Rebuilt: true}, from)
			}
		}()
	default:
		if store.Answering() {
			c.send(heartbeat{To: h.From, Run: h.Run, Rebuilt: true, Roster: store.Roster()}, from)
		}
		if store.IsAlone() {
			c.send(heartbeat{To: h.From, Run: c.origin.UnixNano(), Sent: doesYoursRun}, from)
		}
	}
}

// isBelieved takes a peer's word for a rebuild if it has its store from most of this node's own endpoints,
// or if a second peer has said the same. Any one peer may have been given the wrong store.
func (c *Cluster) isBelieved(h heartbeat) bool {
	first, _ := c.rebuildTellers.LoadOrStore(h.Store, h.From)
	return first != h.From || h.Roster == c.config.Store.Roster()
}

// desertedWithin spans the turn in which every relay of a large cluster is pinged.
const desertedWithin = 10 * time.Second

// noteCompany takes any heartbeat. A peer of this node's own store counts for longer than it counts as alive, or its slightest stall would end this node.
func (c *Cluster) noteCompany(h heartbeat) {
	if h.Store != "" && !c.isOtherStore(h.Store) {
		c.inCompanyUntil.Store(int64(c.now() + desertedWithin))
	}
}

// desertion is a relay's word that it has another store.
type desertion struct {
	store string
	at    time.Duration
}

// isDeserted reports whether this node is left alone with a store of one, and most of the relays that this lists now have
// one other store. Its own is then a leftover, although it answers. Where nodes still share a store, those relays have only been reused.
func (c *Cluster) isDeserted(h heartbeat) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, relays, gone := c.now(), c.planner.Relays(), 0
	c.desertions[h.From] = desertion{h.Store, now}
	for _, relay := range relays {
		if word := c.desertions[relay.Name]; word.store == h.Store && now-word.at < desertedWithin {
			gone++
		}
	}
	return gone > 1 && 2*gone > len(relays) && now >= time.Duration(c.inCompanyUntil.Load())
}
