package disk

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/datadir"
)

// Stopped is the state of a member that is not running.
type Stopped struct {
	Log  *Log
	Path string // of the database that goes with the log
	DB   Database
}

// ReadStopped returns the disk with a badRecordsError too.
func ReadStopped(dir string) (d Stopped, err error) {
	if d.Log, err = ReadLog(dir, AnyIndex); err != nil {
		return d, err
	}
	// A member that stopped while installing its leader's snapshot has it under this name.
	d.Path = SnapshotFile(dir, d.Log.Start.GetIndex())
	if _, err := os.Stat(d.Path); err != nil {
		d.Path = datadir.ToBackendFileName(dir)
	}
	if d.DB, err = ReadDatabase(d.Path); err != nil && !errors.As(err, new(badRecordsError)) {
		return d, err
	}
	return d, cmp.Or(d.Log.Covers(d.DB), checkLogEnd(dir), err)
}

// SnapshotFile is where etcd looks for the database that goes with one of raft's snapshots.
func SnapshotFile(dir string, index uint64) string {
	return filepath.Join(datadir.ToSnapDir(dir), fmt.Sprintf("%016x.snap.db", index))
}
