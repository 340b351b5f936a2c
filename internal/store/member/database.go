package member

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"unicode/utf8"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/brightbay/brightrelay/internal/store/checksum"
)

// database is what recovery needs to know of etcd's bbolt file.
type database struct {
	Applied uint64 // the index of the last log entry in it
	Members []membership.Member
	Store   identity
	Bad     badRecordsError
	hasTerm bool // which etcd writes with Applied
}

// badRecordsError lists the keys of records that do not match their checksums. etcd can
// run on such a file, but a bad key brings back the record before it.
type badRecordsError []string

func (e badRecordsError) Error() string {
	return fmt.Sprintf("%d record(s) do not match their checksums, the first under %.100q", len(e), e[0])
}

// note checks one record. Only our own values have checksums, so the rest goes by form.
func (db *database) note(bucket, key, value []byte) error {
	switch {
	case bytes.Equal(bucket, schema.Key.Name()):
		return db.checkRevision(key, value)
	case bytes.Equal(bucket, schema.Alarm.Name()), bytes.Equal(bucket, schema.Lease.Name()): // their keys are binary
	case !isText(bucket) || !isText(key):
		return fmt.Errorf("a garbled name, %.32x/%.32x", bucket, key)
	case bytes.Equal(bucket, schema.Meta.Name()) && bytes.Equal(key, schema.MetaConsistentIndexKeyName):
		_, err := binary.Decode(value, binary.BigEndian, &db.Applied)
		return err
	case bytes.Equal(bucket, schema.Meta.Name()) && bytes.Equal(key, schema.MetaTermKeyName):
		db.hasTerm = true
	case bytes.Equal(bucket, schema.Members.Name()):
		db.Members = append(db.Members, membership.Member{})
		return json.Unmarshal(value, &db.Members[len(db.Members)-1])
	}
	return nil
}

// checkRevision relies on the store's keys being text.
func (db *database) checkRevision(revision, record []byte) error {
	if !isRevision(revision) {
		return fmt.Errorf("%.32x is no revision", revision)
	}
	var kv mvccpb.KeyValue
	// A bad tag makes a field unknown, or hides another by repeating it.
	sound := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(record, &kv) == nil && proto.Size(&kv) == len(record) && isText(kv.Key)
	if number := mvcc.BytesToRev(revision).Main; !mvcc.IsTombstone(revision) {
		sound = sound && kv.ModRevision == number && kv.Version > 0
	}
	if !sound {
		return fmt.Errorf("revision %.32x is garbled", revision)
	}
	switch {
	case !checksum.Holds(kv.Key, kv.Value):
		db.Bad = append(db.Bad, string(kv.Key))
	case string(kv.Key) == LabelKey:
		db.Store.Label = ParseLabel(kv.Value)
	case string(kv.Key) == SweepKey:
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
