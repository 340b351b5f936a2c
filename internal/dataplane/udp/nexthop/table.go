//go:build linux

// Package nexthop tells a sender of whole frames where the kernel would send a datagram, and follows every change.
// It asks the kernel about each flow and keeps no copy of the routes, so rules and multipath need no code here.
package nexthop

import (
	"net/netip"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/udp/frame"
	"github.com/brightbay/brightrelay/internal/platform/mailbox"
)

const (
	// pollInterval is how often the exceptions are read, which the kernel does not announce, and a failed reading is repeated.
	pollInterval = 100 * time.Millisecond
	// settleTime lets a burst of changes be taken as one.
	settleTime = 10 * time.Millisecond
)

// Hop is the first step of a flow's path.
type Hop struct {
	Device   int
	From, To frame.MAC
	Source   netip.Addr
	MTU      int

	unconfirmed bool // the neighbour has not been heard of for a while
}

// Host is what the Table knows of the machine.
type Host struct {
	Devices   map[int]string // those of the named that exist, by index
	Addresses []netip.Addr
}

type socketFlow struct {
	cache *Cache
	flow
}

type known struct {
	route route // zero if only the socket can send
	hop   Hop   // as last told
}

// Table looks up the flows of its Caches, on a goroutine of its own.
type Table struct {
	work    mailbox.Mailbox
	woken   chan struct{}
	stop    chan struct{}
	stopped chan struct{}

	kernel     kernel
	names      []string
	changed    func(Host, error)
	flows      map[socketFlow]known
	devices    map[int]device
	neighbours map[onLink]neighbour
	exceptions map[netip.Addr]route
	pending    change // not yet read from the kernel
}

// Open follows the ways out through the named Ethernet devices, which must exist. From then until Close,
// changed is called when the Host may have changed, or with an error if the kernel cannot be asked.
func Open(names []string, changed func(Host, error)) (*Table, error) {
	k, err := dialKernel()
	if err != nil {
		return nil, err
	}
	t := newTable(k, names, changed)
	go t.run(k.changes)
	return t, nil
}

func newTable(k kernel, names []string, changed func(Host, error)) *Table {
	t := &Table{
		woken: make(chan struct{}, 1), stop: make(chan struct{}), stopped: make(chan struct{}),
		kernel: k, names: names, changed: changed, flows: map[socketFlow]known{}, pending: everything,
	}
	t.work.Wake = mailbox.Ring(t.woken)
	return t
}

// Close ends the Table's goroutine.
func (t *Table) Close() {
	close(t.stop)
	<-t.stopped
	t.kernel.close()
}

func (t *Table) run(changes *changes) {
	defer close(t.stopped)
	poll := time.NewTicker(pollInterval)
	defer poll.Stop()
	for t.refresh(0); ; {
		select {
		case <-t.stop:
			return
		case <-t.woken:
			t.work.Run()
		case <-changes.woken:
			time.Sleep(settleTime)
			t.refresh(changes.take())
		case <-poll.C:
			t.refresh(0)
		}
	}
}

// refresh reads what has changed. While that fails, the socket sends everything.
func (t *Table) refresh(c change) {
	t.pending |= c
	former := t.exceptions
	err := t.read()
	if err != nil {
		t.devices, t.pending = nil, everything
		t.changed(Host{}, err)
	}
	excepted := differing(former, t.exceptions)
	if t.pending == 0 && len(excepted) == 0 {
		return
	}
	reroute := t.pending&routesChanged != 0 && err == nil
	if err == nil {
		t.pending = 0
	}
	for f, k := range t.flows {
		t.resolve(f, k, reroute || excepted[netip.AddrFrom16(f.to).Unmap()])
	}
}

func (t *Table) read() (err error) {
	if t.pending&hostChanged != 0 {
		host := Host{Devices: map[int]string{}}
		if t.devices, host.Addresses, err = t.kernel.host(t.names); err != nil {
			return err
		}
		for index, device := range t.devices {
			host.Devices[index] = device.name
		}
		t.changed(host, nil)
	}
	if t.pending&neighboursChanged != 0 {
		if t.neighbours, err = t.kernel.neighbours(); err != nil {
			return err
		}
	}
	t.exceptions, err = t.kernel.exceptions()
	return err
}

func differing(a, b map[netip.Addr]route) map[netip.Addr]bool {
	found := map[netip.Addr]bool{}
	for _, one := range []map[netip.Addr]route{a, b} {
		for addr := range one {
			if a[addr] != b[addr] {
				found[addr] = true
			}
		}
	}
	return found
}

func (t *Table) add(c *Cache, f flow) { t.resolve(socketFlow{c, f}, known{}, true) }

func (t *Table) remove(c *Cache, f flow) { delete(t.flows, socketFlow{c, f}) }

// resolve tells a flow's Cache of its hop, if that has changed.
func (t *Table) resolve(f socketFlow, k known, reroute bool) {
	if reroute {
		var from netip.Addr
		if f.from != [16]byte{} {
			from = netip.AddrFrom16(f.from).Unmap()
		}
		k.route = t.kernel.route(netip.AddrPortFrom(from, f.cache.port), netip.AddrPortFrom(netip.AddrFrom16(f.to).Unmap(), f.port))
	}
	if hop := t.hopOf(k.route); hop != k.hop {
		k.hop = hop
		f.cache.tell(f.flow, hop)
	}
	t.flows[f] = k
}

func (t *Table) hopOf(r route) Hop {
	device, ours := t.devices[r.next.device]
	next, found := t.neighbours[r.next]
	if !ours || !found {
		return Hop{}
	}
	mtu := device.mtu
	if r.mtu != 0 {
		mtu = min(mtu, r.mtu)
	}
	return Hop{Device: r.next.device, From: device.mac, To: next.mac, Source: r.source, MTU: mtu, unconfirmed: next.stale}
}
