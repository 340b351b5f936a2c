package member

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"
)

// Salvage reads from the disk of one stopped member, without a quorum and without
// changing the disk. It counts the whole log as committed: a follower learns only
// afterwards that a write was acknowledged. It names every record that fails its checksum, old ones too.
func Salvage(ctx context.Context, dir string, request *pb.RangeRequest) (_ *pb.RangeResponse, badKeys []string, _ error) {
	if _, err := os.Stat(dataDir(dir)); err != nil {
		return nil, nil, fmt.Errorf("%s holds no store: %w", dir, err)
	}
	lock, err := lockDir(dir)
	if err != nil {
		return nil, nil, err
	}
	defer lock.Close()
	scratch, err := os.MkdirTemp("", "brightrelay-salvage")
	if err != nil {
		return nil, nil, err
	}
	defer os.RemoveAll(scratch)
	var bad badRecordsError
	log, path, err := readStopped(dataDir(dir))
	if err != nil && !errors.As(err, &bad) {
		return nil, nil, err
	}
	if err := copyCommitted(log, path, dataDir(scratch)); err != nil {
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
		response, err := etcd.Range(ctx, request)
		return response, bad, err
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
}

func copyCommitted(log *raftLog, path, to string) error {
	if err := os.MkdirAll(datadir.ToSnapDir(to), 0o700); err != nil {
		return err
	}
	file, err := copyFile(path, datadir.ToBackendFileName(to))
	if err != nil {
		return err
	}
	disk := log.diskState()
	log.state.Term, log.state.Commit = &disk.Term, &disk.Last.Index
	return errors.Join(file.Close(), log.write(to))
}

// copyFile returns the copy, open at its start.
func copyFile(from, to string) (*os.File, error) {
	original, err := os.Open(from)
	if err != nil {
		return nil, err
	}
	defer original.Close()
	file, err := os.OpenFile(to, os.O_CREATE|os.O_EXCL|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if _, err = io.Copy(file, original); err == nil {
		_, err = file.Seek(0, io.SeekStart)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
