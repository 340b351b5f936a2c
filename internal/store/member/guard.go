package member

import (
	"bytes"
	"errors"
	"hash/crc32"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/brightbay/brightrelay/internal/store/disk"
	"github.com/brightbay/brightrelay/internal/store/layout"
)

// guard checks each record on its way from the database to etcd.
//
// Checking only answers is too late. Every member applies every write, and one that compares with a damaged
// record would decide otherwise than the rest, and hold wrong records with good sums from then on. Writes compare
// only revisions and the label. The guard knows both without the record, so a damaged member stays in step.
type guard struct {
	// damaged says that the disk should be replaced.
	damaged atomic.Bool
	// badScans counts the reads of history that met a bad record. A watch may have missed its event.
	badScans atomic.Uint64
	label    atomic.Pointer[storedRecord]
	// deletions maps the revision of each to a checksum, which the record itself lacks.
	deletions sync.Map
	wrote     func(size int)
	// index is etcd's, in memory. Each Restore makes a new one.
	index *keyIndex
}

type storedRecord struct{ revision, record, value []byte }

// stand puts the guard in place, before etcd starts. It builds etcd's index once more.
func (g *guard) stand(etcd *etcdserver.EtcdServer) error {
	kv := guardedKV{etcd.KV(), g}
	g.index = indexOf(kv.WatchableKV)
	// etcd opens a new database for each of raft's snapshots, and hands it to this field's Restore.
	*private[mvcc.WatchableKV](etcd, "kv") = kv
	*private[apply.UberApplier](etcd, "uberApply") = etcd.NewUberApplier()
	sealIndex(etcd)
	g.wrote = snapshotBySize(etcd)
	return kv.Restore(etcd.Backend())
}

// read returns a range of the database in which all that a write may compare is true.
func (g *guard) read(from backend.UnsafeReader, bucket backend.Bucket, key, end []byte, limit int64) (revisions, records [][]byte) {
	if label := g.label.Load(); label != nil && end == nil && bytes.Equal(key, label.revision) { // every call reads it
		return [][]byte{label.revision}, [][]byte{label.record}
	}
	revisions, records = from.UnsafeRange(bucket, key, end, limit)
	if bucket.ID() != schema.Key.ID() {
		return revisions, records
	}
	var mended [][]byte
	for i, revision := range revisions {
		kv, err := disk.ParseRecord(revision, records[i])
		if err == nil && end == nil && !g.isLatest(kv.Key, revision) && hasTwin(from, revision) {
			err = errDamaged
		}
		if err == nil && disk.IsIntact(revision, kv) && g.isAsFirstSeen(revision, records[i]) {
			if string(kv.Key) == layout.Label && g.label.Load() == nil {
				g.label.Store(&storedRecord{bytes.Clone(revision), bytes.Clone(records[i]), bytes.Clone(kv.Value)})
			}
			continue
		}
		if mended == nil {
			mended = slices.Clone(records)
		}
		if label := g.label.Load(); label != nil && bytes.Equal(label.revision, revision) {
			mended[i] = label.record
		} else if err != nil {
			mended[i] = disk.StandIn(revision, records[i])
		}
	}
	if mended == nil {
		return revisions, records
	}
	g.damaged.Store(true)
	if _, compacts := from.(backend.BatchTx); end != nil && !compacts {
		g.badScans.Add(1)
	}
	return revisions, mended
}

// isLatest reports whether the index has a key's present value at that place. The record is then the one that was asked for.
func (g *guard) isLatest(key, revision []byte) bool {
	index, isHashed := any(*g.index).(*hashedIndex)
	return isHashed && index.present(key).modified == mvcc.BytesToRev(revision)
}

// hasTwin reports whether two records of one transaction claim the same place in it. No sum
// covers that place, and etcd would give either of them for the key that its index has there.
func hasTwin(from backend.UnsafeReader, revision []byte) bool {
	number := mvcc.BytesToRev(revision).Main
	first, end := mvcc.RevToBytes(mvcc.Revision{Main: number}, mvcc.NewRevBytes()), mvcc.RevToBytes(mvcc.Revision{Main: number + 1}, mvcc.NewRevBytes())
	places, records := from.UnsafeRange(schema.Key, first, end, 0)
	var claimant []byte
	for i, place := range places {
		if !bytes.Equal(place, revision) {
			continue
		}
		// During a commit, etcd has one record both in its buffer and in the file.
		if claimant != nil && !bytes.Equal(claimant, records[i]) {
			return true
		}
		claimant = records[i]
	}
	return false
}

