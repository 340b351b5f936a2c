package member

import (
	"context"
	"errors"
	"net/http"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/wait"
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
// It is the last resort for a member that raft does not catch up: until then the
// store has one member fewer to spare.
func (m *Member) awaitStuck(ctx context.Context, etcd *running) bool {
	var stuckFor time.Duration
	for wait.Sleep(ctx, readPause) {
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
	return false
}

// read succeeds only if the member has applied all that a quorum has committed.
func (r *running) read(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	began := time.Now()
	_, err := r.Range(ctx, &pb.RangeRequest{Key: []byte(barrierKey)})
	if err == nil {
		r.caughtUp.Store(&began)
	}
	return err
}

// behind reports whether several of the member's own reads are overdue.
func (r *running) behind() bool {
	at := r.caughtUp.Load()
	return at == nil || time.Since(*at) > readTimeout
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

// serveRead fails on a damaged member, or two such could each leave the quorum to the other.
func (m *Member) serveRead(w http.ResponseWriter, r *http.Request) {
	m.disk.RLock()
	defer m.disk.RUnlock()
	if etcd := m.etcd.Load(); etcd == nil || etcd.damaged.Load() || etcd.read(r.Context()) != nil {
		http.Error(w, "this member is not in a quorum", http.StatusServiceUnavailable)
	}
}
