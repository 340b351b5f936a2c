//go:build linux

package nexthop

import (
	"errors"
	"maps"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/jsimonetti/rtnetlink/v2"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/dataplane/udp/frame"
)

var (
	relay, gateway = netip.MustParseAddr("192.0.2.1"), onLink{2, netip.MustParseAddr("192.0.2.2")}
	client, other  = netip.MustParseAddrPort("198.51.100.7:5000"), netip.MustParseAddrPort("198.51.100.8:5000")
	usual          = Hop{Device: 2, From: frame.MAC{1}, To: frame.MAC{2}, Source: relay, MTU: 1500}
)

// world is a kernel, and a Table and Cache that run when it says so.
type world struct {
	*testing.T
	routes map[netip.AddrPort]*Route
	table  *Table
	cache  *Cache
	now    time.Duration

	way      route
	near     map[onLink]neighbour
	excepted map[netip.Addr]route
	broken   error
	lookUps  int
}

func (w *world) host([]string) (map[int]device, []netip.Addr, error) {
	return map[int]device{2: {"eth0", usual.From, 1500}}, []netip.Addr{relay}, nil
}
func (w *world) neighbours() (map[onLink]neighbour, error) { return maps.Clone(w.near), w.broken }
func (w *world) exceptions() (map[netip.Addr]route, error) { return maps.Clone(w.excepted), nil }
func (w *world) close()                                    {}

func (w *world) route(_, to netip.AddrPort) route {
	w.lookUps++
	if r, ok := w.excepted[to.Addr()]; ok {
		return r
	}
	return w.way
}

func newWorld(t *testing.T) *world {
	w := &world{T: t, routes: map[netip.AddrPort]*Route{}, way: route{next: gateway, source: relay}, near: map[onLink]neighbour{gateway: {mac: usual.To}}}
	w.table = newTable(w, []string{"eth0"}, func(Host, error) {})
	w.table.refresh(0)
	w.cache = w.table.NewCache(7450)
	for range busyFlow {
		w.expect("a new flow", client, Hop{})
		w.expect("a new flow", other, Hop{})
	}
	w.expect("a busy flow", client, usual)
	return w
}

// expect sends a message. The zero Hop is the socket.
func (w *world) expect(what string, to netip.AddrPort, want Hop) {
	w.Helper()
	w.table.work.Run()
	w.cache.Update(w.now)
	if w.routes[to] == nil {
		w.routes[to] = new(Route)
	}
	got, ok := w.cache.HopOn(w.routes[to], relay, to)
	if !ok {
		w.cache.Missed(relay, to)
	}
	if got.unconfirmed = false; got != want {
		w.Fatalf("%s takes %+v, want %+v", what, got, want)
	}
}

func TestOnlyAKnownNeighbourOnANamedDeviceIsAHop(t *testing.T) {
	w := newWorld(t)
	w.way.next.device = 3
	w.near[w.way.next] = neighbour{mac: frame.MAC{3}}
	w.table.refresh(routesChanged | neighboursChanged)
	w.expect("a route through another device", client, Hop{})

	w.way.next = gateway
	delete(w.near, gateway)
	w.table.refresh(routesChanged | neighboursChanged)
	w.expect("an unknown neighbour", client, Hop{})

	before := w.lookUps
	w.near[gateway] = neighbour{mac: usual.To, stale: true}
	w.table.refresh(neighboursChanged)
	w.expect("the first message for a stale neighbour", client, Hop{})
	w.expect("the second", client, usual)
	if w.lookUps != before {
		t.Error("a neighbour's change made the Table ask for routes")
	}
}

func TestExceptionCostsOneLookUpAndBindsOneFlow(t *testing.T) {
	w, narrow := newWorld(t), usual
	before := w.lookUps
	narrow.MTU, w.excepted = 1280, map[netip.Addr]route{client.Addr(): {gateway, relay, 1280}}
	w.table.refresh(0)
	w.table.refresh(0)
	w.expect("the narrow path", client, narrow)
	w.expect("another", other, usual)
	w.excepted = nil
	w.table.refresh(0)
	w.expect("the path after its exception", client, usual)
	if w.lookUps != before+2 {
		t.Errorf("%d look-ups", w.lookUps-before)
	}
}

