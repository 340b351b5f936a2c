// Package portmux serves HTTP and TURN on one TCP port, since some networks allow no port but 443.
//
// It tells them apart by the first byte that a client sends, inside TLS if the port has it. ALPN would
// be earlier, but neither Chromium's TURN client nor every HTTP client names a protocol there.
package portmux

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/stack"
)

const (
	// The ranges of a first byte are those of RFC 7983. No HTTP method begins in either.
	lastSTUN     = 3
	tlsHandshake = 22
)

// Config describes a shared port.
type Config struct {
	// TLS is nil on a port that has none.
	TLS *tls.Config
	// PlainTURN lets TURN do without that TLS.
	PlainTURN bool
	// Within is the time from a connection's start to the end of its first HTTP request, or to its first byte of TURN.
	Within time.Duration
	// TURN takes a connection as it was accepted. It may wrap that, and must then call resume
	// with the result, which returns the client's whole stream with any TLS taken off.
	TURN func(accepted net.Conn, resume func(wrapped net.Conn) net.Conn)
	Log  *slog.Logger
}

// New accepts the connections of a listener, and returns a listener of those that are HTTP, with any TLS taken off.
// A silent connection holds no other up.
func New(inner net.Listener, config Config) net.Listener {
	m := &mux{Queue: NewQueue(inner.Addr()), inner: inner, config: config}
	go m.run()
	return m
}

type mux struct {
	*Queue
	inner  net.Listener
	config Config
}

func (m *mux) run() {
	defer m.Queue.Close()
	for {
		accepted, err := m.inner.Accept()
		if err != nil {
			return
		}
		go func() {
			if err := m.route(accepted); err != nil {
				m.config.Log.Debug("a connection ended before its first request", "from", accepted.RemoteAddr(), "error", err)
				_ = accepted.Close()
			}
		}()
	}
}

func (m *mux) Close() error {
	_ = m.Queue.Close()
	return m.inner.Close()
}

func (m *mux) route(accepted net.Conn) error {
	stack.Grow()
	deadline := time.Now().Add(m.config.Within)
	_ = accepted.SetDeadline(deadline)
	base := &socket{accepted}
	s, err := peek(base, accepted)
	if err != nil {
		return err
	}
	if plain := m.config.PlainTURN && s.unread[0] <= lastSTUN; m.config.TLS != nil && !plain {
		secure := tls.Server(s, m.config.TLS)
		if s.unread[0] != tlsHandshake {
			m.Put(secure) // net/http then tells the client that it has to use HTTPS
			return nil
		}
		if s, err = peek(secure, accepted); err != nil {
			return err
		}
	}
	_ = accepted.SetDeadline(time.Time{})
	if s.unread[0] > lastSTUN {
		s.firstDeadline = deadline
		m.Put(s)
		return nil
	}
	m.config.TURN(accepted, func(wrapped net.Conn) net.Conn {
		base.Conn = wrapped
		return s
	})
	return nil
}

// socket lets TURN put its own layer under a TLS connection that has begun.
type socket struct{ net.Conn }

// stream is a connection whose first byte has been looked at.
type stream struct {
	net.Conn
	accepted      net.Conn
	unread        []byte
	firstDeadline time.Time
}

func peek(conn, accepted net.Conn) (*stream, error) {
	s := &stream{Conn: conn, accepted: accepted, unread: make([]byte, 1)}
	_, err := io.ReadFull(conn, s.unread)
	return s, err
}

func (s *stream) Read(b []byte) (int, error) {
	if len(s.unread) == 0 {
		return s.Conn.Read(b)
	}
	n := copy(b, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

// SetReadDeadline counts the wait for the first byte against the first request. net/http calls it before it starts a second goroutine.
func (s *stream) SetReadDeadline(t time.Time) error {
	if !s.firstDeadline.IsZero() {
		t, s.firstDeadline = s.firstDeadline, time.Time{}
	}
	return s.Conn.SetReadDeadline(t)
}

// NetConn returns the connection as it was accepted, as a tls.Conn's does.
func (s *stream) NetConn() net.Conn { return s.accepted }

// Queue is a listener of connections that were accepted elsewhere.
type Queue struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

// NewQueue returns a Queue that gives addr as its address.
func NewQueue(addr net.Addr) *Queue {
	return &Queue{addr: addr, conns: make(chan net.Conn), closed: make(chan struct{})}
}

// Put waits until the connection is accepted, or closes it if the Queue closes first.
func (q *Queue) Put(conn net.Conn) {
	select {
	case q.conns <- conn:
	case <-q.closed:
		_ = conn.Close()
	}
}

// Accept waits for Put.
func (q *Queue) Accept() (net.Conn, error) {
	select {
	case conn := <-q.conns:
		return conn, nil
	case <-q.closed:
		return nil, net.ErrClosed
	}
}

// Close may be called again.
func (q *Queue) Close() error {
	q.once.Do(func() { close(q.closed) })
	return nil
}

// Addr is that of NewQueue.
func (q *Queue) Addr() net.Addr { return q.addr }
