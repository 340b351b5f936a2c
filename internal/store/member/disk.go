package member

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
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
	metadata *pb.Metadata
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
	log := &raftLog{metadata: &pb.Metadata{}, start: snapshots[len(snapshots)-1]}
	reader, err := wal.OpenForRead(zap.NewNop(), datadir.ToWALDir(dir), log.start)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	var metadata []byte
	if metadata, log.state, log.entries, err = reader.ReadAll(); err != nil {
		return nil, err
	}
	return log, proto.Unmarshal(metadata, log.metadata)
}

func (l *raftLog) write(dir string) error {
	metadata, err := proto.Marshal(l.metadata)
	if err != nil {
		return err
	}
	// A checker that was forked meanwhile would hold the files' locks for a moment, and etcd exits if it finds them taken.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	writer, err := wal.Create(zap.NewNop(), datadir.ToWALDir(dir), metadata)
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
	committed := position{l.start.GetTerm(), l.start.GetIndex()}
	if i := slices.IndexFunc(l.entries, func(e *raftpb.Entry) bool { return e.GetIndex() == l.state.GetCommit() }); i >= 0 {
		committed = position{l.entries[i].GetTerm(), l.entries[i].GetIndex()}
	}
	return diskState{Last: last, Committed: committed, Term: max(l.state.GetTerm(), last.Term)}
}

// stoppedDisk is the state of a member that is not running.
type stoppedDisk struct {
	log  *raftLog
	path string // of the database that goes with the log
	db   database
}

// readStopped returns the disk with a badRecordsError too.
func readStopped(dir string) (d stoppedDisk, err error) {
	if d.log, err = readLog(dir, anyIndex); err != nil {
		return d, err
	}
	// A member that stopped while installing its leader's snapshot has it under this name.
	d.path = snapshotFile(dir, d.log.start.GetIndex())
	if _, err := os.Stat(d.path); err != nil {
		d.path = datadir.ToBackendFileName(dir)
	}
	if d.db, err = readDatabase(d.path); err != nil && !errors.As(err, new(badRecordsError)) {
		return d, err
	}
	return d, cmp.Or(d.log.covers(d.db), checkLogEnd(dir), err)
}

// covers checks that replaying the log continues where the database ends.
func (l *raftLog) covers(db database) error {
	if first, last := l.start.GetIndex(), l.diskState().Last.Index; db.Applied < first || db.Applied > last {
		return fmt.Errorf("the database is at entry %d, but the log runs from %d to %d", db.Applied, first, last)
	}
	return nil
}

// members adds those that a new store has in its log, and not yet in its database.
func (l *raftLog) members(db database) []membership.Member {
	members := slices.Clone(db.Members)
	for _, entry := range l.entries {
		var change raftpb.ConfChange
		var added membership.Member
		if entry.GetType() == raftpb.EntryConfChange && proto.Unmarshal(entry.Data, &change) == nil && json.Unmarshal(change.Context, &added) == nil &&
			entry.GetIndex() > db.Applied && !slices.ContainsFunc(members, func(m membership.Member) bool { return m.ID == added.ID }) {
			members = append(members, added)
		}
	}
	return members
}

// checkSpace keeps a member off a full disk. Its log is allocated ahead, so etcd
// would take part in the quorum for a moment after each start, and then fail again.
func checkSpace(dir string) error {
	const growthStep = 16 << 20 // of the database
	file, err := os.Create(filepath.Join(dir, "probe"))
	if err != nil {
		return err
	}
	return errors.Join(os.Remove(file.Name()), fileutil.Preallocate(file, growthStep, true), file.Close())
}

// inspectDisk counts a disk that cannot be read as one with nothing on it.
func (m *server) inspectDisk() (diskState, error) {
	dir := currentDir(m.config.Dir)
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return diskState{}, nil
	}
	denied := checkAccess(dir) != nil // first, since a chown may be under way
	if _, err := os.Stat(datadir.ToWALDir(dir)); errors.Is(err, fs.ErrNotExist) {
		db, err := readDatabase(datadir.ToBackendFileName(dir)) // a first start makes that before the log, and may be cut short
		if errors.Is(err, errNotChecked) {
			return diskState{}, err
		}
		return diskState{Damaged: db.Applied > 0 || denied, NoAccess: denied}, nil
	}
	disk, err := readStopped(dir)
	switch {
	case errors.Is(err, errNotChecked):
		return diskState{}, err
	case err != nil && denied:
		return diskState{Damaged: true, NoAccess: true}, nil
	case err != nil:
		m.log.Error("the store's disk is damaged", "dir", dir, "error", err)
		return diskState{Damaged: true}, nil
	}
	state := disk.log.diskState()
	members := disk.log.members(disk.db)
	state.Store, state.members, state.Misfit = disk.log.storeOf(disk.db.Store), len(members), !m.areConfigured(members)
	state.Unused = disk.log.start.GetIndex() == 0 && state.Store.FirstCall == 0 && state.Store.Label.ID == ""
	return state, nil
}
