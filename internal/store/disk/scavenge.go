package disk

import (
	"bytes"
	"cmp"
	"errors"
	"hash/crc32"
	"math"
	"path/filepath"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// scavengeLog makes a log for a database from what is whole in a damaged one. It ends before the first entry that is missing.
func scavengeLog(dir string, db Database) (*Log, error) {
	log := &Log{Metadata: &pb.Metadata{}, Start: &walpb.Snapshot{}, HardState: &raftpb.HardState{}}
	if db.Applied > 0 && len(db.Voters) > 0 {
		log.Metadata = &pb.Metadata{NodeID: &db.Voters[0], ClusterID: new(uint64(1))} // any member of any cluster will do for reading
		log.Start = &walpb.Snapshot{Index: &db.Applied, Term: &db.Term, ConfState: &raftpb.ConfState{Voters: db.Voters}}
	}
	paths, err := filepath.Glob(filepath.Join(datadir.ToWALDir(dir), "*.wal"))
	for _, path := range paths {
		data, readErr := readWritten(path)
		var stated, computed uint32 // the sum so far; they differ after a bad record
		for record := range recordsIn(data) {
			next := crc32.Update(stated, castagnoli, record.Data)
			if follows(record, stated) || follows(record, computed) {
				log.add(record)
			}
			stated, computed = record.GetCrc(), next
		}
		err = cmp.Or(err, readErr)
	}
	if log.Metadata.NodeID == nil {
		return nil, errors.Join(errors.New("the database is empty, and the log's first record is damaged"), err)
	}
	return log, nil
}

// add takes an entry only if it continues the log, or replaces its end.
func (l *Log) add(record *walpb.Record) {
	entry := &raftpb.Entry{}
	switch {
	case record.GetType() == wal.MetadataType && l.Metadata.NodeID == nil:
		_ = proto.Unmarshal(record.Data, l.Metadata) // it has passed its checksum
	case record.GetType() == wal.EntryType && proto.Unmarshal(record.Data, entry) == nil && entry.GetIndex() > l.Start.GetIndex():
		if at := entry.GetIndex() - l.Start.GetIndex() - 1; at <= uint64(len(l.Entries)) {
			l.Entries = append(l.Entries[:at], entry)
		}
	}
}

// mendCopy lets etcd start on a copy of a database. It puts stand-ins for garbled
// records, and replaces etcd's own, which have no checksums and can make it panic.
func mendCopy(path string, checked Database) error {
	db, err := bolt.Open(path, 0o600, &bolt.Options{NoFreelistSync: true})
	if err != nil {
		return err
	}
	var own []entry
	err = db.Update(func(tx *bolt.Tx) (err error) {
		records := tx.Bucket(schema.Key.Name())
		for _, revision := range checked.Garbled {
			err = errors.Join(err, records.Put(revision, StandIn(revision, records.Get(revision))))
		}
		if err != nil || len(checked.Voters) == 0 { // then the log has the members
			return err
		}
		meta := tx.Bucket(schema.Meta.Name())
		own, err = ownRecords(func(key []byte) []byte { return bytes.Clone(meta.Get(key)) }, math.MaxInt64)
		for _, bucket := range schema.AllBuckets {
			if bucket.ID() != schema.Key.ID() && tx.Bucket(bucket.Name()) != nil {
				err = errors.Join(err, tx.DeleteBucket(bucket.Name()))
			}
		}
		return err
	})
	return errors.Join(err, putAll(db, own), db.Close())
}
