package api

import (
	"net"
	"net/http"
	"sync"
	"time"
)

// Without a deadline, a node cannot know that a change's caller has given up. But it
// can see two of the ways in which a change comes late: it lay in the socket of a
// paused node, or it was held up by a cut.
//
// Each limit is clearly under the time that the manual gives, since the kernel counts
// in ticks and lets a timer run late by up to an eighth.
const (
	// maxSocketWait is far longer than a running node leaves a request unread.
	maxSocketWait = 800 * time.Millisecond
	// A connection is probed each second and dropped after this many go unanswered,
	// so what its caller sent into a longer cut is never delivered.
	maxLostProbes = 1
	// No probes are sent while an answer is unacknowledged, so that has its own limit.
	// On Linux it also replaces maxLostProbes, and is rounded up to the next probe.
	maxUnacknowledged = 1900 * time.Millisecond
	// The same limit ends a caller who stops reading, so a page of rooms gets longer.
	maxPageUnread = 12 * time.Second
)

var errStale = &Error{Code: CodeUnavailable, Message: "the call waited while this node was stalled, so its caller may have given up"}

// Listener lets the handler see the socket of each request. It goes below any other wrapper.
func Listener(tcp net.Listener) net.Listener { return socketListener{tcp} }

type socketListener struct{ net.Listener }

func (l socketListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		return socketConn{tcp, &socket{Addr: tcp.LocalAddr(), conn: tcp}}, nil
	}
	return conn, err
}

type socketConn struct {
	*net.TCPConn
	socket *socket
}

func (c socketConn) LocalAddr() net.Addr { return c.socket }

// socket poses as a connection's local address, which is all that passes through TLS to a handler.
type socket struct {
	net.Addr
	conn   *net.TCPConn
	probed sync.Once
}

// socketOf returns nil unless the request came through Listener.
func socketOf(r *http.Request) *socket {
	s, _ := r.Context().Value(http.LocalAddrContextKey).(*socket)
	return s
}

// dropWhenCut is only for callers of the API. Pupils' links have longer outages than this allows.
func (s *socket) dropWhenCut(r *http.Request) {
	if s == nil {
		return
	}
	s.probed.Do(func() {
		// This fails only on a connection that has ended.
		_ = s.conn.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: maxLostProbes})
	})
	limit := maxUnacknowledged
	if r.URL.Path == "/v1/rooms" || r.URL.Path == "/v1/backup" {
		limit = maxPageUnread
	}
	limitUnacknowledged(s.conn, limit)
}

func (s *socket) stale() bool { return s != nil && sinceLastData(s.conn) > maxSocketWait }
