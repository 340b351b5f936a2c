package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"

	"github.com/brightbay/brightrelay/internal/store/disk"

	"go.etcd.io/etcd/server/v3/etcdserver"
)

// Salvage reads from the disk of one stopped member, without a quorum and without
// changing the disk. It counts the whole log as committed: a follower learns only
// afterwards that a write was acknowledged. It names every record that fails its checksum, old ones too.
func Salvage(ctx context.Context, dir string, read func(etcdserver.RaftKV) error) (badKeys []string, _ error) {
	source := currentDir(dir)
	if _, err := os.Stat(source); err != nil {
		return nil, fmt.Errorf("%s holds no store: %w", dir, err)
	}
	switch lock, err := lockDir(dir); {
	case err == nil:
		defer lock.Close()
	case !errors.Is(err, syscall.EROFS): // no member can run on that
		return nil, err
	}
	scratch, err := os.MkdirTemp("", "brightrelay-salvage")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	bad, err := disk.Salvage(dataDir(scratch), source, scratch)
	if err != nil {
		return nil, err
	}

	// It has no certificate, so the old members, if any still run, will not listen to it.
	const name = "salvage"
	config, err := etcdConfig(name, map[string]string{name: "127.0.0.1:0"}, scratch, newZap(slog.New(slog.DiscardHandler)))
	if err != nil {
		return nil, err
	}
	config.ForceNewCluster = true
	etcd, err := etcdserver.NewServer(config)
	if err != nil {
		return nil, err
	}
	etcd.Start()
	defer etcd.HardStop()
	select {
	case <-etcd.ReadyNotify():
		return bad, read(etcd)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
