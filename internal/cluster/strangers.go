package cluster

import (
	"context"
	"fmt"
	"net/netip"

	"github.com/brightbay/brightrelay/internal/cluster/detect"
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
// runs a store of its own in the place of a relay of a running cluster.
func (c *Cluster) onStranger(h heartbeat, from netip.AddrPort) {
	c.count("heartbeats_rejected", 1)
	store := c.config.Store
	switch isReply := h.Rebuilt && h.Run == c.origin.UnixNano(); {
	case isReply && h.Sent == doesYoursRun:
		store.Abandon(fmt.Errorf("this node would run a store of its own, but %s counts it as a relay of a running cluster: "+
			"give it the same --store-members or --store-endpoints as the other nodes", h.From))
	case isReply && !store.Answering() && c.isBelieved(h):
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
