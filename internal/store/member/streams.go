package member

import (
	"context"
	"net"
	"net/http"
	"path"
	"strings"
	"sync"

	"github.com/brightbay/brightrelay/internal/platform/connlimit"
)

const (
	// streamPrefix starts the paths on which a peer fetches raft's messages. They end in its ID.
	streamPrefix = "/raft/stream/"
	resetPath    = "/brightrelay/v1/reset/"
)

// streams are the connections on which this member sends raft's messages.
//
// After a cut or a pause, TCP's back-off can keep one silent for as long again, and
// etcd's own read timeout has no effect. A reader that gets a reset dials again at once.
type streams struct {
	mu      sync.Mutex
	readers map[net.Conn]string // the peer's ID
}

// withConn lets serve find a request's connection, and keeps strangers from displacing it.
var withConn = connlimit.KeepMembers

// serve passes a request on to etcd, and lists it meanwhile if it is for a stream.
func (s *streams) serve(raft http.Handler, w http.ResponseWriter, r *http.Request) {
	if strings.HasPrefix(r.URL.Path, streamPrefix) {
		conn := connlimit.Conn(r.Context())
		s.mu.Lock()
		s.readers[conn] = path.Base(r.URL.Path)
		s.mu.Unlock()
		defer func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(s.readers, conn)
		}()
	}
	raft.ServeHTTP(w, r)
}

// reset spares a stream that is only slow. Raft would begin its append again, and never get to the end.
func (s *streams) reset(peer string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for conn, reader := range s.readers {
		if reader == peer && !connlimit.Delivers(conn, readTimeout) {
			connlimit.Reset(conn)
		}
	}
}

func (m *server) serveReset(_ http.ResponseWriter, r *http.Request) {
	m.streams.reset(r.PathValue("peer"))
}

// renewStreams resets the streams both ways with each peer that answers. A reset sent into a cut would be lost.
func (m *server) renewStreams(ctx context.Context, etcd *running) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var asked sync.WaitGroup
	for _, other := range etcd.Cluster().Members() {
		if other.ID == etcd.MemberID() {
			continue
		}
		asked.Go(func() {
			if body, err := m.call(ctx, http.MethodPost, other.Name, resetPath+etcd.MemberID().String()); err == nil {
				_ = body.Close()
				m.streams.reset(other.ID.String())
			}
		})
	}
	asked.Wait()
}
