package turn

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"

	pion "github.com/pion/turn/v5"
)

var (
	errOnlyUDP = errors.New("only UDP is forwarded")
	errFamily  = errors.New("no media port has that address family")
)

// mediaPorts makes the relay sockets, and holds them to the node's media ports.
// TURN's own permissions name only a host, so the port is checked on each packet.
type mediaPorts struct {
	ports   []MediaPort
	refused atomic.Uint64
}

func (m *mediaPorts) permits(_ net.Addr, peer net.IP) bool {
	return slices.ContainsFunc(m.ports, func(port MediaPort) bool {
		return peer.Equal(port.Advertised.Addr().AsSlice())
	})
}

func (m *mediaPorts) Validate() error { return nil }

// family returns the media ports that are advertised in one address family.
func (m *mediaPorts) family(ipv4 bool) []MediaPort {
	return slices.DeleteFunc(slices.Clone(m.ports), func(port MediaPort) bool { return port.Advertised.Addr().Is4() != ipv4 })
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
	relayed := netip.AddrPortFrom(port.Advertised.Addr(), addrPort(conn.LocalAddr()).Port())
	return &relaySocket{PacketConn: conn, ports: ports, refused: &m.refused}, net.UDPAddrFromAddrPort(relayed), nil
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
	refused *atomic.Uint64
}

func (r *relaySocket) WriteTo(packet []byte, to net.Addr) (int, error) {
	for _, port := range r.ports {
		if port.Advertised == addrPort(to) {
			return r.PacketConn.WriteTo(packet, net.UDPAddrFromAddrPort(port.Local))
		}
	}
	r.refused.Add(1)
	return len(packet), nil
}

func (r *relaySocket) ReadFrom(packet []byte) (int, net.Addr, error) {
	for {
		n, from, err := r.PacketConn.ReadFrom(packet)
		if err != nil {
			return 0, nil, err
		}
		for _, port := range r.ports {
			if port.Local == addrPort(from) {
				return n, net.UDPAddrFromAddrPort(port.Advertised), nil
			}
		}
		r.refused.Add(1)
	}
}

// addrPort is zero for anything but a UDP address.
func addrPort(addr net.Addr) netip.AddrPort {
	udp, _ := addr.(*net.UDPAddr)
	both := udp.AddrPort()
	return netip.AddrPortFrom(both.Addr().Unmap(), both.Port())
}
