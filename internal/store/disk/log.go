package disk

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// AnyIndex has ReadLog begin at the latest snapshot.
const AnyIndex = math.MaxUint64

// Log is a write-ahead log from one of its snapshots onwards.
type Log struct {
	Metadata  *pb.Metadata
	Start     *walpb.Snapshot
	HardState *raftpb.HardState
	Entries   []*raftpb.Entry
}

// ReadLog reads a log, which may be in use, from its last snapshot up to an index.
func ReadLog(dir string, upTo uint64) (*Log, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(dir))
	if err != nil {
		return nil, err
	}
	snapshots = slices.DeleteFunc(snapshots, func(s *walpb.Snapshot) bool { return s.GetIndex() > upTo })
	if len(snapshots) == 0 {
		return nil, wal.ErrSnapshotNotFound
	}
	log := &Log{Metadata: &pb.Metadata{}, Start: snapshots[len(snapshots)-1]}
	reader, err := wal.OpenForRead(zap.NewNop(), datadir.ToWALDir(dir), log.Start)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	var metadata []byte
	if metadata, log.HardState, log.Entries, err = reader.ReadAll(); err != nil {
		return nil, err
	}
	return log, proto.Unmarshal(metadata, log.Metadata)
}

// Write makes the log in a new data directory.
func (l *Log) Write(dir string) error {
	metadata, err := proto.Marshal(l.Metadata)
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
	if l.Start.GetIndex() > 0 { // Create has written the empty snapshot
		err = writer.SaveSnapshot(l.Start)
	}
	return errors.Join(err, writer.Save(l.HardState, l.Entries), writer.Close())
}

// State has what the log alone shows.
func (l *Log) State() State {
	last := Position{l.Start.GetTerm(), l.Start.GetIndex()}
	if n := len(l.Entries); n > 0 {
		last = Position{l.Entries[n-1].GetTerm(), l.Entries[n-1].GetIndex()}
	}
	committed := Position{l.Start.GetTerm(), l.Start.GetIndex()}
	if i := slices.IndexFunc(l.Entries, func(e *raftpb.Entry) bool { return e.GetIndex() == l.HardState.GetCommit() }); i >= 0 {
		committed = Position{l.Entries[i].GetTerm(), l.Entries[i].GetIndex()}
	}
	return State{Last: last, Committed: committed, Term: max(l.HardState.GetTerm(), last.Term)}
}

// Covers checks that replaying the log continues where the database ends.
func (l *Log) Covers(db Database) error {
	if first, last := l.Start.GetIndex(), l.State().Last.Index; db.Applied < first || db.Applied > last {
		return fmt.Errorf("the database is at entry %d, but the log runs from %d to %d", db.Applied, first, last)
	}
	return nil
}

// Members adds those that a new store has in its log, and not yet in its database.
func (l *Log) Members(db Database) []membership.Member {
	members := slices.Clone(db.Members)
	for _, entry := range l.Entries {
		var change raftpb.ConfChange
		var added membership.Member
		if entry.GetType() == raftpb.EntryConfChange && proto.Unmarshal(entry.Data, &change) == nil && json.Unmarshal(change.Context, &added) == nil &&
			entry.GetIndex() > db.Applied && !slices.ContainsFunc(members, func(m membership.Member) bool { return m.ID == added.ID }) {
			members = append(members, added)
		}
	}
	return members
}
