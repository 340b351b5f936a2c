package member

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/store/disk"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/brightbay/brightrelay/internal/store/checksum"
	"github.com/brightbay/brightrelay/internal/store/layout"
)

func startBare(dir string, before func(*etcdserver.EtcdServer) error) *etcdserver.EtcdServer {
	config := must(etcdConfig("n0", map[string]string{"n0": "127.0.0.1:0"}, dir, newZap(slog.New(slog.DiscardHandler))))
	config.UnsafeNoFsync = true
	config.BackendBatchInterval, config.BackendBatchLimit = 1<<50, 1<<30 // a commit would move records in the file
	etcd := must(etcdserver.NewServer(config))
	must(0, before(etcd))
	etcd.Start()
	<-etcd.ReadyNotify()
	return etcd
}

func unguarded(*etcdserver.EtcdServer) error { return nil }

// padding keeps the records out of their bucket's own entry, of which bbolt may read a copy.
var padding = layout.Rooms + strings.Repeat("x", 4096)

func putOf(key string) *pb.PutRequest {
	if layout.IsMark(key) {
		return &pb.PutRequest{Key: []byte(key)}
	}
	return &pb.PutRequest{Key: []byte(key), Value: checksum.Add([]byte(key), []byte(`{"id":"x"}`))}
}

// write makes one transaction. A key with a minus before it is deleted.
func write(ctx context.Context, etcd *etcdserver.EtcdServer, keys ...string) int64 {
	request := &pb.TxnRequest{}
	for _, key := range keys {
		op := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: putOf(key)}}
		if gone, deletes := strings.CutPrefix(key, "-"); deletes {
			op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(gone)}}
		}
		request.Success = append(request.Success, op)
	}
	return must(etcd.Txn(ctx, request)).Header.Revision
}

// placesOf returns where a text begins in a file.
func placesOf(path, text string) (places []int) {
	data := must(os.ReadFile(path))
	for at := bytes.LastIndex(data, []byte(text)); at >= 0; at = bytes.LastIndex(data[:at], []byte(text)) {
		places = append(places, at)
	}
	if places == nil {
		panic(text + " is not in " + path)
	}
	return places
}

// flipAt flips a bit in place, so many bytes after each of some places.
func flipAt(path string, places []int, offset, bit int) {
	file, b := must(os.OpenFile(path, os.O_RDWR, 0)), []byte{0}
	defer file.Close()
	for _, at := range places {
		must(file.ReadAt(b, int64(at+offset)))
		must(file.WriteAt([]byte{b[0] ^ 1<<bit}, int64(at+offset)))
	}
}

// flipLast flips the lowest bit of a text's last byte.
func flipLast(path, text string) { flipAt(path, placesOf(path, text), len(text)-1, 0) }

// Any other outcome would part this member from the others.
func TestNoFlippedBitInARecordChangesWhatAWriteDecides(t *testing.T) {
	t.Parallel()
	const room = layout.Rooms + "lesson"
	dir, g := t.TempDir(), &guard{}
	etcd := startBare(dir, g.stand)
	defer etcd.HardStop()
	revision := write(t.Context(), etcd, layout.Label, room, padding)
	swap := &pb.TxnRequest{
		Compare: []*pb.Compare{
			{Key: []byte(room), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}},
			{Key: []byte(layout.Label), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: putOf(layout.Label).Value}},
		},
		Success: []*pb.RequestOp{
			{Request: &pb.RequestOp_RequestPut{RequestPut: putOf(layout.Sweep)}},
			{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(room)}}}, // a comparison reads no record
		},
	}
	etcd.KV().Commit()
	if !must(etcd.Txn(t.Context(), swap)).Succeeded || g.damaged.Load() {
		t.Fatal("a sound disk counts as damaged")
	}
	path := datadir.ToBackendFileName(dataDir(dir))
	for _, key := range []string{room, layout.Label} {
		places := placesOf(path, key)
		for bit := range 8 * (2 + len(key) + 6 + 2 + len(putOf(key).Value)) { // the key, three numbers and the value, each with its tag
			flipAt(path, places, bit/8-2, bit%8)
			if !must(etcd.Txn(t.Context(), swap)).Succeeded {
				t.Fatalf("bit %d of %s made the write fail", bit, key)
			}
			flipAt(path, places, bit/8-2, bit%8)
		}
	}
	if !g.damaged.Load() {
		t.Error("the damage went unnoticed")
	}
}

