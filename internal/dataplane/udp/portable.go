//go:build !linux

package udp

import (
	"bytes"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// portableQueue stands in for the kernel's receive buffer.
const portableQueue = 1024

type (
	inboxSystem  struct{}
	outboxSystem struct{}
)

func (in *Inbox) prepare() {}

// Conn is a UDP socket with a goroutine that reads it.
type Conn struct {
	Received ReceiveStats

	socket   *net.UDPConn
	queue    chan Packet
	readable chan struct{}
	drops    atomic.Uint64
	closed   atomic.Bool
}

// Listen binds a socket. The address [::] serves IPv4 too.
func Listen(addr netip.AddrPort, bufferBytes int) (*Conn, error) {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return nil, err
	}
	if bufferBytes > 0 {
		_ = socket.SetReadBuffer(bufferBytes) // the reader keeps it nearly empty anyway
	}
	c := &Conn{socket: socket, queue: make(chan Packet, portableQueue), readable: make(chan struct{}, 1)}
	go c.read()
	return c, nil
}

func (c *Conn) read() {
	buffer := make([]byte, MaxDatagram+1)
	for {
		n, from, err := c.socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue
		}
		select {
		case c.queue <- Packet{Data: bytes.Clone(buffer[:n]), From: unmap(from), Arrival: Now()}:
			notify(c.readable)
		default:
			c.drops.Add(1)
		}
	}
}

func notify(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// Addr is the bound address.
func (c *Conn) Addr() netip.AddrPort { return unmap(c.socket.LocalAddr().(*net.UDPAddr).AddrPort()) }

// Clamped names no setting on this system.
func (c *Conn) Clamped() []string { return nil }

// KernelDrops counts the datagrams lost to a full queue.
func (c *Conn) KernelDrops() uint64 { return c.drops.Load() }

// Close releases the socket.
func (c *Conn) Close() error {
	c.closed.Store(true)
	return c.socket.Close()
}

// Receive returns the next batch of waiting datagrams, which may be empty.
func (c *Conn) Receive(in *Inbox) []Packet {
	batch := in.packets[:min(len(c.queue), InboxSize)]
	for i := range batch {
		batch[i] = <-c.queue
	}
	return batch
}

// Send empties the Outbox.
func (c *Conn) Send(o *Outbox) {
	for i, p := range o.packets {
		began := o.now()
		if len(o.dropLate(o.packets[i:i+1], began)) == 0 {
			continue
		}
		if _, err := c.socket.WriteToUDPAddrPort(o.data[p.start:][:p.size], p.to); err != nil {
			o.drop(p, &o.Stats.Failed)
		} else {
			now := o.now()
			o.Stats.Messages++
			o.countSent(o.packets[i:i+1], began, now)
			o.countInGap(o.packets[i:i+1], now)
		}
	}
	o.reset()
}

// FastPath does not exist on this system.
type FastPath struct{}

// Route is of use only on a FastPath.
type Route struct{}

// Lend does nothing without a FastPath.
func (c *Conn) Lend() {}

// Loan is always zero.
func (c *Conn) Loan() Loan { return 0 }

// Overdrawn is always false.
func (c *Conn) Overdrawn() bool { return false }

// Return does nothing.
func (c *Conn) Return(Loan) {}

// OpenFastPath fails on this system.
func OpenFastPath([]string, []*Conn, int, *slog.Logger) (*FastPath, error) {
	return nil, errors.New("it needs Linux")
}

// Close does nothing on this system.
func (*FastPath) Close() {}

// Filter does not exist on this system.
type Filter struct{}

// OpenFilter fails on this system.
func OpenFilter([]*Conn, *slog.Logger) (*Filter, error) { return nil, errors.New("it needs Linux") }

// InForce is false on this system.
func (*Filter) InForce() bool { return false }

// Drops is zero on this system.
func (*Filter) Drops() uint64 { return 0 }

// Close does nothing on this system.
func (*Filter) Close() {}

// Edge does nothing on this system.
type Edge struct{}

// OpenEdge has nothing to open on this system.
func OpenEdge([]*Conn, *Filter) (*Edge, error) { return &Edge{}, nil }

// Close does nothing on this system.
func (*Edge) Close() {}

// DropPrivileges does nothing on this system.
func DropPrivileges() error { return nil }

// SleepUntil sleeps until Now reaches t.
func SleepUntil(t time.Duration) { time.Sleep(t - Now()) }

// Waiter lets one goroutine sleep and others wake it.
type Waiter struct {
	KeepP bool // has no effect on this system
	woken chan struct{}
}

// NewWaiter returns a Waiter.
func NewWaiter() (*Waiter, error) { return &Waiter{woken: make(chan struct{}, 1)}, nil }

// Wait sleeps until a time, a Wake, or a datagram on conn if that is not nil.
func (w *Waiter) Wait(until time.Duration, conn *Conn) {
	var readable chan struct{}
	if conn != nil {
		readable = conn.readable
	}
	select {
	case <-w.woken:
	case <-readable:
	case <-time.After(until - Now()):
	}
}

// Wake ends the present or the next Wait.
func (w *Waiter) Wake() { notify(w.woken) }

// Close does nothing on this system.
func (w *Waiter) Close() error { return nil }

// Poller finds which of many Conns have datagrams. Closing a Conn removes it.
type Poller struct{ tags sync.Map }

// NewPoller returns a Poller.
func NewPoller() (*Poller, error) { return &Poller{}, nil }

// Add watches a Conn under a tag.
func (p *Poller) Add(conn *Conn, tag int) error {
	p.tags.Store(conn, tag)
	return nil
}

// Ready returns the tags of Conns that have datagrams, without waiting.
func (p *Poller) Ready() (ready []int) {
	for key, tag := range p.tags.Range {
		if conn := key.(*Conn); conn.closed.Load() {
			p.tags.Delete(key)
		} else if len(conn.queue) > 0 {
			ready = append(ready, tag.(int))
		}
	}
	return ready
}

// Close does nothing on this system.
func (p *Poller) Close() error { return nil }
