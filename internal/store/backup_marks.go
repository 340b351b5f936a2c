package store

import (
	"context"
	"crypto/rand"
	"encoding/json"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
)

// maxBackupMarks are six weeks of hourly backups. An older file is only kept when it need not be.
const maxBackupMarks = 1000

// MarkBackup adds a random mark, and returns the latest ones with that one last. Call it after a backup's revision is fixed.
// A store that later has the mark has all of that backup in its past. Revisions cannot show that, as one that goes back uses them again.
func (s *Store) MarkBackup(ctx context.Context) ([]string, error) {
	var record struct {
		Marks []string `json:"marks"`
	}
	_, err := s.swap(ctx, []string{layout.BackupMarks}, func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
		if record.Marks = nil; current[0] != nil {
			if err := unmarshal(current[0], func(data []byte) error { return json.Unmarshal(data, &record) }); err != nil {
				s.noteUnreadable(err) // and begin anew
			}
		}
		record.Marks = append(record.Marks[max(0, len(record.Marks)+1-maxBackupMarks):], rand.Text()[:12])
		value, err := json.Marshal(record)
		return []*pb.RequestOp{putOp(layout.BackupMarks, value)}, err
	})
	if err != nil {
		return nil, err
	}
	return record.Marks, nil
}
