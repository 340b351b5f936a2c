// Package connlimit bounds the connections of a listener, so that a flood on one
// port leaves the process descriptors for everything else.
package connlimit

import (
	"container/list"
	"context"
	"crypto/tls"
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
// place of the oldest one that is not kept, and is refused only if all are. Anybody can
// send bytes, so a connection is kept only from Keep, when it has shown a credential, until Release.
type Listener struct {
	net.Listener
	limit            int
	evicted, refused atomic.Uint64

	mu    sync.Mutex
	open  int
	loose list.List // of each *conn that is not kept, the oldest first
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
		if c := l.hold(raw); c != nil {
			return c, nil
		}
	}
}

// Take moves another Listener's connection to this one, as if this one had accepted it. It returns nil if it has been closed.
func (l *Listener) Take(accepted net.Conn) net.Conn {
	if c, ok := unwrap(accepted); ok && c.forget() {
		return l.hold(c.Conn)
	}
	return nil
}

// hold returns nil for a connection that it has refused.
func (l *Listener) hold(raw net.Conn) net.Conn {
	c := &conn{Conn: raw, listener: l}
	switch surplus := l.admit(c); surplus {
	case nil:
	case c:
		l.refused.Add(1)
		_ = c.Close()
		return nil
	default:
		l.evicted.Add(1)
		_ = surplus.Close()
	}
	return c
}

// admit adds a connection. If that is one too many, it returns the one to close.
func (l *Listener) admit(c *conn) (surplus *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c.place = l.loose.PushBack(c)
	if l.open++; l.open > l.limit {
		return l.loose.Front().Value.(*conn)
	}
	return nil
}

// Keep spares a connection of a Listener, or TLS over one. It does nothing for any other.
func Keep(accepted net.Conn) {
	if c, ok := unwrap(accepted); ok {
		c.listener.mu.Lock()
		defer c.listener.mu.Unlock()
		c.unlist()
	}
}

// Release undoes Keep. The connection then counts as new, and once more at its next byte, which may begin a request.
func Release(accepted net.Conn) {
	if c, ok := unwrap(accepted); ok {
		c.listener.mu.Lock()
		defer c.listener.mu.Unlock()
		if c.unlist(); !c.closed {
			c.place = c.listener.loose.PushBack(c)
			c.resting.Store(true)
		}
	}
}

type connKey struct{}

// WithConn is an http.Server's ConnContext, for Conn.
func WithConn(ctx context.Context, accepted net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, accepted)
}

// Conn returns the connection of a request's context, or nil.
func Conn(ctx context.Context) net.Conn {
	accepted, _ := ctx.Value(connKey{}).(net.Conn)
	return accepted
}

// KeepMembers is the ConnContext of a server that demands a client's certificate. It keeps each connection whose handshake succeeds.
func KeepMembers(ctx context.Context, accepted net.Conn) context.Context {
	if secure, ok := accepted.(*tls.Conn); ok {
		go func() {
			if secure.HandshakeContext(ctx) == nil { // the server's own call shares it, and sets its deadline
				Keep(secure)
			}
		}()
	}
	return WithConn(ctx, accepted)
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
	resting  atomic.Bool  // from Release until its next byte
	waited   atomic.Int64 // a time.Duration
	// The listener's lock guards these.
	place  *list.Element // among the loose, or nil
	closed bool
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && c.resting.Swap(false) {
		c.listener.mu.Lock()
		if c.place != nil {
			c.listener.loose.MoveToBack(c.place)
		}
		c.listener.mu.Unlock()
	}
	return n, err
}

func (c *conn) Close() error {
	c.forget()
	return c.Conn.Close()
}

// forget frees the connection's place, and reports whether it had one.
func (c *conn) forget() (held bool) {
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	if held = !c.closed; held {
		c.closed = true
		c.listener.open--
		c.unlist()
	}
	return held
}

// SyscallConn is for options and states of the socket.
func (c *conn) SyscallConn() (syscall.RawConn, error) {
	if socket, ok := c.Conn.(syscall.Conn); ok {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

func (c *conn) unlist() {
	if c.place != nil {
		c.listener.loose.Remove(c.place)
		c.place = nil
	}
}
