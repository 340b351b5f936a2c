package node

import (
	"crypto/tls"
	"net"
	"net/netip"
	"slices"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/dataplane/turn"
	"github.com/brightbay/brightrelay/internal/platform/portmux"
)

func (n *node) startTURN(sockets *sockets) (err error) {
	if sockets.turn == nil && sockets.turnTLS == nil && n.sharedTURN == "" {
		if n.TURN != off {
			n.log.Warn("networks that block UDP cannot join: TURN does not pass the proxy at --url, so give it a port with --turn-tls-listen")
		}
		if !slices.ContainsFunc(n.mediaAdvertise, func(a netip.AddrPort) bool { return a.Addr().Is6() || a.Addr().IsLoopback() }) {
			n.log.Warn("networks that have only IPv6 cannot join: serve TURN, or give --media-advertise an IPv6 address too")
		}
		return nil
	}
	if err := turn.CheckKernel(); err != nil {
		n.log.Warn("video by TURN will freeze on lossy links: load the kernel's tcp_bbr, and allow it in net.ipv4.tcp_allowed_congestion_control", "error", err)
	}
	config := turn.Config{
		TCP: sockets.turn, TLS: sockets.turnTLS, TLSConfig: sockets.tls, SharedURL: n.sharedTURN,
		Tunnels: n.engine.Tunnels(), Edge: n.engine.Edge(), Media: n.mediaPorts(), SpareConnections: n.turnConnections / 2,
	}
	if config.TCP != nil {
		config.TCPAddress = n.public(n.TURNAdvertise, config.TCP)
	}
	if config.TLS != nil {
		config.TLSAddress = n.public(n.TURNTLSAdvertise, config.TLS)
	}
	if n.turn, err = turn.Start(config); err != nil {
		return wrong("turn-listen", "%w", err)
	}
	return nil
}

func (n *node) iceServers(session string) []protocol.ICEServer {
	if n.turn == nil {
		return nil
	}
	return []protocol.ICEServer{n.turn.Credentials(session)}
}

func (n *node) revokeTURN(session string) {
	if n.turn != nil {
		n.turn.Revoke(session)
	}
}

// httpListener returns the public port's connections that are HTTP, with any TLS taken off.
func (n *node) httpListener(sockets *sockets) net.Listener {
	config := portmux.Config{Within: requestWithin, TURN: n.serveSharedTURN, Log: n.log}
	if n.https {
		// Firefox uses TURN over TLS only to a host name. The media is encrypted either way.
		config.TLS, config.PlainTURN = sockets.tls, net.ParseIP(n.host) != nil
	}
	switch {
	case n.sharedTURN != "":
		return portmux.New(sockets.http, config)
	case n.https:
		return tls.NewListener(sockets.http, sockets.tls)
	}
	return sockets.http
}

// serveSharedTURN counts a connection against TURN's limit from now on, so that TURN cannot crowd out the WebSockets.
func (n *node) serveSharedTURN(accepted net.Conn, resume func(net.Conn) net.Conn) {
	if conn := n.ports[sharedTURNPort].Take(accepted); conn != nil {
		n.turn.Serve(conn, resume)
	}
}
