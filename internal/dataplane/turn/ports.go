package turn

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pion "github.com/pion/turn/v5"

	"github.com/brightbay/brightrelay/internal/dataplane/tunnel"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/transport"
)

// socketBuffer holds what a class of eight is sent while TCP repairs a loss. It costs memory only when it is used.
const socketBuffer = 1 << 20

var (
	errOnlyUDP = errors.New("only UDP is forwarded")
	errFamily  = errors.New("no media port has that address family")
)

// mediaPorts makes the relay sockets, and holds them to the node's media ports.
// TURN's own permissions name only a host, so the port is checked on each packet.
type mediaPorts struct {
	ports         atomic.Pointer[[]MediaPort]
	tunnels       *tunnel.Hub
	passes        *passes
	sockets       sync.Map // by the very net.Addr that pion was given
	refused, late atomic.Uint64

	bondsMu   sync.Mutex // taken before any bond's own
	bonds     map[bondKey]*bond
	spares    atomic.Int64 // the members of bonds, beyond one each
	maxSpares int64
}

func (m *mediaPorts) permits(_ net.Addr, peer net.IP) bool {
	return slices.ContainsFunc(*m.ports.Load(), func(port MediaPort) bool {
		return peer.Equal(port.Advertised.Addr().AsSlice())
	})
}

func (m *mediaPorts) Validate() error { return nil }

// family returns the media ports that are advertised in one address family.
func (m *mediaPorts) family(ipv4 bool) []MediaPort {
	return slices.DeleteFunc(slices.Clone(*m.ports.Load()), func(port MediaPort) bool { return port.Advertised.Addr().Is4() != ipv4 })
}

func (m *mediaPorts) AllocatePacketConn(config pion.AllocateListenerConfig) (net.PacketConn, net.Addr, error) {
	if user, bonded := strings.CutSuffix(config.UserID, bondSuffix); bonded {
		joined, err := m.joinBond(bondKey{user, config.Network})
		if err != nil {
			return nil, nil, err
		}
		return joined, joined.relayed, nil
	}
	socket := &relaySocket{user: config.UserID}
	if err := m.passes.hold(socket); err != nil {
		return nil, nil, err
	}
	own, err := m.openOutlet(config.Network, config.RequestedPort, socket.cut)
	if err != nil {
		m.passes.release(socket)
		return nil, nil, err
	}
	socket.open(own)
	return socket, socket.relayed, nil
}

func (m *mediaPorts) openOutlet(network string, port int, cut func()) (*outlet, error) {
	ports := m.family(network == "udp4")
	if len(ports) == 0 {
		return nil, errFamily
	}
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(ports[0].Local.Addr(), uint16(port))))
	if err != nil {
		return nil, err
	}
	_ = conn.SetReadBuffer(socketBuffer) // the shards warn if the system allows less
	local := addrPort(conn.LocalAddr())
	leg := m.tunnels.Open(local, netip.AddrPortFrom(ports[0].Advertised.Addr(), local.Port()), cut)
	o := &outlet{UDPConn: conn, ports: ports, all: m, leg: leg}
	for _, port := range ports {
		o.advertised = append(o.advertised, net.UDPAddrFromAddrPort(port.Advertised))
	}
	return o, nil
}

// attach gives an allocation's socket its client. Until then it forwards nothing.
func (m *mediaPorts) attach(relayed net.Addr, client *connection) {
	if found, ok := m.sockets.Load(relayed); ok && client != nil {
		socket := found.(*relaySocket)
		client.serve(socket.leg)
		from, _ := netip.ParseAddrPort(client.RemoteAddr().String())
		socket.leg.SetClient(from.Addr())
		// It may have been revoked while there was nothing to cut.
		if socket.client.Store(client); !m.passes.admits(socket.user) || !socket.takesFamilyOf(client.RemoteAddr()) {
			socket.cut()
		}
	}
}

func (m *mediaPorts) AllocateListener(pion.AllocateListenerConfig) (net.Listener, net.Addr, error) {
	return nil, nil, errOnlyUDP
}

func (m *mediaPorts) AllocateConn(pion.AllocateConnConfig) (net.Conn, error) {
	return nil, errOnlyUDP
}

// outlet is the socket behind a relayed address. It translates between advertised and local addresses, and drops what has neither.
type outlet struct {
	*net.UDPConn
	// ports are those of the allocation's family. One socket may be advertised in both,
	// and a client has no permission for a reply that bears the other's address.
	ports      []MediaPort
	advertised []net.Addr // theirs, in pion's form
	all        *mediaPorts
	leg        *tunnel.Leg

	first    sync.Once
	overIPv4 bool // its first client came so
}

