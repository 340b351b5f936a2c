package api

import (
	"net"
	"net/http"
	"time"
)

// Each limit is clearly under the time that the manual gives, since the kernel counts
// in ticks and lets a timer run late by up to an eighth.
const (
	// A connection is probed each second and dropped after this many go unanswered,
	// so what its caller sent into a longer cut is never delivered.
	maxLostProbes = 1
	// No probes are sent while an answer is unacknowledged, so that has its own limit.
	// On Linux it also replaces maxLostProbes, and is rounded up to the next probe.
	maxUnacknowledged = 1900 * time.Millisecond
	// The same limit ends a caller who stops reading, so a page of rooms gets longer.
	maxPageUnread = 12 * time.Second
	// kernelTick is the most by which the kernel overstates how long ago something happened.
	kernelTick = 10 * time.Millisecond
)

// Listener lets the handler see the socket of each request. It goes below any other wrapper.
func Listener(tcp net.Listener) net.Listener { return socketListener{tcp} }

type socketListener struct{ net.Listener }

func (l socketListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		now := time.Now() // first, so that a pause in between cannot make the connection younger
		return socketConn{tcp, &socket{Addr: tcp.LocalAddr(), conn: tcp, heard: now.Add(-sinceHandshake(tcp))}}, nil
	}
	return conn, err
}

// NoteAnswers wraps all that shares a port with the API, since any answer dates the next call on its connection.
func NoteAnswers(others http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		began := time.Now()
		others.ServeHTTP(w, r)
		if socket := socketOf(r); socket != nil && socket.heard.Before(began) {
			socket.heard = began // its end is too late, as a handler may have sent all of its answer
		}
	})
}

type socketConn struct {
	*net.TCPConn
	socket *socket
}

func (c socketConn) LocalAddr() net.Addr { return c.socket }

// socket poses as a connection's local address, which is all that passes through TLS to a handler.
// HTTP/1.1 has one call at a time, so it needs no lock.
type socket struct {
	net.Addr
	conn *net.TCPConn
	// watched says that a cut ends the connection within seconds.
	watched bool
	// heard is when the connection was made or last answered. The next call is sent later.
	heard time.Time
}

// socketOf returns nil unless the request came through Listener. The methods then go by the present.
func socketOf(r *http.Request) *socket {
	s, _ := r.Context().Value(http.LocalAddrContextKey).(*socket)
	return s
}

// dropWhenCut is only for callers of the API. Pupils' links have longer outages than this allows.
func (s *socket) dropWhenCut(r *http.Request) {
	if s == nil {
		return
	}
	if !s.watched {
		s.watched = true
		// This fails only on a connection that has ended.
		_ = s.conn.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: maxLostProbes})
	}
	limit := maxUnacknowledged
	if r.URL.Path == "/v1/rooms" || r.URL.Path == "/v1/backup" {
		limit = maxPageUnread
	}
	limitUnacknowledged(s.conn, limit)
}

func (s *socket) lastHeard() time.Time {
	if s == nil {
		return time.Now()
	}
	return s.heard
}

// sent dates the call whose headers have just been read. Its arrival counts only on
// a connection that a cut would have ended: on any other, it may have been held since the last answer.
func (s *socket) sent() time.Time {
	if s == nil || !s.watched {
		return s.lastHeard()
	}
	return time.Now().Add(-s.unreadFor())
}

func (s *socket) unreadFor() time.Duration {
	if s == nil {
		return 0
	}
	return sinceLastData(s.conn)
}

func (s *socket) noteAnswer() {
	if s != nil {
		s.heard = time.Now()
	}
}
