package node

import (
	"maps"
	"net"
	"net/netip"
	"slices"
	"time"
)

// routeWithin bounds the look-up of a member's name.
const routeWithin = time.Second

// privateBlocks are separate networks unless someone has joined them, as a container's bridge and its host's are.
var privateBlocks = []netip.Prefix{
	netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("172.16.0.0/12"), netip.MustParsePrefix("192.168.0.0/16"),
	netip.MustParsePrefix("fc00::/7"), carrierNAT,
}

// peerAddress is where other nodes reach the peer port. A cloud's firewall often admits them only at
// a private address, and --store-members shows which network they use.
func (n *node) peerAddress(listener net.Listener) string {
	bound := listener.Addr().(*net.TCPAddr)
	if n.PeerAdvertise != "" || !bound.IP.IsUnspecified() {
		return n.advertised(n.PeerAdvertise, listener)
	}
	_, port, _ := net.SplitHostPort(bound.String())
	return net.JoinHostPort(n.peerHost(routeTo), port)
}

func (p *plan) peerHost(route func(address string) (local, remote netip.Addr)) string {
	if address, isMember := p.members[p.Name]; isMember {
		host, _, _ := net.SplitHostPort(address)
		return host
	}
	own, _ := netip.ParseAddr(p.host)
	for _, address := range slices.Sorted(maps.Values(p.members)) {
		local, remote := route(address)
		block := slices.IndexFunc(privateBlocks, func(b netip.Prefix) bool { return b.Contains(local) && b.Contains(remote) })
		if block >= 0 && !privateBlocks[block].Contains(own) {
			return local.String()
		}
		if remote.IsValid() {
			break
		}
	}
	return p.host
}

// routeTo asks the kernel which address it would send from. It sends nothing.
func routeTo(address string) (local, remote netip.Addr) {
	conn, err := net.DialTimeout("udp", address, routeWithin)
	if err != nil {
		return local, remote
	}
	defer conn.Close()
	ip := func(a net.Addr) netip.Addr { return a.(*net.UDPAddr).AddrPort().Addr().Unmap() }
	return ip(conn.LocalAddr()), ip(conn.RemoteAddr())
}
