package member

import (
	"context"
	"math/bits"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/layout"
)

const (
	// readPause and readTimeout pace the reads by which a member sees that it keeps up.
	readPause   = 250 * time.Millisecond
	readTimeout = time.Second
	// laggingAfter is longer than an election.
	laggingAfter = 3 * time.Second
	// stuckReads fail in a row with nothing committed before the streams are blamed. An election or a slow sync is over sooner.
	stuckReads = 2
	// unansweredReads do the same while commits still arrive, since one stream may bring those while another is stalled.
	unansweredReads = 3
	// A leader is slow if slowReads of its last 8 reads took over slowRead. One stall does not count.
	// An API call is several such round trips, and must end within 2.5 s.
	slowRead  = 200 * time.Millisecond
	slowReads = 3
)

// keepPace reads through the quorum until ctx ends. A leader whose disk or CPU is slow
// still sends enough heartbeats to keep the lead, and holds up every call, so it resigns.
func (m *server) keepPace(ctx context.Context, etcd *running) {
	var p pace
	var failed failedReads
	for began := time.Now(); wait.Sleep(ctx, readPause); began = time.Now() {
		led, committed := etcd.leads(), etcd.CommittedIndex()
		if etcd.read(ctx) == nil {
			failed = failedReads{}
		} else if failed.blameStreams(committed, etcd.CommittedIndex(), etcd.AppliedIndex()) {
			go m.renewStreams(ctx, etcd)
		}
		p.note(time.Since(began)-readPause, led && etcd.leads(), func() bool {
			if !m.isSpare(ctx) {
				return false
			}
			if m.handOver(etcd); etcd.leads() {
				return false
			}
			m.log.Warn("store member gave up the lead, because it is slow: look at its disk and CPU")
			return true
		})
	}
}

// failedReads counts the failures in a row that a stalled stream could explain.
type failedReads struct{ stuck, unanswered int }

// blameStreams notes a failure, given the commit index before and after it, and reports whether to renew the streams.
func (f *failedReads) blameStreams(before, after, applied uint64) bool {
	f.stuck, f.unanswered = f.stuck+1, f.unanswered+1
	if after > before {
		f.stuck = 0
	}
	if applied < before { // the read waited for this member's own backlog
		f.unanswered = 0
	}
	if f.stuck < stuckReads && f.unanswered < unansweredReads {
		return false
	}
	*f = failedReads{}
	return true
}

// isSpare reports whether enough others serve to make a quorum. If not, every write waits for this member whoever leads.
func (m *server) isSpare(ctx context.Context) bool {
	return m.quorumOfOthers(ctx, func(ctx context.Context, name string) bool {
		s, err := m.askStatus(ctx, name)
		return err == nil && s.Serving
	})
}

// read succeeds only if the member has applied all that a quorum has committed.
func (r *running) read(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	began := time.Now()
	_, err := r.Range(ctx, &pb.RangeRequest{Key: []byte(layout.Barrier)})
	if err == nil {
		r.caughtUp.Store(&began)
	}
	return err
}

// behind reports whether several of the member's own reads are overdue.
func (r *running) behind() bool { return r.lagsBy(readTimeout) }

func (r *running) lagsBy(limit time.Duration) bool {
	at := r.caughtUp.Load()
	return at == nil || time.Since(*at) > limit
}

// pace follows how long a member's reads take.
type pace struct {
	slow     uint64 // a bit for each of the last 64 reads, the latest lowest
	led      uint8  // the same, for those that it made as the leader
	resigned bool
}

// note has a member resign only once in a spell of slow reads. If all are slow, the lead then goes round once.
// A try that fails does not count, since the next stall may be what made it fail.
func (p *pace) note(took time.Duration, leads bool, resign func() (done bool)) {
	p.slow, p.led = p.slow<<1, p.led<<1
	if took > slowRead {
		p.slow |= 1
	}
	if leads {
		p.led |= 1
	}
	due := leads && !p.resigned && bits.OnesCount8(uint8(p.slow)&p.led) >= slowReads
	p.resigned = due && resign() || p.resigned && p.slow != 0
}
