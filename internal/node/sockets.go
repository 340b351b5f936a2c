package node

import (
	"cmp"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/pki"
)

// rereadCertificateAfter lets a renewed certificate take effect without a restart.
const rereadCertificateAfter = time.Minute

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
		if *want.listener, err = net.Listen("tcp", want.address); err != nil {
			return nil, wrong(want.key, "%w", err)
		}
		n.atEnd(func() { _ = (*want.listener).Close() })
	}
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

func (n *node) publicTLS() (*tls.Config, error) {
	certFile := cmp.Or(n.TLSCert, n.keys.Path(pki.ServerCertFile))
	keyFile := cmp.Or(n.TLSKey, n.keys.Path(pki.ServerKeyFile))
	current, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, wrong("tls-cert", "%w", err)
	}
	var mu sync.Mutex
	read := time.Now()
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(read) > rereadCertificateAfter {
			read = time.Now()
			if renewed, err := tls.LoadX509KeyPair(certFile, keyFile); err == nil {
				current = renewed
			} else {
				n.log.Warn("keeping the old certificate", "error", err)
			}
		}
		return new(current), nil
	}}, nil
}

func (n *node) externalStoreTLS() (*tls.Config, error) {
	authority, err := pki.ReadAuthority(n.StoreCA)
	if err != nil {
		return nil, wrong("store-ca", "%w", err)
	}
	certificate, err := tls.LoadX509KeyPair(n.StoreCert, n.StoreKey)
	if err != nil {
		return nil, wrong("store-cert", "%w", err)
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: authority, Certificates: []tls.Certificate{certificate}}, nil
}
