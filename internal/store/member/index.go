package member

import (
	"hash/maphash"
	"math"
	"reflect"
	"sync"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// keyIndex is etcd's private interface to its B-tree of keys.
type keyIndex interface {
	Get(key []byte, at int64) (modified, created mvcc.Revision, version int64, err error)
	Range(key, end []byte, at int64, limit int, counts bool) (keys [][]byte, modified, created []mvcc.Revision, versions []int64, count int)
	Revisions(key, end []byte, at int64, limit int, counts bool) ([]mvcc.Revision, int)
	CountRevisions(key, end []byte, at int64) int
	Put(key []byte, revision mvcc.Revision)
	Tombstone(key []byte, revision mvcc.Revision) error
	Compact(at int64) map[mvcc.Revision]struct{}
	Keep(at int64) map[mvcc.Revision]struct{}

	// These only hold their places. They have private types, and etcd calls them only while it builds the tree.
	Equal()
	Insert()
	KeyIndex()
}

// indexOf returns etcd's field as a keyIndex. That is valid while both have the same methods, so it panics otherwise.
func indexOf(kv mvcc.WatchableKV) *keyIndex {
	field := pointerTo(kv, "kvindex")
	theirs, ours := field.Type().Elem(), reflect.TypeFor[keyIndex]()
	for i := range max(theirs.NumMethod(), ours.NumMethod()) {
		if a, b := theirs.Method(i), ours.Method(i); a.Name != b.Name || a.Type != b.Type && b.Type.NumIn() > 0 {
			panic("etcd's index has changed at " + a.Name)
		}
	}
	return (*keyIndex)(field.UnsafePointer())
}

// hashedIndex answers for a key's present from a hash table, and updates etcd's tree in the background.
// A write then neither walks the tree, which misses the cache at each step, nor waits for a listing or a compaction that does.
type hashedIndex struct {
	keyIndex
	updates workQueue[indexUpdate]
	seeds   [2]maphash.Seed

	mu        sync.RWMutex
	live      map[keyHash]keyState
	deletedAt int64 // the revision of the last deletion
}

// keyHash is too long to collide. Unlike a string, it gives the collector nothing to scan.
type keyHash [2]uint64

// keyState is zero for a missing key.
type keyState struct {
	modified, created mvcc.Revision
	version           int64
}

type indexUpdate struct {
	key      []byte
	revision mvcc.Revision
	deletes  bool
}

func newHashedIndex(tree keyIndex, revision int64) *hashedIndex {
	keys, modified, created, versions, _ := tree.Range(nil, []byte{}, math.MaxInt64, 0, false)
	x := &hashedIndex{
		keyIndex: tree, seeds: [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()},
		live: make(map[keyHash]keyState, len(keys)), deletedAt: revision,
	}
	for i, key := range keys {
		x.live[x.hash(key)] = keyState{modified[i], created[i], versions[i]}
	}
	x.updates.do = func(u indexUpdate) {
		if !u.deletes {
			tree.Put(u.key, u.revision)
		} else if err := tree.Tombstone(u.key, u.revision); err != nil {
			panic(err) // as etcd does
		}
	}
	return x
}

func (x *hashedIndex) hash(key []byte) keyHash {
	return keyHash{maphash.Bytes(x.seeds[0], key), maphash.Bytes(x.seeds[1], key)}
}

// tree is up to date.
func (x *hashedIndex) tree() keyIndex {
	x.updates.flush()
	return x.keyIndex
}

func (x *hashedIndex) Put(key []byte, revision mvcc.Revision) {
	hash := x.hash(key)
	x.mu.Lock()
	state := x.live[hash]
	if state.version == 0 {
		state.created = revision
	}
	x.live[hash] = keyState{revision, state.created, state.version + 1}
	x.mu.Unlock()
	x.updates.add(indexUpdate{key, revision, false})
}

func (x *hashedIndex) Tombstone(key []byte, revision mvcc.Revision) error {
	hash := x.hash(key)
	x.mu.Lock()
	delete(x.live, hash)
	x.deletedAt = revision.Main
	x.mu.Unlock()
	x.updates.add(indexUpdate{key, revision, true})
	return nil
}

func (x *hashedIndex) present(key []byte) keyState {
	hash := x.hash(key)
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.live[hash]
}

func (x *hashedIndex) Get(key []byte, at int64) (modified, created mvcc.Revision, version int64, err error) {
	hash := x.hash(key)
	x.mu.RLock()
	state, deletedAt := x.live[hash], x.deletedAt
	x.mu.RUnlock()
	switch {
	case state.version > 0 && state.modified.Main <= at:
		return state.modified, state.created, state.version, nil
	case state.version == 0 && deletedAt <= at:
		return modified, created, 0, mvcc.ErrRevisionNotFound
	}
	return x.tree().Get(key, at)
}

func (x *hashedIndex) Range(key, end []byte, at int64, limit int, counts bool) ([][]byte, []mvcc.Revision, []mvcc.Revision, []int64, int) {
	if end != nil {
		return x.tree().Range(key, end, at, limit, counts)
	}
	modified, created, version, err := x.Get(key, at)
	if err != nil {
		return nil, nil, nil, nil, 0
	}
	return [][]byte{key}, []mvcc.Revision{modified}, []mvcc.Revision{created}, []int64{version}, 1
}

func (x *hashedIndex) Revisions(key, end []byte, at int64, limit int, counts bool) ([]mvcc.Revision, int) {
	if end != nil {
		return x.tree().Revisions(key, end, at, limit, counts)
	}
	_, modified, _, _, count := x.Range(key, nil, at, limit, counts)
	return modified, count
}

func (x *hashedIndex) CountRevisions(key, end []byte, at int64) int {
	return x.tree().CountRevisions(key, end, at)
}

func (x *hashedIndex) Compact(at int64) map[mvcc.Revision]struct{} { return x.tree().Compact(at) }
func (x *hashedIndex) Keep(at int64) map[mvcc.Revision]struct{}    { return x.tree().Keep(at) }

// hashOnRestore returns a database for kv's Restore, which then gets a hashedIndex. That is put in as
// Restore's one read ends: the tree is complete, and a compaction that was interrupted has yet to resume.
func hashOnRestore(kv mvcc.WatchableKV, database backend.Backend) backend.Backend {
	return &firstRead{Backend: database, ended: func() {
		index := indexOf(kv)
		*index = newHashedIndex(*index, *private[int64](kv, "currentRev"))
	}}
}

type firstRead struct {
	backend.Backend
	once  sync.Once
	ended func()
}

func (b *firstRead) ReadTx() backend.ReadTx {
	tx := b.Backend.ReadTx()
	b.once.Do(func() { tx = reportedRead{tx, b.ended} })
	return tx
}

type reportedRead struct {
	backend.ReadTx
	ended func()
}

func (tx reportedRead) RUnlock() {
	tx.ReadTx.RUnlock()
	tx.ended()
}
