package turn

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/dataplane/tunnel"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/platform/connlimit"
	"github.com/brightbay/brightrelay/internal/platform/wait"
)

const (
	// acceptRetry is the pause after a failed accept, as when descriptors run out.
	acceptRetry = 100 * time.Millisecond
	// A browser makes a few signed requests for an allocation, and then one every few minutes.
	requestsPerSecond, requestBurst = 20, 200
	// maxUnallocatedBytes is several times a TLS handshake and the requests for an allocation.
	maxUnallocatedBytes = 64 << 10
)

var errOverLimit = errors.New("too many bytes without an allocation")

// connections bounds what each of the clients' TCP connections may ask for, and closes those
// that hold no allocation. pion does neither.
type connections struct {
	maxChannels int
	grace       time.Duration
	refused     atomic.Uint64 // cut for passing a limit
	stalled     atomic.Uint64 // and so cut
	expired     atomic.Uint64 // cut for a resend
	edge        *udp.Edge
	sweep       *sweep
	opened      chan struct{} // wakes the sweep

	mu     sync.Mutex
	open   map[route]*connection
	locals map[string]bool // the few addresses that routes lead to
}

type route struct{ from, to string }

type connection struct {
	net.Conn
	raw    syscall.RawConn
	local  *net.TCPAddr // pion asks for it with every packet
	fd     int32        // only as a name
	owner  *connections
	closer *time.Timer

	allocated, overLimit, dismissed, wasReset atomic.Bool
	channels                                  atomic.Int64
	requests                                  *rate.Limiter

	// These belong to the goroutine that reads the connection.
	arrival          tunnel.Arrival
	emptyAt          time.Duration
	order            order
	unallocatedBytes int
	// And these to the one that reads the allocation's socket.
	blockedSince time.Duration
	drained      drain

	// The limits of the packet that pion has been given.
	goneBy, expires atomic.Int64
	resend          atomic.Bool
	writing         sync.Mutex // pion's replies come from another goroutine
	flight          flight
	resends         resends
	// readInOrder is the kernel's count of segments out of order, when the reader last found none of them waiting.
	readInOrder atomic.Uint32
	readerWaits atomic.Bool
	passedOnAt  atomic.Int64 // when neither the kernel nor the reader last held anything
}

func newConnections(grace time.Duration, maxChannels int) (*connections, error) {
	sweep, err := newSweep()
	return &connections{maxChannels: maxChannels, grace: grace, sweep: sweep, opened: make(chan struct{}, 1), open: map[route]*connection{}, locals: map[string]bool{}}, err
}

// admit returns nil for what is no socket, or cannot be watched.
func (c *connections) admit(accepted net.Conn) *connection {
	var raw syscall.RawConn
	if socket, ok := accepted.(syscall.Conn); ok {
		raw, _ = socket.SyscallConn()
	}
	local, _ := netip.ParseAddrPort(accepted.LocalAddr().String())
	conn := &connection{Conn: accepted, raw: raw, local: net.TCPAddrFromAddrPort(local), owner: c, emptyAt: udp.Now(), requests: rate.NewLimiter(requestsPerSecond, requestBurst)}
	if raw == nil || c.sweep.add(conn) != nil {
		c.refused.Add(1)
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	conn.order.keptAt = conn.emptyAt
	conn.passedOnAt.Store(int64(conn.emptyAt))
	conn.configure()
	conn.closer = time.AfterFunc(c.grace, func() { _ = conn.Close() })
	c.open[conn.route()], c.locals[conn.route().to] = conn, true
	select {
	case c.opened <- struct{}{}:
	default:
	}
	return conn
}

// runSweep rests while there are no connections, so that an idle node sleeps.
func (c *connections) runSweep(ctx context.Context) {
	defer c.sweep.close()
	for {
		select {
		case <-c.opened:
			for c.anyOpen() && wait.Sleep(ctx, sweepEvery) {
				c.sweep.look()
			}
		case <-ctx.Done():
			return
		}
	}
}

func (c *connections) anyOpen() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.open) > 0
}

// LocalAddr has the type that pion needs, which the API's wrapper on a shared port hides.
func (c *connection) LocalAddr() net.Addr { return c.local }

// keep spares a connection that has an allocation. It returns nil if that has closed.
func (c *connections) keep(from, to net.Addr) *connection {
	conn := c.find(from, to)
	if conn != nil {
		conn.closer.Stop()
		conn.allocated.Store(true)
		connlimit.Keep(conn.Conn)
	}
	return conn
}

// expire undoes keep.
func (c *connections) expire(from, to net.Addr) {
	if conn := c.find(from, to); conn != nil {
		conn.closer.Reset(c.grace)
		conn.allocated.Store(false)
		connlimit.Release(conn.Conn)
	}
}

func (c *connections) countRequest(from, to net.Addr) {
	if conn := c.find(from, to); conn != nil && !conn.requests.Allow() {
		conn.refuse()
	}
}

func (c *connections) countChannels(from, to net.Addr, change int64) {
	if conn := c.find(from, to); conn != nil && conn.channels.Add(change) > int64(c.maxChannels) {
		conn.refuse()
	}
}

// refuse ends a connection that has passed a limit.
func (c *connection) refuse() {
	if !c.overLimit.Swap(true) {
		c.owner.refused.Add(1)
		c.cut()
	}
}

func (c *connection) Read(b []byte) (int, error) {
	if c.dismissed.Load() {
		_ = c.Close() // its refusal has been written
		return 0, net.ErrClosed
	}
	n, err := c.readDated(b)
	if err != nil && c.aborted() {
		c.wasReset.Store(true)
	}
	if !c.allocated.Load() {
		if c.unallocatedBytes += n; c.unallocatedBytes > maxUnallocatedBytes {
			c.refuse()
			return 0, errOverLimit
		}
	}
	return n, err
}

func (c *connections) find(from, to net.Addr) *connection {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.open[route{from.String(), to.String()}]
}

// dismiss closes a client's connection that has no allocation. A browser would keep it open, and with it a place in a proxy.
func (c *connections) dismiss(from net.Addr) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for to := range c.locals {
		if conn := c.open[route{from.String(), to}]; conn != nil && !conn.allocated.Load() {
			conn.dismissed.Store(true)
		}
	}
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
	if c.unacknowledged() > 0 {
		c.cut() // or the kernel would go on sending it
	}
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
