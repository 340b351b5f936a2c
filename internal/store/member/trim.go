package member

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"

	"github.com/brightbay/brightrelay/internal/platform/wait"
)

const (
	// catchUpBytes bounds catchUpEntries, which etcd keeps in memory whatever their size.
	catchUpBytes = 96 << 20
	// sendingFactor allows more while the database is being sent, since its receiver needs all entries from then on.
	sendingFactor = 8
	trimEvery     = 100 * time.Millisecond
)

// trimmer measures raft's log itself, since a write that loses its comparison is as large there and stores nothing.
type trimmer struct {
	log     *raft.MemoryStorage
	sending *atomic.Int64
	// stretches are the entries that each look found, oldest first.
	stretches []stretch
	measured  uint64
	bytes     int
}

type stretch struct {
	last  uint64
	bytes int
}

func newTrimmer(etcd *etcdserver.EtcdServer) *trimmer {
	return &trimmer{log: *private[*raft.MemoryStorage](etcd, "r", "raftStorage"), sending: private[atomic.Int64](etcd, "inflightSnapshots")}
}

func (t *trimmer) run(ctx context.Context) {
	for wait.Sleep(ctx, trimEvery) {
		t.trim(catchUpBytes)
	}
}

// trim drops the oldest entries that are over a limit, as far as raft's last snapshot covers them.
func (t *trimmer) trim(limit int) {
	if t.sending.Load() > 0 {
		limit *= sendingFactor
	}
	snapshot, _ := t.log.Snapshot()
	first, _ := t.log.FirstIndex()
	// Entries that a snapshot covers are committed, so no leader can take them away meanwhile.
	if from, last := max(first, t.measured+1), snapshot.GetMetadata().GetIndex(); from <= last {
		entries, err := t.log.Entries(from, last+1, math.MaxUint64)
		if err != nil { // etcd has just dropped some
			return
		}
		found := stretch{last: last}
		for _, entry := range entries {
			found.bytes += len(entry.GetData())
		}
		t.stretches, t.measured, t.bytes = append(t.stretches, found), last, t.bytes+found.bytes
	}
	var through uint64
	for len(t.stretches) > 0 && (t.bytes > limit || t.stretches[0].last < first) {
		through, t.bytes, t.stretches = t.stretches[0].last, t.bytes-t.stretches[0].bytes, t.stretches[1:]
	}
	_ = t.log.Compact(through) // it fails only if those are gone
}
