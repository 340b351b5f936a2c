package turn

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	pion "github.com/pion/turn/v5"

	"github.com/brightbay/brightrelay/internal/dataplane/tunnel"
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
	ports := m.family(config.Network == "udp4")
	if len(ports) == 0 {
		return nil, nil, errFamily
	}
	port := ports[0]
	local := netip.AddrPortFrom(port.Local.Addr(), uint16(config.RequestedPort))
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(local))
	if err != nil {
		return nil, nil, err
	}
	_ = conn.SetReadBuffer(socketBuffer) // the shards warn if the system allows less
	socket := &relaySocket{PacketConn: conn, ports: ports, all: m, user: config.UserID}
	if err := m.passes.hold(socket); err != nil {
		_ = conn.Close()
		return nil, nil, err
	}
	relayed := netip.AddrPortFrom(port.Advertised.Addr(), addrPort(conn.LocalAddr()).Port())
	socket.leg = m.tunnels.Open(addrPort(conn.LocalAddr()), relayed, socket.cut)
	socket.relayed = net.UDPAddrFromAddrPort(relayed)
	m.sockets.Store(socket.relayed, socket)
	return socket, socket.relayed, nil
}

// attach gives an allocation's socket its client. Until then it forwards nothing.
func (m *mediaPorts) attach(relayed net.Addr, client *connection) {
	if found, ok := m.sockets.Load(relayed); ok {
		socket := found.(*relaySocket)
		if socket.client.Store(client); !m.passes.admits(socket.user) {
			socket.cut() // it was revoked while there was nothing to cut
		}
	}
}

func (m *mediaPorts) AllocateListener(pion.AllocateListenerConfig) (net.Listener, net.Addr, error) {
	return nil, nil, errOnlyUDP
}

func (m *mediaPorts) AllocateConn(pion.AllocateConnConfig) (net.Conn, error) {
	return nil, errOnlyUDP
}

// relaySocket translates between advertised and local addresses, and drops what has neither.
type relaySocket struct {
	net.PacketConn
	// ports are those of the allocation's family. One socket may be advertised in both,
	// and a client has no permission for a reply that bears the other's address.
	ports   []MediaPort
	all     *mediaPorts
	user    string
	relayed net.Addr
	leg     *tunnel.Leg
	client  atomic.Pointer[connection]
}

// WriteTo is called by the goroutine that has just read the packet from the client.
func (r *relaySocket) WriteTo(packet []byte, to net.Addr) (int, error) {
	for _, port := range r.ports {
		if client := r.client.Load(); client != nil && port.Advertised == addrPort(to) {
			_, err := r.PacketConn.WriteTo(r.all.tunnels.StampArrival(slices.Clip(packet), client.arrival), net.UDPAddrFromAddrPort(port.Local))
			return len(packet), err
		}
	}
	r.all.refused.Add(1)
	return len(packet), nil
}

// ReadFrom returns the next packet that may leave the node now. pion writes it to the client at once.
func (r *relaySocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		n, from, err := r.PacketConn.ReadFrom(buffer)
		if err != nil {
			return 0, nil, err
		}
		client := r.client.Load()
		port := slices.IndexFunc(r.ports, func(port MediaPort) bool { return port.Local == addrPort(from) })
		parcel := r.leg.Unpack(buffer[:n])
		if port < 0 || client == nil || parcel.Stray {
			r.all.refused.Add(1)
			continue
		}
		client.writing.Store(0)
		if !client.clear(parcel) || r.leg.Void(parcel) {
			r.all.late.Add(1)
			continue
		}
		r.leg.Sent(parcel)
		client.writing.Store(int64(parcel.GoneBy))
		return len(parcel.Packet), net.UDPAddrFromAddrPort(r.ports[port].Advertised), nil
	}
}

func (r *relaySocket) cut() {
	if client := r.client.Load(); client != nil {
		client.cut()
	}
}

func (r *relaySocket) Close() error {
	r.leg.Close()
	r.all.passes.release(r)
	r.all.sockets.Delete(r.relayed)
	return r.PacketConn.Close()
}

// addrPort is zero for anything but a UDP address.
func addrPort(addr net.Addr) netip.AddrPort {
	udp, _ := addr.(*net.UDPAddr)
	both := udp.AddrPort()
	return netip.AddrPortFrom(both.Addr().Unmap(), both.Port())
}
