package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/datadir"
)

// Salvage copies all that can be read of a stopped member's directory, with its whole log as committed.
// It names every record that fails its checksum.
func Salvage(to, from, scratch string) (badKeys []string, _ error) {
	disk, bad, err := readSalvageable(from, scratch)
	if err != nil {
		return nil, err
	}
	return bad, copyCommitted(disk, to)
}

// readSalvageable gets what it can from a disk. If the database has to be rebuilt, that is done in scratch.
func readSalvageable(dir, scratch string) (_ Stopped, badKeys []string, _ error) {
	disk, err := ReadStopped(dir)
	if err == nil || errors.As(err, new(badRecordsError)) {
		return disk, disk.DB.Bad, nil
	}
	if err := CheckAccess(dir); err != nil {
		return disk, nil, err
	}
	original := datadir.ToBackendFileName(dir)
	disk.Path = original
	if disk.DB, err = ReadDatabase(original); errors.Is(err, ErrNotChecked) {
		return disk, nil, err
	} else if damage := err; err != nil && !errors.As(err, new(badRecordsError)) {
		disk.Path = filepath.Join(scratch, "rebuilt")
		if disk.DB, err = rebuildDatabase(original, disk.Path); err != nil {
			return disk, nil, errors.Join(damage, err)
		}
	}
	if disk.Log, err = scavengeLog(dir, disk.DB); err != nil {
		return disk, nil, err
	}
	lost := fmt.Sprint("the log after entry ", disk.Log.State().Last.Index)
	if disk.Path != original {
		lost = "a damaged page, which may have held any room's last change or deletion"
	}
	return disk, append(disk.DB.Bad, lost), nil
}

func copyCommitted(disk Stopped, to string) error {
	if err := os.MkdirAll(datadir.ToSnapDir(to), 0o700); err != nil {
		return err
	}
	original, err := os.Open(disk.Path)
	if err != nil {
		return err
	}
	defer original.Close()
	file, err := os.Create(datadir.ToBackendFileName(to))
	if err != nil {
		return err
	}
	_, err = original.WriteTo(file)
	state := disk.Log.State()
	disk.Log.HardState.Term, disk.Log.HardState.Commit = &state.Term, &state.Last.Index
	return errors.Join(err, file.Close(), mendCopy(file.Name(), disk.DB), disk.Log.Write(to))
}
