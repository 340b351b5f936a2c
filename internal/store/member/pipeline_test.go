package member

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/brightbay/brightrelay/internal/store/layout"
)

// randomOp puts or deletes a key, or reads any. It may read at a revision in the given span.
func randomOp(random *rand.Rand, key string, oldest, latest int64) *pb.RequestOp {
	var end []byte
	if random.IntN(5) == 0 {
		end = []byte(key + "\x00")
	}
	switch kind := random.IntN(8); {
	case kind < 3:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: putOf(key)}}
	case kind == 3:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: end}}}
	}
	if end != nil {
		end = []byte("z")
	}
	read := &pb.RangeRequest{Key: fmt.Append(nil, layout.Rooms, random.IntN(20)), RangeEnd: end, Limit: random.Int64N(4), KeysOnly: random.IntN(4) == 0, CountOnly: random.IntN(8) == 0}
	if random.IntN(2) == 0 {
		read.Revision = max(oldest, latest-random.Int64N(20))
	}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: read}}
}

// twins get the same calls.
type twins struct {
	ours, plain    *etcdserver.EtcdServer
	random         *rand.Rand
	oldest, latest int64
}

// compare makes random calls, and compares their answers, their events and the databases. The first so many commit nothing.
func (w *twins) compare(t *testing.T, uncommitted, more int) {
	ctx := t.Context()
	var streams []mvcc.WatchStream
	for _, etcd := range []*etcdserver.EtcdServer{w.ours, w.plain} {
		must(etcd.Range(ctx, &pb.RangeRequest{Key: []byte(layout.Sweep)})) // waits until the log is applied
		stream := etcd.Watchable().NewWatchStream()
		defer stream.Close()
		must(stream.Watch(ctx, 0, []byte(layout.Rooms), []byte("z"), w.latest+1))
		streams = append(streams, stream)
	}
	for step := range uncommitted + more {
		request := &pb.TxnRequest{}
		for _, room := range w.random.Perm(20)[:1+w.random.IntN(12)] { // etcd takes one write to a key at a time
			request.Success = append(request.Success, randomOp(w.random, fmt.Sprint(layout.Rooms, room), w.oldest, w.latest))
		}
		got, want := must(w.ours.Txn(ctx, request)), must(w.plain.Txn(ctx, request))
		if !proto.Equal(got, want) {
			t.Fatalf("%v\ngives %v\nand not %v", request, got, want)
		}
		if want.Header.Revision > w.latest {
			got, want := &pb.WatchResponse{Events: (<-streams[0].Chan()).Events}, &pb.WatchResponse{Events: (<-streams[1].Chan()).Events}
			if !proto.Equal(got, want) {
				t.Fatalf("the watch got %v\nand not %v", got, want)
			}
		}
		switch w.latest = want.Header.Revision; {
		case step < uncommitted:
		case w.random.IntN(30) == 0:
			w.ours.KV().Commit()
		case w.random.IntN(150) == 0:
			must(0, w.ours.Backend().Defrag())
		case w.random.IntN(100) == 0 && w.latest-10 > w.oldest:
			w.oldest = w.latest - 10
			must(w.ours.Compact(ctx, &pb.CompactionRequest{Revision: w.oldest, Physical: true}))
			must(w.plain.Compact(ctx, &pb.CompactionRequest{Revision: w.oldest, Physical: true}))
		}
	}
	got, _, err := w.ours.KV().HashStorage().HashByRev(0)
	if want, _, _ := w.plain.KV().HashStorage().HashByRev(0); err != nil || got != want {
		t.Errorf("the database's hash is %v and not %v: %v", got, want, err)
	}
}

// snapshotOf opens a copy of the database, such as a leader sends.
func snapshotOf(t *testing.T, etcd *etcdserver.EtcdServer) backend.Backend {
	config := backend.DefaultBackendConfig(zap.NewNop())
	config.Path, config.UnsafeNoFsync = filepath.Join(t.TempDir(), "copy"), true
	file, snapshot := must(os.Create(config.Path)), etcd.Backend().Snapshot()
	must(snapshot.WriteTo(file))
	must(0, snapshot.Close())
	must(0, file.Close())
	return backend.New(config)
}

// A member of an earlier release applies the same log with plain etcd, and may open the same disk.
func TestAMemberAnswersAndStoresAsPlainEtcdDoes(t *testing.T) {
	t.Parallel()
	w := &twins{random: rand.New(rand.NewPCG(1, 2)), oldest: 1, latest: 1}
	dirs := [2]string{t.TempDir(), t.TempDir()}
	for range 2 {
		w.ours, w.plain = startBare(dirs[0], new(guard).stand), startBare(dirs[1], unguarded)
		w.compare(t, 1000, 500) // one commit is as large as in a rush
		crashed := [2]string{t.TempDir(), t.TempDir()}
		for i, etcd := range []*etcdserver.EtcdServer{w.ours, w.plain} {
			w.latest = write(t.Context(), etcd, layout.Rooms+"only-in-the-log")
			must(0, os.CopyFS(crashed[1-i], os.DirFS(dirs[i]))) // what a kill leaves, for the other to start from
		}
		dirs = crashed
		ofOurs, ofPlain := snapshotOf(t, w.ours), snapshotOf(t, w.plain)
		must(0, w.ours.KV().Restore(ofPlain))
		must(0, w.plain.KV().Restore(ofOurs))
		restored := *w
		restored.compare(t, 0, 300)
		w.ours.Stop()
		w.plain.Stop()
		must(0, ofOurs.Close())
		must(0, ofPlain.Close())
	}
}

