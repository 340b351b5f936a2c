package api

import (
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/room"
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
	// kernelTick is the most by which the kernel overstates how long ago data came.
	kernelTick = 10 * time.Millisecond
)

var errStale = &Error{Code: CodeUnavailable, Message: "the call waited while this node was stalled, so its caller may have given up"}

var errMayPrecedeRemoval = &Error{
	Code:    CodeUnavailable,
	Message: "the call may have been sent before a removal that it would undo; repeat it, or send a " + deadlineHeader,
}

// Listener lets the handler see the socket of each request. It goes below any other wrapper.
func Listener(tcp net.Listener) net.Listener { return socketListener{tcp} }

type socketListener struct{ net.Listener }

func (l socketListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		return socketConn{tcp, &socket{Addr: tcp.LocalAddr(), conn: tcp, heard: time.Now()}}, nil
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
	// heard is when the connection was accepted or last answered. HTTP/1.1 has one call at a time, so the next is sent later.
	heard time.Time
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

func (s *socket) noteAnswer() {
	if s != nil {
		s.heard = time.Now()
	}
}

// refuseLateAddition keeps a call without a deadline from adding someone who was removed after it may have
// been sent. A caller who is still waiting repeats it, and the repeat is known to be later.
func (s *server) refuseLateAddition(r *http.Request, record *room.Room, members ...Member) error {
	socket := socketOf(r)
	if socket == nil || r.Header.Get(deadlineHeader) != "" || len(record.Removed) == 0 {
		return nil
	}
	now := s.Clock.Now()
	// A node that is paused accepts a connection after its call has come.
	age := max(time.Since(socket.heard), sinceLastData(socket.conn)-kernelTick)
	for _, m := range members {
		// A removal far in the future went by a clock that has been corrected, and must not bar the member until then.
		if record.RemovedBetween(m.ID, now.Add(-age), now.Add(maxLead)) {
			return errMayPrecedeRemoval
		}
	}
	return nil
}
