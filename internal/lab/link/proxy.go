package link

import (
	"net"
	"net/netip"
	"sync"
)

// Paths gives the path for a client that a proxy has not seen before.
type Paths func(client netip.AddrPort) Path

// Through sends every client over the one path, as if they were one person.
func Through(path Path) Paths { return func(netip.AddrPort) Path { return path } }

// Emulator gives each client address a link of its own, and changes them all at once.
type Emulator struct {
	mu             sync.Mutex
	down, up       Config
	cutUp, cutDown bool
	seed           uint64
	clients        map[netip.AddrPort]*Access
}

// NewEmulator returns an Emulator whose links start out as given.
func NewEmulator(down, up Config, seed uint64) *Emulator {
	return &Emulator{down: down, up: up, seed: seed, clients: map[netip.AddrPort]*Access{}}
}

// Path is a Paths.
func (e *Emulator) Path(client netip.AddrPort) Path {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.clients[client] == nil {
		e.clients[client] = NewAccess(e.down, e.up, e.seed, uint64(len(e.clients)))
	}
	return Path{Access: e.clients[client], Cut: func() (up, down bool) {
		e.mu.Lock()
		defer e.mu.Unlock()
		return e.cutUp, e.cutDown
	}}
}

// Set changes every link, present and future.
func (e *Emulator) Set(down, up Config) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.down, e.up = down, up
	for _, access := range e.clients {
		access.Set(down, up)
	}
}

// Cut silently cuts or restores each direction of every link.
func (e *Emulator) Cut(up, down bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.cutUp, e.cutDown = up, down
}

// TCPProxy forwards connections to one address, each over an emulated path.
type TCPProxy struct {
	listener net.Listener

	mu     sync.Mutex
	conns  map[net.Conn]struct{}
	closed bool
}

// ListenTCP starts a proxy on the listen address, which may have port 0.
func ListenTCP(listen, target string, paths Paths) (*TCPProxy, error) {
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
			go p.forward(client, target, paths)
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

func (p *TCPProxy) forward(client net.Conn, target string, paths Paths) {
	defer p.track(client)()
	relay, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer p.track(relay)()
	Splice(client, relay, paths(addrPort(client.RemoteAddr())))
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
