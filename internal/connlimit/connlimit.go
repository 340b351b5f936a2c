// Package connlimit bounds the connections of a listener, so that a flood on one
// port leaves the process descriptors for everything else.
package connlimit

import (
	"container/list"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// acceptRetry is the pause after a failed accept, as when the whole system is out of descriptors.
const acceptRetry = 100 * time.Millisecond

// Descriptors is the process's limit on open files, which Go has raised as far as it goes.
func Descriptors() int {
	const plenty = 1 << 24 // the limit may be infinite
	limit := syscall.Rlimit{Cur: plenty}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only for an unknown resource
	return int(min(limit.Cur, plenty))
}

// Listener holds a bounded number of connections. When it is full, a newcomer takes the
// place of the one that has been idle longest, and is refused only if none is idle.
// A connection is idle until its first byte, and from Idle until its next.
type Listener struct {
	net.Listener
	limit            int
	evicted, refused atomic.Uint64

	mu   sync.Mutex
	open int
	idle list.List // of *conn, the oldest first
}

// Stats is what a Listener holds, and what it has closed for lack of space.
type Stats struct {
	Open, Limit      int
	Evicted, Refused uint64
}

// New wraps a listener.
func New(inner net.Listener, limit int) *Listener { return &Listener{Listener: inner, limit: limit} }

// Stats never waits for a connection.
func (l *Listener) Stats() Stats {
	l.mu.Lock()
	defer l.mu.Unlock()
	return Stats{Open: l.open, Limit: l.limit, Evicted: l.evicted.Load(), Refused: l.refused.Load()}
}

// Accept fails only once the listener is closed, since servers give up at most errors.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		raw, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		}
		if err != nil {
			time.Sleep(acceptRetry)
			continue
		}
		c := &conn{Conn: raw, listener: l}
		switch surplus := l.admit(c); surplus {
		case nil:
			return c, nil
		case c:
			l.refused.Add(1)
			_ = c.Close()
		default:
			l.evicted.Add(1)
			_ = surplus.Close()
			return c, nil
		}
	}
}

// admit adds a connection. If that is one too many, it returns the one to close.
func (l *Listener) admit(c *conn) (surplus *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c.place.Store(l.idle.PushBack(c))
	if l.open++; l.open > l.limit {
		return l.idle.Front().Value.(*conn)
	}
	return nil
}

// Idle says that a connection of a Listener, or TLS over one, may be closed until it next receives.
func Idle(accepted net.Conn) {
	if c, ok := unwrap(accepted); ok {
		c.listener.mu.Lock()
		defer c.listener.mu.Unlock()
		if !c.closed && c.place.Load() == nil {
			c.place.Store(c.listener.idle.PushBack(c))
		}
	}
}

// Reset ends such a connection without waiting for what it has yet to send, and tells the other end at once.
func Reset(accepted net.Conn) {
	if c, ok := unwrap(accepted); ok {
		if tcp, ok := c.Conn.(*net.TCPConn); ok {
			_ = tcp.SetLinger(0)
		}
		_ = c.Close()
	}
}

func unwrap(accepted net.Conn) (*conn, bool) {
	if secure, ok := accepted.(interface{ NetConn() net.Conn }); ok {
		accepted = secure.NetConn()
	}
	c, ok := accepted.(*conn)
	return c, ok
}

type conn struct {
	net.Conn
	listener *Listener
	// The listener's lock guards changes to these.
	place  atomic.Pointer[list.Element] // among the idle, or nil
	closed bool
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && c.place.Load() != nil {
		c.listener.mu.Lock()
		c.leaveIdle()
		c.listener.mu.Unlock()
	}
	return n, err
}

func (c *conn) Close() error {
	c.listener.mu.Lock()
	if !c.closed {
		c.closed = true
		c.listener.open--
		c.leaveIdle()
	}
	c.listener.mu.Unlock()
	return c.Conn.Close()
}

// SyscallConn is for options and states of the socket.
func (c *conn) SyscallConn() (syscall.RawConn, error) {
	if socket, ok := c.Conn.(syscall.Conn); ok {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

func (c *conn) leaveIdle() {
	if place := c.place.Swap(nil); place != nil {
		c.listener.idle.Remove(place)
	}
}
