package link

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/transport"
)

const (
	maxDatagram = 65535
	// socketBuffer absorbs a keyframe for every stream while the proxy is not scheduled.
	socketBuffer = 4 << 20
	// flowIdle is how long a client may be silent before it is forgotten, as by a NAT.
	flowIdle = 2 * time.Minute
)

// UDPProxy forwards datagrams to one address and back, over one person's path.
// The target sees a different port for each of their sockets.
type UDPProxy struct {
	front  *net.UDPConn
	target *net.UDPAddr
	path   Path
	done   chan struct{}

	mu    sync.Mutex
	flows map[netip.AddrPort]*udpFlow
}

type udpFlow struct {
	back     *net.UDPConn
	up, down *timedPipe
}

// ListenUDP starts a proxy on the listen address, which may have port 0.
func ListenUDP(listen, target string, path Path) (*UDPProxy, error) {
	from, err := net.ResolveUDPAddr("udp", listen)
	if err != nil {
		return nil, err
	}
	p := &UDPProxy{path: path, done: make(chan struct{}), flows: map[netip.AddrPort]*udpFlow{}}
	if p.target, err = net.ResolveUDPAddr("udp", target); err != nil {
		return nil, err
	}
	if p.front, err = net.ListenUDP("udp", from); err != nil {
		return nil, err
	}
	_ = p.front.SetReadBuffer(socketBuffer) // the system's default serves too
	go p.serve()
	return p, nil
}

// Addr is where the proxy listens.
func (p *UDPProxy) Addr() netip.AddrPort { return addrPort(p.front.LocalAddr()) }

// Close stops the proxy. Packets that are on their way are lost.
func (p *UDPProxy) Close() error {
	err := p.front.Close()
	<-p.done
	p.Forget()
	return err
}

// Forget drops every flow, as a NAT may. The target then sees new ports.
func (p *UDPProxy) Forget() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, flow := range p.flows {
		flow.back.Close()
	}
}

func (p *UDPProxy) serve() {
	defer close(p.done)
	buffer := make([]byte, maxDatagram)
	for {
		n, client, err := p.front.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue
		}
		flow, err := p.flow(client)
		if err != nil {
			continue // out of sockets: the packet is lost, and the next one tries again
		}
		_ = flow.back.SetReadDeadline(time.Now().Add(flowIdle)) // fails only once the flow has ended
		if cut, _ := p.path.cut(); !cut {
			flow.up.send(buffer[:n])
		}
	}
}

func (p *UDPProxy) flow(client netip.AddrPort) (*udpFlow, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if flow := p.flows[client]; flow != nil {
		return flow, nil
	}
	back, err := net.DialUDP("udp", nil, p.target)
	if err != nil {
		return nil, err
	}
	_ = back.SetReadBuffer(socketBuffer)
	flow := &udpFlow{back: back}
	down, up := p.path.Access.NewPipes()
	// A failed write is a lost packet.
	flow.up = newTimedPipe(up, p.path, func(data []byte) { _, _ = back.Write(data) })
	flow.down = newTimedPipe(down, p.path, func(data []byte) { _, _ = p.front.WriteToUDPAddrPort(data, client) })
	p.flows[client] = flow
	go p.answer(client, flow)
	return flow, nil
}

func (p *UDPProxy) answer(client netip.AddrPort, flow *udpFlow) {
	buffer := make([]byte, maxDatagram)
	for {
		n, err := flow.back.Read(buffer)
		if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() || errors.Is(err, net.ErrClosed) {
			break
		}
		// Other errors echo an ICMP message from a target that is down, and may come back.
		if _, cut := p.path.cut(); err == nil && !cut {
			flow.down.send(buffer[:n])
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	flow.back.Close()
	delete(p.flows, client)
}

// timedPipe delivers a Pipe's packets in real time.
type timedPipe struct {
	mu      sync.Mutex
	pipe    *Pipe
	path    Path
	timer   *time.Timer
	deliver func([]byte)
}

func newTimedPipe(pipe *Pipe, path Path, deliver func([]byte)) *timedPipe {
	t := &timedPipe{pipe: pipe, path: path, deliver: deliver}
	t.timer = time.AfterFunc(forever, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.release()
	})
	t.timer.Stop()
	return t
}

func (t *timedPipe) send(data []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.pipe.Send(t.path.now(), Packet{Data: data, Published: transport.Classify(data) == transport.RTP})
	t.release()
}

func (t *timedPipe) release() {
	now := t.path.now()
	for packet, ok := t.pipe.Receive(now); ok; packet, ok = t.pipe.Receive(now) {
		t.deliver(packet.Data)
	}
	if next := t.pipe.Next(); next != Never {
		t.timer.Reset(next - now)
	}
}
