package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/egress/recording"
	"github.com/brightbay/brightrelay/internal/platform/durable"
)

// lessonsPerCore is half of what a core records of pairs, which leaves room for classes.
const lessonsPerCore = 50

type recordCommand struct {
	Admin admin `embed:""`

	Archive    string `env:"BRIGHTRELAY_ARCHIVE" placeholder:"PLACE" help:"A directory, or s3://BUCKET/PREFIX. Default: the cluster's setting of this name."`
	Spool      string `env:"BRIGHTRELAY_SPOOL" type:"path" placeholder:"DIR" help:"Where files wait while the archive is down. Default: in the user's cache directory."`
	SpoolMB    uint32 `name:"spool-mb" env:"BRIGHTRELAY_SPOOL_MB" default:"20000" help:"The most that may wait there."`
	MaxLessons uint16 `env:"BRIGHTRELAY_MAX_LESSONS" help:"The most to record at once. Default: 50 for each core."`
	// KeepDays limits how long children's recordings exist. It is off because it deletes them for good. Set it to your retention period: journal/recording.md.
	KeepDays uint16 `env:"BRIGHTRELAY_KEEP_DAYS" help:"Remove recordings that began over this many days ago. Default: keep them."`
}

func (c *recordCommand) Run() error {
	// This also reports a wrong URL or key at once.
	cluster, err := ask(&c.Admin, func(ctx context.Context, api *apiclient.Client) (apiclient.Claims, error) {
		return api.ClaimLessons(ctx, 0)
	})
	if err != nil {
		return err
	}
	s := &recording.Service{
		API: c.Admin.client, TLS: c.Admin.tls, Location: cmp.Or(c.Archive, cluster.Archive), Keep: time.Duration(c.KeepDays) * 24 * time.Hour,
		MaxLessons: cmp.Or(int(c.MaxLessons), lessonsPerCore*runtime.GOMAXPROCS(0)), Log: slog.New(slog.NewJSONHandler(os.Stderr, nil)),
	}
	if s.Location == "" {
		return errors.New("give --archive here, or to the nodes")
	}
	if absolute, err := filepath.Abs(s.Location); err == nil && !strings.Contains(s.Location, "://") {
		s.Location = absolute
	}
	if s.Archive, err = archive.Open(s.Location); err != nil {
		return fmt.Errorf("--archive: %w", err)
	}
	lock, err := c.lockSpool(s.Location)
	if err == nil {
		defer lock.Close()
		s.Spool, err = archive.NewSpool(s.Archive, filepath.Dir(lock.Name()), int64(c.SpoolMB)*1e6, s.Log)
	}
	if err != nil {
		return fmt.Errorf("--spool: %w", err)
	}
	s.Log.Info("started", "archive", s.Location, "spool", filepath.Dir(lock.Name()), "max_lessons", s.MaxLessons)
	s.Run(untilSignal())
	if left := s.Spool.Bytes(); left > 0 {
		s.Log.Warn("the spool is not empty: the next recorder on this machine uploads it", "bytes", left)
	}
	return nil
}

// lockSpool takes the first folder that no recorder is using. So several can share a machine, and a restart finds what the last one left.
func (c *recordCommand) lockSpool(location string) (*fileutil.LockedFile, error) {
	if c.Spool == "" {
		cache, err := os.UserCacheDir()
		if err != nil {
			return nil, err
		}
		// One archive's leftovers must not be uploaded to another.
		c.Spool = filepath.Join(cache, "brightrelay", fmt.Sprintf("spool-%.8x", sha256.Sum256([]byte(location))))
	}
	for i := 0; ; i++ {
		dir := filepath.Join(c.Spool, strconv.Itoa(i))
		if err := durable.MkdirPrivate(dir); err != nil {
			return nil, err
		}
		if lock, err := fileutil.TryLockFile(filepath.Join(dir, "lock"), os.O_CREATE|os.O_WRONLY, fileutil.PrivateFileMode); !errors.Is(err, fileutil.ErrLocked) {
			return lock, err
		}
	}
}
