package link

import (
	"net"
	"net/netip"
	"sync"
)

// TCPProxy forwards connections to one address, over one person's path.
type TCPProxy struct {
	listener net.Listener

	mu     sync.Mutex
	conns  map[net.Conn]struct{}
	closed bool
}

// ListenTCP starts a proxy on the listen address, which may have port 0.
func ListenTCP(listen, target string, path Path) (*TCPProxy, error) {
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return nil, err
	}
	p := &TCPProxy{listener: listener, conns: map[net.Conn]struct{}{}}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go p.forward(client, target, path)
		}
	}()
	return p, nil
}

// Addr is where the proxy listens.
func (p *TCPProxy) Addr() netip.AddrPort { return addrPort(p.listener.Addr()) }

// Close stops listening and ends every connection at once.
func (p *TCPProxy) Close() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	for conn := range p.conns {
		conn.Close()
	}
	return p.listener.Close()
}

func (p *TCPProxy) forward(client net.Conn, target string, path Path) {
	defer p.track(client)()
	relay, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer p.track(relay)()
	Splice(client, relay, path)
}

// track lets Close find a connection, until release closes it.
func (p *TCPProxy) track(conn net.Conn) (release func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conns[conn] = struct{}{}; p.closed {
		conn.Close()
	}
	return func() {
		conn.Close()
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.conns, conn)
	}
}

// addrPort takes the address of an open TCP or UDP socket, which always parses.
func addrPort(addr net.Addr) netip.AddrPort { return netip.MustParseAddrPort(addr.String()) }