func TestSocketSendsWhileTheKernelCannotBeAsked(t *testing.T) {
	w := newWorld(t)
	w.broken, w.way.mtu = errors.New("no memory"), 1400
	w.table.refresh(everything)
	w.expect("a flow", client, Hop{})
	w.broken = nil
	w.table.refresh(0)
	want := usual
	want.MTU = 1400
	w.expect("the flow afterwards", client, want)
}

func TestIdleFlowIsForgottenAndASparseOneNeverLookedUp(t *testing.T) {
	w := newWorld(t)
	before, standby := w.lookUps, netip.MustParseAddrPort("198.51.100.9:5000")
	for range 100 {
		w.now += time.Second
		w.expect("a flow in use", client, usual)
		w.expect("a standby's check", standby, Hop{})
	}
	if len(w.table.flows) != 1 || len(w.cache.flows) > 2 || w.lookUps != before {
		t.Errorf("the Table has %d flows and the Cache %d, after %d look-ups", len(w.table.flows), len(w.cache.flows), w.lookUps-before)
	}
	for range busyFlow {
		w.expect("a flow that returns", other, Hop{})
	}
	w.expect("and is busy again", other, usual)
}

func TestFlowStaysWithTheSocketWhileThatHearsIt(t *testing.T) {
	w := newWorld(t)
	for second := range 60 {
		if second%5 == 0 {
			w.cache.Heard(relay, client)
		}
		w.now += time.Second
		w.expect("a flow that comes by the socket", client, Hop{})
		w.expect("another", other, usual)
	}
	for range barredSweeps {
		w.cache.Missed(relay, client)
		w.now += sweepInterval
		w.cache.Update(w.now)
	}
	w.expect("one that no longer does", client, usual)

	if w.cache.Heard(relay, netip.MustParseAddrPort("203.0.113.1:1")); len(w.cache.flows) != 1 {
		t.Errorf("a stranger's packet left %d flows", len(w.cache.flows))
	}
}

func TestOnlyAPlainRouteIsUsed(t *testing.T) {
	ip := func(a netip.Addr) net.IP { return a.AsSlice() }
	via := netip.MustParseAddr("fe80::2")
	tunnel, _ := netlink.MarshalAttributes([]netlink.Attribute{{Type: unix.RTA_ENCAP_TYPE, Data: []byte{1, 0}}})
	for name, c := range map[string]struct {
		kind       uint8
		attributes rtnetlink.RouteAttributes
		more       []byte
		want       route
	}{
		"on the link":     {kind: unix.RTN_UNICAST, want: route{next: onLink{2, client.Addr()}}},
		"by a gateway":    {unix.RTN_UNICAST, rtnetlink.RouteAttributes{Gateway: ip(gateway.addr), Src: ip(relay), Metrics: &rtnetlink.RouteMetrics{MTU: 1300}}, nil, route{gateway, relay, 1300}},
		"by an IPv6 one":  {unix.RTN_UNICAST, rtnetlink.RouteAttributes{Via: &rtnetlink.RouteVia{Family: unix.AF_INET6, Addr: ip(via)}}, nil, route{next: onLink{2, via}}},
		"to this host":    {kind: unix.RTN_LOCAL},
		"to all":          {kind: unix.RTN_BROADCAST},
		"inside a tunnel": {kind: unix.RTN_UNICAST, more: tunnel},
	} {
		c.attributes.Dst, c.attributes.OutIface = ip(client.Addr()), 2
		data, err := (&rtnetlink.RouteMessage{Family: unix.AF_INET, Type: c.kind, Attributes: c.attributes}).MarshalBinary()
		if to, got := readRoute(append(data, c.more...)); err != nil || to != client.Addr() || got != c.want {
			t.Errorf("%s: %+v to %v: %v", name, got, to, err)
		}
	}
}

func BenchmarkLookUp(b *testing.B) {
	k, err := dialKernel()
	if err != nil {
		b.Skip(err)
	}
	defer k.close()
	loopback := netip.MustParseAddrPort("127.0.0.1:7450")
	for b.Loop() {
		k.route(loopback, loopback)
	}
}
