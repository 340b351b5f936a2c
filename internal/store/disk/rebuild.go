package disk

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"os"
	"slices"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// rebuildDatabase writes a file that etcd can run on, with what can be read in a damaged one. A record that
// is lost brings back the one before it, so any room in the result may be out of date.
func rebuildDatabase(from, to string) (db Database, _ error) {
	file, err := os.Open(from)
	if err != nil {
		return db, err
	}
	defer file.Close()
	// The earlier commit has its own copy of each page that the later one changed, and the log makes up the difference.
	commits := commitsIn(file)
	if len(commits) == 2 && tally(file, commits[1]).beats(tally(file, commits[0])) {
		slices.Reverse(commits)
	}
	err = errors.New("its first two pages are damaged")
	for _, c := range commits {
		if err = copyTree(newTree(file, c), to); err != nil {
			continue
		}
		if db, err = ReadDatabase(to); err == nil || errors.As(err, new(badRecordsError)) {
			return db, nil
		}
	}
	return db, err
}

type harvest struct{ records, flaws int }

// beats counts records too, since one wrong link can hide nearly all of them, and may show no flaw.
func (h harvest) beats(other harvest) bool {
	return h.records > other.records || h.flaws < other.flaws && h.records > other.records/2
}

func tally(file io.ReaderAt, c commit) (h harvest) {
	t := newTree(file, c)
	buckets := t.buckets()
	t.walk(buckets[schema.Meta.String()], func(_, _ []byte) {})
	t.walk(buckets[schema.Key.String()], func(revision, _ []byte) {
		if isRevision(revision) {
			h.records++
		}
	})
	h.flaws = t.flaws
	return h
}

func copyTree(t *tree, path string) error {
	if err := os.RemoveAll(path); err != nil {
		return err
	}
	db, err := bolt.Open(path, 0o600, &bolt.Options{NoFreelistSync: true, NoSync: true})
	if err != nil {
		return err
	}
	const batchSize = 10_000
	var batch []entry
	var last int64
	var place uint64
	buckets, meta := t.buckets(), map[string][]byte{}
	t.walk(buckets[schema.Key.String()], func(revision, record []byte) {
		if !isRevision(revision) {
			return
		}
		place++ // a new place in its transaction, since a damaged one may be another record's
		binary.BigEndian.PutUint64(revision[8+1:], place)
		last = max(last, mvcc.BytesToRev(revision).Main)
		if batch = append(batch, entry{schema.Key.Name(), revision, record}); len(batch) == batchSize {
			err, batch = cmp.Or(err, putAll(db, batch)), nil
		}
	})
	t.walk(buckets[schema.Meta.String()], func(key, value []byte) { meta[string(key)] = value })
	own, ownErr := ownRecords(func(key []byte) []byte { return meta[string(key)] }, last)
	return errors.Join(err, ownErr, putAll(db, append(batch, own...)), db.Close())
}

type entry struct{ bucket, key, value []byte }

// ownRecords returns the few of etcd's own that it needs for going on with the log. Members are made up from their IDs.
func ownRecords(meta func(key []byte) []byte, lastRevision int64) (entries []entry, _ error) {
	for _, key := range [][]byte{schema.MetaConsistentIndexKeyName, schema.MetaTermKeyName, schema.MetaConfStateName} {
		entries = append(entries, entry{schema.Meta.Name(), key, meta(key)})
	}
	for _, key := range [][]byte{schema.ScheduledCompactKeyName, schema.FinishedCompactKeyName} {
		if mark := meta(key); isRevision(mark) && mvcc.BytesToRev(mark).Main <= lastRevision {
			entries = append(entries, entry{schema.Meta.Name(), key, mark})
		}
	}
	var state struct{ Voters []types.ID }
	if json.Unmarshal(meta(schema.MetaConfStateName), &state) != nil || len(state.Voters) == 0 {
		return nil, errors.New("its list of members is lost")
	}
	for _, id := range state.Voters {
		member, err := json.Marshal(membership.Member{ID: id, RaftAttributes: membership.RaftAttributes{PeerURLs: []string{"https://127.0.0.1:0"}}})
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry{schema.Members.Name(), []byte(id.String()), member})
	}
	return entries, nil
}

func putAll(db *bolt.DB, entries []entry) error {
	return db.Update(func(tx *bolt.Tx) error {
		for _, e := range entries {
			bucket, err := tx.CreateBucketIfNotExists(e.bucket)
			if err != nil {
				return err
			}
			if err := bucket.Put(e.key, e.value); err != nil {
				return err
			}
		}
		return nil
	})
}
