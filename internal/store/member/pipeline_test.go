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
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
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

// A member of an earlier release applies the same log with plain etcd, and may open the same disk.
func TestAMemberAnswersAndStoresAsPlainEtcdDoes(t *testing.T) {
	t.Parallel()
	ctx, random := t.Context(), rand.New(rand.NewPCG(1, 2))
	dirs := [2]string{t.TempDir(), t.TempDir()}
	oldest, latest := int64(1), int64(1)
	for round := range 4 {
		ours, plain := startBare(dirs[round%2], new(guard).stand), startBare(dirs[1-round%2], unguarded)
		for step := range 1500 {
			request := &pb.TxnRequest{}
			for _, room := range random.Perm(20)[:1+random.IntN(12)] { // etcd takes one write to a key at a time
				request.Success = append(request.Success, randomOp(random, fmt.Sprint(layout.Rooms, room), oldest, latest))
			}
			got, want := must(ours.Txn(ctx, request)), must(plain.Txn(ctx, request))
			if !proto.Equal(got, want) {
				t.Fatalf("%v\ngives %v\nand not %v", request, got, want)
			}
			switch latest = want.Header.Revision; {
			case step < 1000: // so that one commit is as large as in a rush
			case random.IntN(30) == 0:
				ours.KV().Commit()
			case random.IntN(100) == 0 && latest-10 > oldest:
				oldest = latest - 10
				must(ours.Compact(ctx, &pb.CompactionRequest{Revision: oldest, Physical: true}))
				must(plain.Compact(ctx, &pb.CompactionRequest{Revision: oldest, Physical: true}))
			}
		}
		got, _, err := ours.KV().HashStorage().HashByRev(0)
		if want, _, _ := plain.KV().HashStorage().HashByRev(0); err != nil || got != want {
			t.Errorf("the database's hash is %v and not %v: %v", got, want, err)
		}
		ours.Stop()
		plain.Stop()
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
	etcd, path := startBare(t.TempDir(), new(guard).stand), filepath.Join(t.TempDir(), "copy")
	committed := func() (entries, keys int) {
		file, snapshot := must(os.Create(path)), etcd.Backend().Snapshot()
		must(snapshot.WriteTo(file))
		must(0, snapshot.Close())
		must(0, file.Close())
		config := backend.DefaultBackendConfig(zap.NewNop())
		config.Path, config.UnsafeNoFsync = path, true
		database := backend.New(config)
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