func TestNoFlippedBitInARecordsPlaceGivesItForAnotherKey(t *testing.T) {
	t.Parallel()
	dir, g := t.TempDir(), &guard{}
	etcd := startBare(dir, g.stand)
	defer etcd.HardStop()
	keys := []string{layout.Rooms + "a", layout.Rooms + "b", layout.Rooms + "c", layout.Rooms + "d"}
	revision := write(t.Context(), etcd, append(keys, padding)...)
	etcd.KV().Commit()
	path := datadir.ToBackendFileName(dataDir(dir))
	for moved := range keys {
		place := mvcc.RevToBytes(mvcc.Revision{Main: revision, Sub: int64(moved)}, mvcc.NewRevBytes())
		places := placesOf(path, string(place))
		for bit := range 2 {
			taken := moved ^ 1<<bit
			flipAt(path, places, len(place)-1, bit)
			read := etcd.Backend().ConcurrentReadTx()
			_, records := g.read(read, schema.Key, mvcc.RevToBytes(mvcc.Revision{Main: revision, Sub: int64(taken)}, mvcc.NewRevBytes()), nil, 0)
			for _, record := range records {
				if kv := must(disk.ParseRecord(place, record)); string(kv.Key) != keys[taken] && checksum.Holds(kv.Key, kv.Value) {
					t.Errorf("%s passes for %s", kv.Key, keys[taken])
				}
			}
			read.RUnlock()
			flipAt(path, places, len(place)-1, bit)
		}
	}
	if !g.damaged.Load() {
		t.Error("the damage went unnoticed")
	}
}

func TestCompactionKeepsARecordWhoseRevisionIsDamaged(t *testing.T) {
	t.Parallel()
	const room = layout.Rooms + "lesson"
	for name, c := range map[string]struct {
		offset, bit int
		isDamage    bool
	}{
		"a free place":      {16, 2, true},
		"another's place":   {16, 0, true},
		"another revision":  {7, 0, true},
		"no bit is changed": {},
	} {
		dir, g := t.TempDir(), &guard{}
		etcd := startBare(dir, g.stand)
		write(t.Context(), etcd, room, padding)
		write(t.Context(), etcd, layout.Sweep)
		revision := write(t.Context(), etcd, layout.Barrier, room)
		write(t.Context(), etcd, layout.Barrier, layout.Sweep)
		last := write(t.Context(), etcd, layout.Sweep)
		etcd.KV().Commit()
		path := datadir.ToBackendFileName(dataDir(dir))
		if place := mvcc.RevToBytes(mvcc.Revision{Main: revision, Sub: 1}, mvcc.NewRevBytes()); c.isDamage {
			flipAt(path, placesOf(path, string(place)), c.offset, c.bit)
		}
		must(etcd.Compact(t.Context(), &pb.CompactionRequest{Revision: last, Physical: true}))
		var kept []int64
		read := etcd.Backend().BatchTx()
		read.LockOutsideApply()
		must(0, read.UnsafeForEach(schema.Key, func(_, record []byte) error {
			var kv mvccpb.KeyValue
			if must(0, proto.Unmarshal(record, &kv)); string(kv.Key) == room {
				kept = append(kept, kv.ModRevision)
			}
			return nil
		}))
		read.Unlock()
		if etcd.HardStop(); !slices.Equal(kept, []int64{revision}) || g.damaged.Load() != c.isDamage {
			t.Errorf("%s: revisions %v of the room are left, and damage is %v", name, kept, g.damaged.Load())
		}
	}
}

func TestTheGuardStandsBeforeTheDatabaseOfASnapshotToo(t *testing.T) {
	t.Parallel()
	const room = layout.Rooms + "lesson"
	g, other := &guard{}, t.TempDir()
	source := startBare(other, unguarded)
	write(t.Context(), source, room, padding)
	source.Stop()
	etcd, path := startBare(t.TempDir(), g.stand), datadir.ToBackendFileName(dataDir(other))
	database := backend.NewDefaultBackend(zap.NewNop(), path)
	defer database.Close()
	defer etcd.HardStop()
	must(0, etcd.KV().Restore(database)) // as etcd does
	flipLast(path, room)
	if must(etcd.KV().Range(t.Context(), []byte(room), nil, mvcc.RangeOptions{})); !g.damaged.Load() {
		t.Error("the record was read unchecked")
	}
}