// isAsFirstSeen passes any record but a deletion that has changed. Each is first seen when it is written, or just after its file was checked.
func (g *guard) isAsFirstSeen(revision, record []byte) bool {
	if !mvcc.IsTombstone(revision) {
		return true
	}
	sum := crc32.ChecksumIEEE(record)
	first, _ := g.deletions.LoadOrStore(string(revision), sum)
	return first == sum
}

type guardedKV struct {
	mvcc.WatchableKV
	guard *guard
}

// Restore fails on a bad record, since an index that was built on it could hold the record before.
func (kv guardedKV) Restore(database backend.Backend) error {
	kv.guard.deletions.Clear()
	before := kv.guard.badScans.Load()
	err := kv.WatchableKV.Restore(hashOnRestore(kv.WatchableKV, guardedBackend{newBufferedBackend(database), kv.guard}))
	if kv.guard.badScans.Load() != before {
		return errors.Join(err, errDamaged)
	}
	return err
}

type guardedBackend struct {
	backend.Backend
	guard *guard
}

func (b guardedBackend) ReadTx() backend.ReadTx { return guardedRead{b.Backend.ReadTx(), b.guard} }

func (b guardedBackend) ConcurrentReadTx() backend.ReadTx {
	return guardedRead{b.Backend.ConcurrentReadTx(), b.guard}
}

func (b guardedBackend) BatchTx() backend.BatchTx { return guardedBatch{b.Backend.BatchTx(), b.guard} }

type guardedRead struct {
	backend.ReadTx
	guard *guard
}

func (tx guardedRead) UnsafeRange(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	return tx.guard.read(tx.ReadTx, bucket, key, end, limit)
}

type guardedBatch struct {
	backend.BatchTx
	guard *guard
}

func (tx guardedBatch) UnsafeRange(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	return tx.BatchTx.(*bufferedWrite).view(func(from backend.UnsafeReader) (keys, values [][]byte) {
		return tx.guard.read(from, bucket, key, end, limit)
	})
}

func (tx guardedBatch) UnsafeSeqPut(bucket backend.Bucket, key, value []byte) {
	if bucket.ID() == schema.Key.ID() {
		tx.guard.isAsFirstSeen(key, value)
		tx.guard.wrote(len(value))
	}
	tx.BatchTx.UnsafeSeqPut(bucket, key, value)
}

// UnsafeDelete keeps a record that is in force. Compaction drops all that the index does not list
// under the revision that the file has for it, so with a bad bit in that it would leave no trace of a room.
func (tx guardedBatch) UnsafeDelete(bucket backend.Bucket, key []byte) {
	switch {
	case bucket.ID() != schema.Key.ID():
	case mvcc.IsTombstone(key):
		tx.guard.deletions.Delete(string(key))
	case tx.isInForce(key):
		tx.guard.damaged.Store(true)
		return
	}
	tx.BatchTx.UnsafeDelete(bucket, key)
}

func (tx guardedBatch) isInForce(revision []byte) bool {
	_, records := tx.BatchTx.UnsafeRange(schema.Key, revision, nil, 0)
	var kv mvccpb.KeyValue
	if len(records) == 0 || proto.Unmarshal(records[0], &kv) != nil {
		return false
	}
	latest, _, _, err := (*tx.guard.index).Get(kv.Key, math.MaxInt64)
	return err == nil && latest.Main == kv.ModRevision
}

// sealIndex applies to each later commit, in the database of a snapshot too.
func sealIndex(etcd *etcdserver.EtcdServer) {
	commits := etcd.Backend().BatchTx()
	commits.LockOutsideApply()
	defer commits.Unlock()
	indexer := private[cindex.ConsistentIndexer](etcd, "beHooks", "indexer")
	*indexer = disk.Sealing(*indexer)
}
