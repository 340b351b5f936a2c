//go:build linux

package nexthop

import (
	"net/netip"
	"time"
	"unique"

	"github.com/brightbay/brightrelay/internal/platform/mailbox"
)

const (
	// sweepInterval is the least time for which an unused flow is kept.
	sweepInterval = 5 * time.Second
	// busyFlow messages between two sweeps earn a flow a look-up. A standby's checks are fewer.
	busyFlow = 16
	// barredSweeps outlast the pause between two checks of a client that sends nothing else.
	barredSweeps = 3
)

// flow is as much of a datagram as a route can depend on, within one socket. It is plain bytes, which hash fastest.
type flow struct {
	from, to [16]byte // from is zeros if the kernel chooses
	port     uint16
}

func newFlow(from netip.Addr, to netip.AddrPort) flow {
	return flow{from.As16(), to.Addr().As16(), to.Port()}
}

type entry struct {
	hop    unique.Handle[Hop] // most flows have the same, which stays in the processor's cache
	misses uint8              // since the last sweep; busyFlow for good once the Table has the flow
	used   bool               // since the last sweep
	detour bool               // the next message takes the socket
	barred uint8              // sweeps for which all do
}

// Cache holds the hops of one socket's busy flows. It belongs to the socket's thread, which never waits for the Table.
type Cache struct {
	table   *Table
	port    uint16
	answers mailbox.Mailbox
	flows   map[flow]entry
	swept   time.Duration
	version uint64 // of flows; a Route of another is void
}

// NewCache returns an empty Cache for the socket with the given port.
func (t *Table) NewCache(port uint16) *Cache {
	return &Cache{table: t, port: port, flows: map[flow]entry{}, version: 1}
}

// Hop returns the way for a message, or false if the socket must send it. from is not valid if the kernel chooses.
func (c *Cache) Hop(from netip.Addr, to netip.AddrPort) (Hop, bool) {
	f := newFlow(from, to)
	e := c.flows[f]
	if e.hop == (unique.Handle[Hop]{}) || e.detour || e.barred > 0 {
		return Hop{}, false
	}
	if !e.used {
		e.used = true
		c.flows[f] = e
	}
	return e.hop.Value(), true
}

// Route remembers a flow's Hop. Its sender keeps it, and so spares the Cache a look at cold memory for each message.
type Route struct {
	version uint64
	from    netip.Addr
	to      netip.AddrPort
	hop     unique.Handle[Hop]
}

// HopOn is Hop, by way of a Route if that is not nil.
func (c *Cache) HopOn(r *Route, from netip.Addr, to netip.AddrPort) (Hop, bool) {
	if r != nil && r.version == c.version && r.to == to && r.from == from {
		return r.hop.Value(), true
	}
	hop, ok := c.Hop(from, to)
	if ok && r != nil {
		*r = Route{c.version, from, to, c.flows[newFlow(from, to)].hop}
	}
	return hop, ok
}

// Missed records that the socket sent a message.
func (c *Cache) Missed(from netip.Addr, to netip.AddrPort) {
	f := newFlow(from, to)
	e := c.flows[f]
	if e.used, e.detour = true, false; e.misses < busyFlow {
		if e.misses++; e.misses == busyFlow {
			c.table.work.Post(func() { c.table.add(c, f) })
		}
	}
	c.flows[f] = e
}

// Heard records that the socket received a datagram of a flow, which then stays with the socket while that goes on.
// The kernel may have translated its address or decrypted it, and only the kernel can do the reverse for the replies.
func (c *Cache) Heard(local netip.Addr, from netip.AddrPort) {
	f := newFlow(local, from)
	if e, sentTo := c.flows[f]; sentTo && e.barred < barredSweeps {
		e.barred = barredSweeps
		c.version++
		c.flows[f] = e
	}
}

// Update takes the Table's news, and forgets idle flows.
func (c *Cache) Update(now time.Duration) {
	c.answers.Run()
	if now-c.swept < sweepInterval {
		return
	}
	c.swept = now
	c.version++
	for f, e := range c.flows {
		if e.used && e.misses == busyFlow {
			e.used, e.barred = false, max(e.barred, 1)-1
			c.flows[f] = e
			continue
		}
		if delete(c.flows, f); e.misses == busyFlow {
			c.table.work.Post(func() { c.table.remove(c, f) })
		}
	}
}

// tell is for the Table's goroutine. The zero Hop means none.
func (c *Cache) tell(f flow, hop Hop) {
	var shared unique.Handle[Hop]
	if hop != (Hop{}) {
		shared = unique.Make(hop)
	}
	c.answers.Post(func() {
		if e := c.flows[f]; e.misses == busyFlow {
			// The kernel checks on a neighbour only when it sends there itself.
			e.hop, e.detour = shared, hop.unconfirmed
			c.version++
			c.flows[f] = e
		}
	})
}
