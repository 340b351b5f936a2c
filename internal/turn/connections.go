package turn

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// acceptRetry is the pause after a failed accept, as when descriptors run out.
const acceptRetry = 100 * time.Millisecond

// connections bounds the clients' TCP connections, and closes those that hold no
// allocation. pion does neither.
type connections struct {
	limit   int
	grace   time.Duration
	refused atomic.Uint64

	mu   sync.Mutex
	open map[route]*connection
}

type route struct{ from, to string }

type connection struct {
	net.Conn
	owner  *connections
	closer *time.Timer
}

func newConnections(limit int, grace time.Duration) *connections {
	return &connections{limit: limit, grace: grace, open: map[route]*connection{}}
}

// admit returns nil past the limit.
func (c *connections) admit(raw net.Conn) *connection {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.open) >= c.limit {
		c.refused.Add(1)
		return nil
	}
	conn := &connection{Conn: raw, owner: c}
	conn.closer = time.AfterFunc(c.grace, func() { _ = conn.Close() })
	c.open[conn.route()] = conn
	return conn
}

// keep spares a connection that has an allocation.
func (c *connections) keep(from, to net.Addr) {
	if conn := c.find(from, to); conn != nil {
		conn.closer.Stop()
	}
}

// expire undoes keep.
func (c *connections) expire(from, to net.Addr) {
	if conn := c.find(from, to); conn != nil {
		conn.closer.Reset(c.grace)
	}
}

func (c *connections) find(from, to net.Addr) *connection {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.open[route{from.String(), to.String()}]
}

func (c *connections) closeAll() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.open {
		conn.closer.Reset(0)
	}
}

func (c *connection) route() route {
	return route{c.RemoteAddr().String(), c.LocalAddr().String()}
}

func (c *connection) Close() error {
	c.owner.mu.Lock()
	c.closer.Stop()
	if c.owner.open[c.route()] == c {
		delete(c.owner.open, c.route())
	}
	c.owner.mu.Unlock()
	return c.Conn.Close()
}

func (c *connections) watch(inner net.Listener) net.Listener {
	return &listener{Listener: inner, conns: c}
}

type listener struct {
	net.Listener
	conns *connections
}

// Accept fails only once the listener is closed, since pion gives up at the first error.
func (l *listener) Accept() (net.Conn, error) {
	for {
		raw, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		}
		if err != nil {
			time.Sleep(acceptRetry)
			continue
		}
		if conn := l.conns.admit(raw); conn != nil {
			return conn, nil
		}
		_ = raw.Close()
	}
}
