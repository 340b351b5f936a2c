package cluster

import "net/netip"

// storeHeader names the caller's store. A revision of another store could pass for a later record, or confirm a change.
const storeHeader = "Brightrelay-Store"

// isOtherStore takes a peer's word on its store. A starting node has none, and a released one gives none.
func (c *Cluster) isOtherStore(identity string) bool {
	return identity != "" && identity != c.config.Store.Identity()
}

// onStranger takes a heartbeat from across a rebuild. The relay that was left out may reach
// its peers and not the new store, so they tell it, and it stops.
func (c *Cluster) onStranger(h heartbeat, from netip.AddrPort) {
	c.count("heartbeats_rejected", 1)
	switch answering := c.config.Store.Answering(); {
	case answering && !h.Rebuilt:
		c.send(heartbeat{To: h.From, Run: h.Run, Rebuilt: true}, from)
	case !answering && h.Rebuilt && h.Run == c.origin.UnixNano():
		c.config.Store.ReplacedBy(h.Store)
	}
}
