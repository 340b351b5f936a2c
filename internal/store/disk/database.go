package disk

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"unicode/utf8"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/brightbay/brightrelay/internal/store/checksum"
	"github.com/brightbay/brightrelay/internal/store/layout"
)

// Database is what recovery needs to know of etcd's bbolt file.
type Database struct {
	Applied uint64 // the index of the last log entry in it
	Members []membership.Member
	Store   Identity
	Bad     badRecordsError
	Garbled [][]byte // the revisions of those of them that etcd cannot read
	Term    uint64   // of the last entry
	Voters  []uint64

	// The rest is only for the check.
	compacted int64
	history   *history
}

// badRecordsError lists the keys of records that do not match their checksums, and of deletions that cannot be true. etcd can
// run on such a file, but a bad key brings back the record before it.
type badRecordsError []string

func (e badRecordsError) Error() string {
	return fmt.Sprintf("%d record(s) are damaged, the first under %.100q", len(e), e[0])
}

// note checks one record. Only our own values have checksums, so the rest goes by form.
func (db *Database) note(bucket, key, value []byte) error {
	switch {
	case bytes.Equal(bucket, schema.Key.Name()):
		return db.checkRevision(key, value)
	case bytes.Equal(bucket, schema.Alarm.Name()), bytes.Equal(bucket, schema.Lease.Name()): // their keys are binary
	case !isText(bucket) || !isText(key):
		return fmt.Errorf("a garbled name, %.32x/%.32x", bucket, key)
	case bytes.Equal(bucket, schema.Meta.Name()) && bytes.Equal(key, schema.MetaConsistentIndexKeyName):
		var err error
		db.Applied, err = unseal(value)
		return err
	case bytes.Equal(bucket, schema.Meta.Name()) && bytes.Equal(key, schema.MetaTermKeyName):
		_, err := binary.Decode(value, binary.BigEndian, &db.Term)
		return err
	case bytes.Equal(bucket, schema.Meta.Name()) && bytes.Equal(key, schema.MetaConfStateName):
		var state struct{ Voters []uint64 }
		err := json.Unmarshal(value, &state)
		db.Voters = state.Voters
		return err
	case bytes.Equal(bucket, schema.Meta.Name()) && (bytes.Equal(key, schema.ScheduledCompactKeyName) || bytes.Equal(key, schema.FinishedCompactKeyName)):
		if !isRevision(value) {
			return fmt.Errorf("%s is garbled", key)
		}
		db.compacted = max(db.compacted, mvcc.BytesToRev(value).Main)
	case bytes.Equal(bucket, schema.Members.Name()):
		db.Members = append(db.Members, membership.Member{})
		return json.Unmarshal(value, &db.Members[len(db.Members)-1])
	}
	return nil
}

// finish checks the parts against each other, once all are noted. A wrong count can hide any record of a small bucket.
func (db *Database) finish() error {
	db.Bad = append(db.Bad, db.history.falseDeletions(db.compacted)...)
	isMissing := func(id uint64) bool {
		return !slices.ContainsFunc(db.Members, func(m membership.Member) bool { return uint64(m.ID) == id })
	}
	switch last := db.history.revision; {
	case last > 0 && db.Applied == 0:
		return errors.New("it has records, and no last entry")
	case db.Applied > 0 && db.Term == 0:
		return errors.New("its last entry has no term")
	case db.compacted > last:
		return fmt.Errorf("it is compacted to revision %d, and ends at %d", db.compacted, last)
	case last > 0 && slices.ContainsFunc(db.Voters, isMissing):
		return errors.New("it lacks a member")
	}
	return nil
}

// keyLike finds the key in a garbled record.
var keyLike = regexp.MustCompile(`brightrelay/[!-~]+`)

// ParseRecord relies on the store's keys being text.
func ParseRecord(revision, record []byte) (*mvccpb.KeyValue, error) {
	if !isRevision(revision) {
		return nil, fmt.Errorf("%.32x is no revision", revision)
	}
	kv := &mvccpb.KeyValue{}
	// A bad tag makes a field unknown, or hides another by repeating it.
	intact := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(record, kv) == nil && proto.Size(kv) == len(record) && isText(kv.Key)
	if number := mvcc.BytesToRev(revision).Main; !mvcc.IsTombstone(revision) {
		intact = intact && kv.ModRevision == number && kv.Version > 0 && kv.Lease == 0
	}
	if !intact {
		return nil, fmt.Errorf("revision %.32x is garbled", revision)
	}
	return kv, nil
}

// IsIntact asks for a matching checksum, or for a record of a kind that has none.
func IsIntact(revision []byte, kv *mvccpb.KeyValue) bool {
	if len(kv.Value) == 0 {
		return mvcc.IsTombstone(revision) || layout.IsMark(string(kv.Key))
	}
	return checksum.Holds(kv.Key, kv.Value)
}

func (db *Database) checkRevision(revision, record []byte) error {
	kv, err := ParseRecord(revision, record)
	if !isRevision(revision) {
		return err
	} else if err != nil {
		db.Garbled = append(db.Garbled, bytes.Clone(revision))
		kv = &mvccpb.KeyValue{Key: keyLike.Find(record)}
	}
	db.history.note(mvcc.BytesToRev(revision).Main, string(kv.Key), mvcc.IsTombstone(revision))
	switch {
	case err != nil, !IsIntact(revision, kv):
		db.Bad = append(db.Bad, string(kv.Key))
	case string(kv.Key) == layout.Label:
		db.Store.Label = ParseLabel(kv.Value)
	case string(kv.Key) == layout.Sweep:
		db.Store.FirstSweep = kv.CreateRevision
	}
	return nil
}

// isRevision asks for two numbers and perhaps a tombstone's mark. etcd panics on anything else.
func isRevision(b []byte) bool {
	const size = 8 + 1 + 8
	return (len(b) == size || mvcc.IsTombstone(b)) && b[8] == '_' && b[0]|b[9] < 0x80
}

func isText(b []byte) bool { return len(b) > 0 && utf8.Valid(b) && bytes.IndexByte(b, 0) < 0 }

// StandIn takes the place of a garbled record. It has the true revision, and fails its checksum.
func StandIn(revision, garbled []byte) []byte {
	number := mvcc.BytesToRev(revision).Main // if that is garbled too, the member crashes, and checks its disk
	record, _ := proto.Marshal(&mvccpb.KeyValue{Key: keyLike.Find(garbled), Value: []byte("damaged"), CreateRevision: number, ModRevision: number, Version: 1})
	return record
}
