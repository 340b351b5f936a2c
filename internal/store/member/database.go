package member

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"runtime/debug"
	"unicode/utf8"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// database is what recovery needs to know of etcd's bbolt file.
type database struct {
	applied uint64 // the index of the last log entry in it
	members []membership.Member
}

// readDatabase checks the whole of a file that is not in use, to find damage now and
// not after other members have copied it. bbolt has no checksums, so it goes by form.
func readDatabase(path string) (db database, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { // bbolt panics on a bad page, and faults past the end of a short file
		if damage := recover(); damage != nil {
			err = fmt.Errorf("%s is damaged: %v", path, damage)
		}
	}()
	file, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true, Timeout: statusTimeout})
	if err != nil {
		return db, err
	}
	defer file.Close()
	if err = file.View(db.read); err != nil {
		err = fmt.Errorf("%s is damaged: %w", path, err)
	}
	return db, err
}

// read does without bbolt's own Check, whose goroutines crash the process on a bad page.
func (db *database) read(tx *bolt.Tx) error {
	return tx.ForEach(func(bucket []byte, b *bolt.Bucket) error {
		// A small bucket lies inside its parent's page. If it is no leaf, a walk can loop until memory runs out.
		if b.Root() == 0 && b.Stats().InlineBucketInuse == 0 {
			return fmt.Errorf("bucket %x is garbled", bucket)
		}
		var last []byte
		search := b.Cursor()
		return b.ForEach(func(key, value []byte) error {
			// A search goes by the keys in branch pages, which a walk never reads.
			if found, _ := search.Seek(key); !bytes.Equal(found, key) || bytes.Compare(last, key) >= 0 {
				return fmt.Errorf("key %x is out of order", key)
			}
			last = key
			return db.note(bucket, key, value)
		})
	})
}

func (db *database) note(bucket, key, value []byte) error {
	switch {
	case bytes.Equal(bucket, schema.Key.Name()):
		return checkRevision(key, value)
	case bytes.Equal(bucket, schema.Alarm.Name()), bytes.Equal(bucket, schema.Lease.Name()): // their keys are binary
	case !isText(bucket) || !isText(key):
		return fmt.Errorf("a garbled name, %x/%x", bucket, key)
	case bytes.Equal(bucket, schema.Meta.Name()) && bytes.Equal(key, schema.MetaConsistentIndexKeyName):
		db.applied = binary.BigEndian.Uint64(value)
	case bytes.Equal(bucket, schema.Members.Name()):
		db.members = append(db.members, membership.Member{})
		return json.Unmarshal(value, &db.members[len(db.members)-1])
	}
	return nil
}

// checkRevision relies on the store's keys being text, and its values JSON or empty.
func checkRevision(revision, record []byte) error {
	var kv mvccpb.KeyValue
	sound := proto.Unmarshal(record, &kv) == nil && len(kv.ProtoReflect().GetUnknown()) == 0 && isText(kv.Key)
	if number := mvcc.BytesToRev(revision).Main; !mvcc.IsTombstone(revision) {
		sound = sound && kv.ModRevision == number && kv.Version > 0 && (kv.Value == nil || isText(kv.Value) && json.Valid(kv.Value))
	}
	if !sound {
		return fmt.Errorf("revision %x is garbled", revision)
	}
	return nil
}

func isText(b []byte) bool { return len(b) > 0 && utf8.Valid(b) && bytes.IndexByte(b, 0) < 0 }
