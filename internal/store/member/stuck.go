package member

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	readPath = "/brightrelay/v1/read"
	// readPause and readTimeout pace the reads by which a member sees that it keeps up.
	readPause   = 250 * time.Millisecond
	readTimeout = time.Second
	// minPatience is far longer than raft needs to catch up after a cut, when it does.
	minPatience = 3 * time.Second
	// startBytesPerSecond adds the time that starting again would take with a large store.
	startBytesPerSecond = 50 << 20
	// A member that new copies do not help, such as one with a slow disk, must not keep the others copying.
	restartBurst    = 3
	restartInterval = time.Minute
)

// errStuck says that a copy of another member would be quicker than waiting for raft.
var errStuck = errors.New("it hears a leader but does not catch up, while the others have a quorum without it")

// awaitStuck returns true when the member should start again, or false when ctx ends.
//
// After a cut under load, a follower can fall ever further behind the messages that
// the leader sends it, and the store then has one member fewer to spare.
func (m *Member) awaitStuck(ctx context.Context, etcd *running) bool {
	var stuckFor time.Duration
	for {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(readPause):
		}
		began := time.Now()
		if etcd.read(ctx) == nil || !m.othersHaveQuorum(ctx) {
			stuckFor = 0
			continue
		}
		if etcd.Lead() == 0 { // it is cut off from the leader, which no copy mends
			continue
		}
		// The cap keeps a pause of this process from counting.
		stuckFor += readPause + min(time.Since(began), readTimeout)
		patience := minPatience + time.Duration(etcd.Backend().Size()/startBytesPerSecond)*time.Second
		if stuckFor >= patience && m.restartLimit.Allow() {
			return true
		}
	}
}

// read succeeds only if the member has applied all that a quorum has committed.
func (r *running) read(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	_, err := r.Range(ctx, &pb.RangeRequest{Key: []byte(barrierKey)})
	return err
}

// othersHaveQuorum needs a read from each of a quorum. One read would not do,
// since this member's own heartbeats may be what confirms it.
func (m *Member) othersHaveQuorum(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	results := make(chan error, len(m.config.Members))
	for name := range m.config.Members {
		if name == m.config.Name {
			continue
		}
		go func() {
			body, err := m.call(ctx, http.MethodGet, name, readPath)
			if err == nil {
				err = body.Close()
			}
			results <- err
		}()
	}
	missing := quorumOf(len(m.config.Members))
	for range len(m.config.Members) - 1 {
		if <-results == nil {
			if missing--; missing == 0 {
				return true
			}
		}
	}
	return false
}

func (m *Member) serveRead(w http.ResponseWriter, r *http.Request) {
	m.disk.RLock()
	defer m.disk.RUnlock()
	if etcd := m.etcd.Load(); etcd == nil || etcd.read(r.Context()) != nil {
		http.Error(w, "this member is not in a quorum", http.StatusServiceUnavailable)
	}
}

// connections holds those that are open on the member's port.
type connections struct{ open sync.Map }

func (c *connections) track(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		c.open.Store(conn, nil)
	case http.StateClosed, http.StateHijacked:
		c.open.Delete(conn)
	}
}

func (c *connections) closeAll() {
	for conn := range c.open.Range {
		_ = conn.(*tls.Conn).NetConn().Close() // TLS's own Close would wait for a peer that is cut off
	}
}