// keepWriting makes one revision for each entry of the log, until the test ends. It then stops etcd.
func keepWriting(t *testing.T, etcd *etcdserver.EtcdServer, pause time.Duration) {
	var writers sync.WaitGroup
	for i := range 8 {
		writers.Go(func() {
			for ; t.Context().Err() == nil; time.Sleep(pause) {
				write(context.WithoutCancel(t.Context()), etcd, fmt.Sprint(layout.Rooms, i), layout.Barrier)
			}
		})
	}
	t.Cleanup(func() { writers.Wait(); etcd.HardStop() })
}

// After a crash, the log is applied from the entry that the file names.
func TestACommitAmidWritesHoldsExactlyTheEntriesThatItNames(t *testing.T) {
	t.Parallel()
	etcd := startBare(t.TempDir(), new(guard).stand)
	committed := func() (entries, keys int) {
		database := snapshotOf(t, etcd)
		defer database.Close()
		index, _ := schema.ReadConsistentIndex(database.ReadTx())
		read := database.ConcurrentReadTx()
		defer read.RUnlock()
		must(0, read.UnsafeForEach(schema.Key, func(_, _ []byte) error { keys++; return nil }))
		return int(index), keys
	}
	for etcd.ClusterVersion() == nil { // etcd's own last entry
		time.Sleep(time.Millisecond)
	}
	write(t.Context(), etcd, layout.Sweep)
	firstEntries, firstKeys := committed()
	keepWriting(t, etcd, 0)
	for checks, last := 0, firstEntries; checks < 30; {
		entries, keys := committed()
		if keys-firstKeys != 2*(entries-firstEntries) {
			t.Fatalf("%d entries left %d keys", entries-firstEntries, keys-firstKeys)
		}
		if entries > last {
			checks, last = checks+1, entries
		}
	}
}

func TestWritesAndTheirReadsGoOnDuringACommit(t *testing.T) {
	t.Parallel()
	etcd := startBare(t.TempDir(), new(guard).stand)
	defer etcd.HardStop()
	for etcd.ClusterVersion() == nil {
		time.Sleep(time.Millisecond)
	}
	write(t.Context(), etcd, layout.Sweep)
	file := etcd.Backend().BatchTx()
	file.LockOutsideApply()
	defer file.Unlock()
	revision := write(t.Context(), etcd, layout.Barrier)
	if found := must(etcd.Range(t.Context(), &pb.RangeRequest{Key: []byte(layout.Barrier)})); found.Kvs[0].ModRevision != revision {
		t.Errorf("read %v after revision %d", found, revision)
	}
}

func TestAWatchAmidWritesGetsEachRevisionOnceAndBeforeItsProgressNotice(t *testing.T) {
	t.Parallel()
	etcd := startBare(t.TempDir(), new(guard).stand)
	keepWriting(t, etcd, 2*time.Millisecond) // a watch catches up by only 10,000 revisions a second
	for behind := range int64(6) {
		stream, seen := etcd.Watchable().NewWatchStream(), max(1, etcd.KV().Rev()-behind)
		must(stream.Watch(t.Context(), 0, []byte(layout.Barrier), nil, seen+1))
		for events, notices := 0, 0; events < 200 || notices < 20; {
			response := <-stream.Chan()
			for _, event := range response.Events {
				if seen, events = seen+1, events+1; event.Kv.ModRevision != seen {
					t.Fatalf("revision %d came in place of %d", event.Kv.ModRevision, seen)
				}
			}
			if len(response.Events) > 0 {
				stream.RequestProgressAll()
			} else if notices++; response.Revision != seen {
				t.Fatalf("progress to %d came after revision %d", response.Revision, seen)
			}
		}
		stream.Close()
	}
}

// A takeover that loses reads each of its rooms, and the guard then looks at all that was written with each.
func TestAReadWithinAWriteCopiesOnlyItsOwnRecord(t *testing.T) {
	etcd := startBare(t.TempDir(), new(guard).stand)
	defer etcd.HardStop()
	keys := []string{layout.Rooms + "lesson"}
	for i := range 120 {
		keys = append(keys, fmt.Sprint(padding, i))
	}
	write(t.Context(), etcd, keys...)
	etcd.KV().Commit()
	tx := etcd.KV().Write(traceutil.TODO())
	defer tx.End()
	if n := testing.AllocsPerRun(1000, func() { must(tx.Range(t.Context(), []byte(keys[0]), nil, mvcc.RangeOptions{})) }); n > float64(len(keys)) {
		t.Errorf("one read makes %v allocations", n)
	}
}
