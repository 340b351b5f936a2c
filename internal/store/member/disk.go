package member

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

const anyIndex = math.MaxUint64

// raftLog is a write-ahead log from one of its snapshots onwards.
type raftLog struct {
	identity *pb.Metadata
	start    *walpb.Snapshot
	state    *raftpb.HardState
	entries  []*raftpb.Entry
}

// readLog reads a log, which may be in use, from its last snapshot up to an index.
func readLog(dir string, upTo uint64) (*raftLog, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(dir))
	if err != nil {
		return nil, err
	}
	snapshots = slices.DeleteFunc(snapshots, func(s *walpb.Snapshot) bool { return s.GetIndex() > upTo })
	if len(snapshots) == 0 {
		return nil, wal.ErrSnapshotNotFound
	}
	log := &raftLog{identity: &pb.Metadata{}, start: snapshots[len(snapshots)-1]}
	reader, err := wal.OpenForRead(zap.NewNop(), datadir.ToWALDir(dir), log.start)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	var identity []byte
	if identity, log.state, log.entries, err = reader.ReadAll(); err != nil {
		return nil, err
	}
	return log, proto.Unmarshal(identity, log.identity)
}

func (l *raftLog) write(dir string) error {
	identity, err := proto.Marshal(l.identity)
	if err != nil {
		return err
	}
	writer, err := wal.Create(zap.NewNop(), datadir.ToWALDir(dir), identity)
	if err != nil {
		return err
	}
	if l.start.GetIndex() > 0 { // Create has written the empty snapshot
		err = writer.SaveSnapshot(l.start)
	}
	return errors.Join(err, writer.Save(l.state, l.entries), writer.Close())
}

func (l *raftLog) diskState() diskState {
	last := position{l.start.GetTerm(), l.start.GetIndex()}
	if n := len(l.entries); n > 0 {
		last = position{l.entries[n-1].GetTerm(), l.entries[n-1].GetIndex()}
	}
	return diskState{Last: last, Term: max(l.state.GetTerm(), last.Term)}
}

// readStopped returns the log of a member that is not running, and the path of
// the database that goes with it. With a badRecordsError, it returns them too.
func readStopped(dir string) (*raftLog, string, error) {
	log, err := readLog(dir, anyIndex)
	if err != nil {
		return nil, "", err
	}
	// A member that stopped while installing its leader's snapshot has it under this name.
	path := filepath.Join(datadir.ToSnapDir(dir), fmt.Sprintf("%016x.snap.db", log.start.GetIndex()))
	if _, err := os.Stat(path); err != nil {
		path = datadir.ToBackendFileName(dir)
	}
	db, err := readDatabase(path)
	if err != nil && !errors.As(err, new(badRecordsError)) {
		return nil, "", err
	}
	return log, path, cmp.Or(log.covers(db), err)
}

// covers checks that replaying the log continues where the database ends.
func (l *raftLog) covers(db database) error {
	if first, last := l.start.GetIndex(), l.diskState().Last.Index; db.applied < first || db.applied > last {
		return fmt.Errorf("the database is at entry %d, but the log runs from %d to %d", db.applied, first, last)
	}
	return nil
}

// inspectDisk counts a disk that cannot be read as one with nothing on it.
func (m *Member) inspectDisk() diskState {
	dir := dataDir(m.config.Dir)
	if _, err := os.Stat(datadir.ToWALDir(dir)); errors.Is(err, fs.ErrNotExist) {
		return diskState{}
	}
	log, _, err := readStopped(dir)
	if err != nil {
		m.config.Log.Error("the store's disk is damaged", "dir", dir, "error", err)
		return diskState{Damaged: true}
	}
	return log.diskState()
}
