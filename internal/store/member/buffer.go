package member

import (
	"bytes"
	"slices"
	"sync"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// maxUnsaved records may wait for a slow commit before writes do.
const maxUnsaved = 8 * commitKeys

// bufferedBackend lets writes go on while the database commits. etcd's own holds them up through both syncs.
//
// New records stay in memory, and raft's log keeps them durable. Every commit, whoever asks for it,
// takes them along with the number of the last applied entry, so the file always matches that number.
type bufferedBackend struct {
	backend.Backend
	// These are etcd's: what saves that number, and what raises it to the entry being applied.
	hooks       backend.Hooks
	markApplied *func()

	mu      sync.Mutex
	recent  records // only ever appended to, or replaced
	unsaved int     // the last so many
}

// records are in the order of their revisions.
type records struct{ revisions, values [][]byte }

func newBufferedBackend(database backend.Backend) *bufferedBackend {
	tx := database.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	hooks := private[backend.Hooks](database, "hooks")
	b := &bufferedBackend{Backend: database, hooks: *hooks, markApplied: private[func()](database, "txPostLockInsideApplyHook")}
	*hooks = b
	return b
}

// add takes all the records of the entry being applied.
func (b *bufferedBackend) add(written records) {
	b.mu.Lock()
	b.recent = records{append(b.recent.revisions, written.revisions...), append(b.recent.values, written.values...)}
	before, after := b.unsaved, b.unsaved+len(written.values)
	b.unsaved = after
	if mark := *b.markApplied; mark != nil {
		mark()
	}
	b.mu.Unlock()
	if after > maxUnsaved {
		b.reportUnsaved()
	} else if before == 0 && after > 0 || before < commitKeys && after >= commitKeys {
		go b.reportUnsaved()
	}
}

// reportUnsaved has etcd count the records as its own, so it commits at its limit or its interval.
func (b *bufferedBackend) reportUnsaved() {
	tx := b.Backend.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	if isClosed := (*private[*bolt.Tx](tx, "tx")).DB() == nil; isClosed {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	pending := private[int](tx, "pending")
	*pending = max(*pending, b.unsaved)
}

// OnPreCommitUnsafe moves the records into the commit.
func (b *bufferedBackend) OnPreCommitUnsafe(tx backend.UnsafeReadWriter) {
	b.mu.Lock()
	from := len(b.recent.values) - b.unsaved
	saved := records{b.recent.revisions[from:], b.recent.values[from:]}
	b.recent, b.unsaved = records{}, 0
	if len(saved.values) >= commitKeys { // in a rush, reads of these should not wait for the commit
		b.recent = records{slices.Clone(saved.revisions), slices.Clone(saved.values)}
	}
	if b.hooks != nil {
		b.hooks.OnPreCommitUnsafe(tx)
	}
	b.mu.Unlock()
	file := pointerTo(tx, "batchTx").Interface().(backend.UnsafeWriter) // past etcd's buffer, which would show them twice
	for i, revision := range saved.revisions {
		file.UnsafeSeqPut(schema.Key, revision, saved.values[i])
	}
}

func (b *bufferedBackend) inMemory() records {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.recent
}

type rangeFunc func(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte)

// rangeOver reads from the file only what is older than these records.
func (r records) rangeOver(file rangeFunc, bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	if bucket.ID() != schema.Key.ID() || len(r.revisions) == 0 {
		return file(bucket, key, end, limit)
	}
	if first := r.revisions[0]; bytes.Compare(key, first) < 0 {
		if bytes.Compare(end, first) <= 0 {
			return file(bucket, key, end, limit)
		}
		keys, values = file(bucket, key, first, limit)
	}
	from, found := slices.BinarySearchFunc(r.revisions, key, bytes.Compare)
	count, _ := slices.BinarySearchFunc(r.revisions[from:], end, bytes.Compare)
	if len(end) == 0 && found {
		count = 1
	}
	if limit > 0 {
		count = min(count, int(limit)-len(keys))
	}
	return append(keys, r.revisions[from:][:count]...), append(values, r.values[from:][:count]...)
}

func (b *bufferedBackend) ReadTx() backend.ReadTx           { return &bufferedRead{database: b} }
func (b *bufferedBackend) ConcurrentReadTx() backend.ReadTx { return b.ReadTx() }

// bufferedRead opens the file only if it must, since that waits for a commit. What it then
// sees may be later than RLock, which is harmless: etcd reads by revision, and begins no compaction during a read.
type bufferedRead struct {
	database *bufferedBackend
	recent   records
	file     backend.ReadTx
}

func (tx *bufferedRead) RLock() { tx.recent = tx.database.inMemory() }

func (tx *bufferedRead) RUnlock() {
	if tx.file != nil {
		tx.file.RUnlock()
		tx.file = nil
	}
}

func (tx *bufferedRead) open() backend.ReadTx {
	if tx.file == nil {
		tx.file = tx.database.Backend.ConcurrentReadTx()
	}
	return tx.file
}

func (tx *bufferedRead) UnsafeRange(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	return tx.recent.rangeOver(tx.rangeFile, bucket, key, end, limit)
}

func (tx *bufferedRead) rangeFile(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	return tx.open().UnsafeRange(bucket, key, end, limit)
}

func (tx *bufferedRead) UnsafeForEach(bucket backend.Bucket, visit func(key, value []byte) error) error {
	tx.RUnlock()
	tx.database.ForceCommit()
	return tx.open().UnsafeForEach(bucket, visit)
}

func (b *bufferedBackend) BatchTx() backend.BatchTx {
	return &bufferedWrite{BatchTx: b.Backend.BatchTx(), database: b}
}

// bufferedWrite takes the file's lock only for compaction, which is all that etcd's key-value store does but add records.
// Without that lock, it must be read through view.
type bufferedWrite struct {
	backend.BatchTx
	database *bufferedBackend
	written  records
	isLocked bool
}

func (tx *bufferedWrite) LockInsideApply() {}

func (tx *bufferedWrite) LockOutsideApply() {
	tx.BatchTx.LockOutsideApply()
	tx.isLocked = true
}

func (tx *bufferedWrite) UnsafePut(bucket backend.Bucket, key, value []byte) {
	if !tx.isLocked {
		tx.BatchTx.LockInsideApply()
		tx.isLocked = true
	}
	tx.BatchTx.UnsafePut(bucket, key, value)
}

func (tx *bufferedWrite) UnsafeSeqPut(_ backend.Bucket, revision, value []byte) {
	tx.written = records{append(tx.written.revisions, revision), append(tx.written.values, value)}
}

func (tx *bufferedWrite) Unlock() {
	if tx.isLocked {
		tx.BatchTx.Unlock()
	} else {
		tx.database.add(tx.written)
	}
}

// view lends a reader to pick records from, and copies only those. It leaves no read open:
// a commit that grows the file waits for those, and a write's end may wait for that commit.
func (tx *bufferedWrite) view(pick func(backend.UnsafeReader) (keys, values [][]byte)) (keys, values [][]byte) {
	if tx.isLocked { // a compaction begins with a commit
		return pick(tx.BatchTx)
	}
	read := tx.database.ReadTx()
	read.RLock()
	defer read.RUnlock()
	keys, values = pick(withWritten{read, tx.written})
	for i := range keys {
		keys[i], values[i] = bytes.Clone(keys[i]), bytes.Clone(values[i])
	}
	return keys, values
}

// withWritten shows a write its own records.
type withWritten struct {
	backend.UnsafeReader
	written records
}

func (r withWritten) UnsafeRange(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	return r.written.rangeOver(r.UnsafeReader.UnsafeRange, bucket, key, end, limit)
}
