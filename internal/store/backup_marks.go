package store

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
)

// maxBackupMarks are six weeks of hourly backups. An older file is only kept when it need not be.
const maxBackupMarks = 1000

type backupMarks struct {
	Marks []string `json:"marks"`
}

// decodeBackupMarks begins anew if the record is missing or cannot be read.
func (s *Store) decodeBackupMarks(kv *mvccpb.KeyValue) backupMarks {
	return decodeOrZero[backupMarks](kv, s.noteUnreadable)
}

// HasMark reports whether a backup is of an earlier state of this store.
func (s *Store) HasMark(ctx context.Context, mark string) (bool, error) {
	found, _, err := readKeys(ctx, []string{layout.BackupMarks}, s.transact)
	if err != nil {
		return false, err
	}
	return slices.Contains(s.decodeBackupMarks(found[0]).Marks, mark), nil
}

// MarkBackup adds a random mark, and returns the latest ones with that one last. Call it after a backup's revision is fixed.
// A store that later has the mark has all of that backup in its past. Revisions cannot show that, as one that goes back uses them again.
func (s *Store) MarkBackup(ctx context.Context) ([]string, error) {
	var record backupMarks
	_, err := s.swap(ctx, []string{layout.BackupMarks}, func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
		record = s.decodeBackupMarks(current[0])
		record.Marks = append(record.Marks[max(0, len(record.Marks)+1-maxBackupMarks):], rand.Text()[:12])
		value, err := json.Marshal(record)
		return []*pb.RequestOp{putOp(layout.BackupMarks, value)}, err
	})
	if err != nil {
		return nil, err
	}
	return record.Marks, nil
}
