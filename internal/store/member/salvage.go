package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"
)

// Salvage reads from the disk of one stopped member, without a quorum and without
// changing the disk. It counts the whole log as committed: a follower learns only
// afterwards that a write was acknowledged. It names every record that fails its checksum, old ones too.
func Salvage(ctx context.Context, dir string, reads *pb.TxnRequest) (_ *pb.TxnResponse, badKeys []string, _ error) {
	source := currentDir(dir)
	if _, err := os.Stat(source); err != nil {
		return nil, nil, fmt.Errorf("%s holds no store: %w", dir, err)
	}
	switch lock, err := lockDir(dir); {
	case err == nil:
		defer lock.Close()
	case !errors.Is(err, syscall.EROFS): // no member can run on that
		return nil, nil, err
	}
	scratch, err := os.MkdirTemp("", "brightrelay-salvage")
	if err != nil {
		return nil, nil, err
	}
	defer os.RemoveAll(scratch)
	disk, bad, err := readSalvageable(source, scratch)
	if err != nil {
		return nil, nil, err
	}
	if err := copyCommitted(disk, dataDir(scratch)); err != nil {
		return nil, nil, err
	}

	// It has no certificate, so the old members, if any still run, will not listen to it.
	const name = "salvage"
	config, err := etcdConfig(name, map[string]string{name: "127.0.0.1:0"}, scratch, newZap(slog.New(slog.DiscardHandler)))
	if err != nil {
		return nil, nil, err
	}
	config.ForceNewCluster = true
	etcd, err := etcdserver.NewServer(config)
	if err != nil {
		return nil, nil, err
	}
	etcd.Start()
	defer etcd.HardStop()
	select {
	case <-etcd.ReadyNotify():
		response, err := etcd.Txn(ctx, reads)
		return response, bad, err
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
}

// readSalvageable gets what it can from a disk. If the database has to be rebuilt, that is done in scratch.
func readSalvageable(dir, scratch string) (_ stoppedDisk, badKeys []string, _ error) {
	disk, err := readStopped(dir)
	if err == nil || errors.As(err, new(badRecordsError)) {
		return disk, disk.db.Bad, nil
	}
	if err := checkAccess(dir); err != nil {
		return disk, nil, err
	}
	original := datadir.ToBackendFileName(dir)
	disk.path = original
	if disk.db, err = readDatabase(original); errors.Is(err, errNotChecked) {
		return disk, nil, err
	} else if damage := err; err != nil && !errors.As(err, new(badRecordsError)) {
		disk.path = filepath.Join(scratch, "rebuilt")
		if disk.db, err = rebuildDatabase(original, disk.path); err != nil {
			return disk, nil, errors.Join(damage, err)
		}
	}
	if disk.log, err = scavengeLog(dir, disk.db); err != nil {
		return disk, nil, err
	}
	lost := fmt.Sprint("the log after entry ", disk.log.diskState().Last.Index)
	if disk.path != original {
		lost = "a damaged page, which may have held any room's last change or deletion"
	}
	return disk, append(disk.db.Bad, lost), nil
}

func copyCommitted(disk stoppedDisk, to string) error {
	if err := os.MkdirAll(datadir.ToSnapDir(to), 0o700); err != nil {
		return err
	}
	original, err := os.Open(disk.path)
	if err != nil {
		return err
	}
	defer original.Close()
	file, err := os.Create(datadir.ToBackendFileName(to))
	if err != nil {
		return err
	}
	_, err = original.WriteTo(file)
	state := disk.log.diskState()
	disk.log.state.Term, disk.log.state.Commit = &state.Term, &state.Last.Index
	return errors.Join(err, file.Close(), mendCopy(file.Name(), disk.db), disk.log.write(to))
}