// takesFamilyOf keeps a bond to one IP version. A browser that has both opens each connection twice, and would use up its quota.
func (o *outlet) takesFamilyOf(client net.Addr) bool {
	addr, _ := netip.ParseAddrPort(client.String())
	o.first.Do(func() { o.overIPv4 = addr.Addr().Is4() })
	return o.overIPv4 == addr.Addr().Is4()
}

// delivery is a shard's packet, and that shard's advertised address.
type delivery struct {
	tunnel.Parcel
	from net.Addr
}

func (o *outlet) receive(buffer []byte) (delivery, error) {
	for {
		n, from, err := o.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return delivery{}, err
		}
		port := slices.IndexFunc(o.ports, func(port MediaPort) bool { return port.Local == unmap(from) })
		if parcel := o.leg.Unpack(buffer[:n]); port >= 0 && !parcel.Stray {
			return delivery{parcel, o.advertised[port]}, nil
		}
		o.all.refused.Add(1)
	}
}

// pass gives a shard a client's packet.
func (o *outlet) pass(stamped []byte, to netip.AddrPort) error {
	if kind := transport.Classify(stamped); kind == transport.RTP || kind == transport.RTCP {
		if inlet := o.all.tunnels.Inlet(to.Port()); inlet != nil {
			inlet.Put(tunnel.Datagram{Data: stamped, From: addrPort(o.LocalAddr()), To: to.Addr(), At: udp.Now()})
			return nil
		}
	}
	_, err := o.WriteToUDPAddrPort(stamped, to)
	return err
}

func (o *outlet) Close() error {
	o.leg.Close()
	return o.UDPConn.Close()
}

// relaySocket is one allocation.
type relaySocket struct {
	*outlet
	user    string
	relayed net.Addr
	client  atomic.Pointer[connection]
	stamped []byte // forward's scratch space
}

func (r *relaySocket) open(o *outlet) {
	r.outlet, r.relayed = o, net.UDPAddrFromAddrPort(o.leg.Relayed)
	o.all.sockets.Store(r.relayed, r)
}

// WriteTo is called by the goroutine that has just read the packet from the client.
func (r *relaySocket) WriteTo(packet []byte, to net.Addr) (int, error) {
	return r.forward(packet, to, nothingHeld)
}

// forward takes the time since when the client's other connections may have held packets.
func (r *relaySocket) forward(packet []byte, to net.Addr, othersHeldSince time.Duration) (int, error) {
	for _, port := range r.ports {
		if client := r.client.Load(); client != nil && port.Advertised == addrPort(to) {
			arrival := client.arrival
			arrival.Held.Others = max(0, arrival.At-othersHeldSince)
			r.stamped = r.all.tunnels.StampArrival(append(r.stamped[:0], packet...), arrival)
			return len(packet), r.pass(r.stamped, port.Local)
		}
	}
	r.all.refused.Add(1)
	return len(packet), nil
}

// ReadFrom returns the next packet that may leave the node now. pion writes it to the client at once.
func (r *relaySocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	r.written()
	for {
		d, err := r.receive(buffer)
		if err != nil {
			return 0, nil, err
		}
		if r.release(d.Parcel) {
			return len(d.Packet), d.from, nil
		}
	}
}

// release waits until the connection can take a parcel, and reports whether that may still leave.
func (r *relaySocket) release(parcel tunnel.Parcel) bool {
	client := r.client.Load()
	if client == nil {
		r.all.refused.Add(1)
		return false
	}
	if !client.clear(&parcel) || !r.leg.Release(parcel) {
		r.all.late.Add(1)
		return false
	}
	client.expect(parcel.Limits)
	return true
}

// written ends the last packet's limits. pion asks for another only once it has written that one.
func (r *relaySocket) written() {
	if client := r.client.Load(); client != nil {
		client.expect(tunnel.Limits{})
	}
}

func (r *relaySocket) cut() {
	if client := r.client.Load(); client != nil {
		client.cut()
	}
}

func (r *relaySocket) forget() {
	r.all.passes.release(r)
	r.all.sockets.Delete(r.relayed)
}

func (r *relaySocket) Close() error {
	r.forget()
	return r.outlet.Close()
}

// addrPort is zero for anything but a UDP address.
func addrPort(addr net.Addr) netip.AddrPort {
	known, _ := addr.(*net.UDPAddr)
	return unmap(known.AddrPort())
}

func unmap(addr netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}
