package harness

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
)

// proxyBuffer holds any UDP datagram.
const proxyBuffer = 64 << 10

// A proxy stands at one of a node's advertised addresses, for TCP and UDP alike,
// and carries only what the cuts allow.
type proxy struct {
	node             int
	backend          netip.AddrPort
	cuts, streamCuts *cuts // for UDP, and for TCP
	// owner names the node that has this socket, or else Clients.
	owner func(socketKey) int

	tcp *net.TCPListener
	udp *net.UDPConn
}

// listenBoth opens a TCP and a UDP socket at one address.
func listenBoth(address netip.AddrPort) (*net.TCPListener, *net.UDPConn, error) {
	tcp, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return nil, nil, err
	}
	udp, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, nil, errors.Join(err, tcp.Close())
	}
	return tcp, udp, nil
}

// start serves at an address until ctx ends.
func (p *proxy) start(ctx context.Context, address netip.AddrPort) (err error) {
	if p.tcp, p.udp, err = listenBoth(address); err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _, _ = p.tcp.Close(), p.udp.Close() })
	go p.acceptStreams(ctx)
	go p.forwardDatagrams()
	return nil
}

func (p *proxy) acceptStreams(ctx context.Context) {
	for {
		front, err := p.tcp.AcceptTCP()
		if err != nil {
			return
		}
		go p.forwardStream(ctx, front)
	}
}

// forwardStream holds bytes, and the news that an end has closed, for as long as
// a cut lasts. That is how TCP looks across a silent cut.
func (p *proxy) forwardStream(ctx context.Context, front *net.TCPConn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = front.Close() })

	source := p.findOwner("tcp", front.RemoteAddr().(*net.TCPAddr).AddrPort())
	await := func() error {
		if !p.streamCuts.any() {
			return nil
		}
		return p.streamCuts.awaitStream(ctx, Route{source(), p.node})
	}
	if await() != nil {
		return
	}
	back, err := new(net.Dialer).DialContext(ctx, "tcp", p.backend.String())
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = back.Close() })
	go func() {
		copyStream(front, back, await)
		cancel()
	}()
	copyStream(back, front, await)
}

func copyStream(to, from net.Conn, await func() error) {
	buffer := make([]byte, proxyBuffer)
	for {
		n, readErr := from.Read(buffer)
		if await() != nil {
			return
		}
		if _, err := to.Write(buffer[:n]); err != nil || readErr != nil {
			return
		}
	}
}

// findOwner starts the search for a socket's owner. That is slow, so only a cut waits for it.
func (p *proxy) findOwner(network string, address netip.AddrPort) func() int {
	socket := keyOf(network, address.Port(), p.tcp.Addr().(*net.TCPAddr).AddrPort().Port())
	owner := sync.OnceValue(func() int { return p.owner(socket) })
	go owner()
	return owner
}

// datagramFlow is one sender's way through the proxy, as in a NAT.
type datagramFlow struct {
	back   *net.UDPConn
	source func() int
}

func (p *proxy) forwardDatagrams() {
	flows := map[netip.AddrPort]datagramFlow{}
	defer func() {
		for _, flow := range flows {
			_ = flow.back.Close()
		}
	}()
	buffer := make([]byte, proxyBuffer)
	for {
		n, from, err := p.udp.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		flow, known := flows[from]
		if !known {
			if flow.back, err = net.ListenUDP("udp", &net.UDPAddr{IP: p.backend.Addr().AsSlice()}); err != nil {
				continue
			}
			flow.source = p.findOwner("udp", from)
			flows[from] = flow
			go p.returnDatagrams(flow, from)
		}
		if !p.cuts.any() || !p.cuts.blocks(Route{flow.source(), p.node}) {
			_, _ = flow.back.WriteToUDPAddrPort(buffer[:n], p.backend) // UDP may lose
		}
	}
}

func (p *proxy) returnDatagrams(flow datagramFlow, to netip.AddrPort) {
	buffer := make([]byte, proxyBuffer)
	for {
		n, err := flow.back.Read(buffer)
		if err != nil {
			return
		}
		if !p.cuts.any() || !p.cuts.blocks(Route{p.node, flow.source()}) {
			_, _ = p.udp.WriteToUDPAddrPort(buffer[:n], to)
		}
	}
}
