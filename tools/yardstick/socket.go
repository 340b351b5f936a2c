package main

import (
	"errors"
	"net"
	"sync"
	"time"

	"github.com/pion/transport/v5"
)

const (
	maxDatagram = 1500
	inFlight    = 2048 // more than a link's queue and delay can hold
	tardyAfter  = 10 * ms
)

var errNotLoopback = errors.New("only loopback addresses are allowed")

// emulatedNet gives pion UDP sockets that sit behind a participant's links.
type emulatedNet struct {
	transport.Net
	up, down *link
	lossy    exposure
	tap      func(packet []byte) // sees what the relay sent, ahead of any loss
}

func (n *emulatedNet) ListenUDP(network string, addr *net.UDPAddr) (transport.UDPConn, error) {
	conn, err := n.Net.ListenUDP(network, addr)
	if err != nil {
		return nil, err
	}
	if err := conn.SetReadBuffer(4 << 20); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	s := &socket{
		UDPConn: conn, net: n, closed: make(chan struct{}),
		in: make(chan *datagram, inFlight), out: make(chan *datagram, inFlight),
	}
	go s.receive()
	go s.send()
	return s, nil
}

type datagram struct {
	buf  [maxDatagram]byte
	size int
	addr net.Addr
	due  time.Duration
}

var datagrams = sync.Pool{New: func() any { return new(datagram) }}

// socket holds each datagram back until its link says that it is due.
type socket struct {
	transport.UDPConn
	net     *emulatedNet
	in, out chan *datagram
	closed  chan struct{}
}

func (s *socket) ReadFrom(b []byte) (int, net.Addr, error) {
	d := s.release(s.in)
	if d == nil {
		return 0, nil, net.ErrClosed
	}
	defer datagrams.Put(d)
	return copy(b, d.buf[:d.size]), d.addr, nil
}

func (s *socket) WriteTo(b []byte, addr net.Addr) (int, error) {
	if udp, ok := addr.(*net.UDPAddr); !ok || !udp.IP.IsLoopback() {
		return 0, errNotLoopback
	}
	d := datagrams.Get().(*datagram)
	d.size, d.addr = copy(d.buf[:], b), addr
	s.hold(d, s.net.up, s.out)
	return len(b), nil
}

func (s *socket) receive() {
	defer close(s.closed)
	for {
		d := datagrams.Get().(*datagram)
		var err error
		if d.size, d.addr, err = s.UDPConn.ReadFrom(d.buf[:]); err != nil {
			return
		}
		if s.net.tap != nil {
			s.net.tap(d.buf[:d.size])
		}
		s.hold(d, s.net.down, s.in)
	}
}

func (s *socket) send() {
	for d := s.release(s.out); d != nil; d = s.release(s.out) {
		_, _ = s.UDPConn.WriteTo(d.buf[:d.size], d.addr) // a failed send is a lost packet
		datagrams.Put(d)
	}
}

func (s *socket) hold(d *datagram, l *link, line chan<- *datagram) {
	var ok bool
	if d.due, ok = l.admit(now(), d.size, s.net.lossy(d.buf[:d.size], l == s.net.up)); !ok {
		datagrams.Put(d)
		return
	}
	select {
	case line <- d:
	case <-s.closed:
	}
}

// release returns the next datagram once it is due, or nil after a close.
func (s *socket) release(line <-chan *datagram) *datagram {
	select {
	case d := <-line:
		sleepUntil(d.due)
		if now()-d.due > tardyAfter {
			s.net.up.count[tardyPackets].Add(1)
		}
		return d
	case <-s.closed:
		return nil
	}
}
