package node

import (
	"cmp"
	"crypto/tls"
	"net"

	"github.com/brightbay/brightrelay/internal/store"
)

// sockets are a node's listeners, other than the media ports. Those not asked for are nil.
type sockets struct {
	http, metrics, calls, store, turn, turnTLS net.Listener
	heartbeats                                 *net.UDPConn
	tls                                        *tls.Config // for clients
}

func (n *node) listenAll() (s *sockets, err error) {
	s = &sockets{}
	if n.https || n.TURNTLSListen != "" {
		if s.tls, err = n.publicTLS(); err != nil {
			return nil, err
		}
	}
	for _, want := range []struct {
		key, address string
		listener     *net.Listener
	}{
		{"listen", n.Listen, &s.http},
		{"metrics-listen", n.MetricsListen, &s.metrics},
		{"peer-listen", n.PeerListen, &s.calls},
		{"store-listen", n.StoreListen, &s.store},
		{"turn-listen", n.TURNListen, &s.turn},
		{"turn-tls-listen", n.TURNTLSListen, &s.turnTLS},
	} {
		if want.address == "" {
			continue
		}
		if want.listener == &s.store {
			s.store, err = store.Listen(want.address)
		} else {
			*want.listener, err = net.Listen("tcp", want.address)
		}
		if err != nil {
			return nil, wrong(want.key, "%w", err)
		}
		n.atEnd(func() { _ = (*want.listener).Close() })
	}
	acknowledgeWithReplies(s.http)
	s.http = thinListener{s.http}
	peer := s.calls.Addr().(*net.TCPAddr)
	if s.heartbeats, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(peer.AddrPort())); err != nil {
		return nil, wrong("peer-listen", "%w", err)
	}
	n.atEnd(func() { _ = s.heartbeats.Close() })
	return s, nil
}

// public returns where clients reach a listener: as given, or at the host of the URL.
func (n *node) public(given string, listener net.Listener) string {
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	return cmp.Or(given, net.JoinHostPort(n.host, port))
}

// advertised is public for other nodes, which can use the one address that a listener is bound to.
func (n *node) advertised(given string, listener net.Listener) string {
	if bound := listener.Addr().(*net.TCPAddr); !bound.IP.IsUnspecified() {
		return cmp.Or(given, bound.String())
	}
	return n.public(given, listener)
}

// thinListener is for connections that carry little, over links that may lose much.
type thinListener struct{ net.Listener }

func (l thinListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		retryEvenly(tcp)
	}
	return conn, err
}
