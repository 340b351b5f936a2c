package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/net/netutil"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/egress/recording"
	"github.com/brightbay/brightrelay/internal/platform/logqueue"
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

	// LinkListen lets parents watch recordings. It is off since it needs ffmpeg, and the nodes' link-url: journal/links.md.
	LinkListen string `env:"BRIGHTRELAY_LINK_LISTEN" placeholder:"HOST:PORT" help:"Make and serve the videos of links here."`
	LinkCert   string `env:"BRIGHTRELAY_LINK_CERT" and:"tls" type:"path" placeholder:"FILE" help:"Serve them by HTTPS with this certificate. Leave it out behind a proxy that does."`
	LinkKey    string `env:"BRIGHTRELAY_LINK_KEY" and:"tls" type:"path" placeholder:"FILE" help:"Its key."`
	FFmpeg     string `name:"ffmpeg" default:"ffmpeg" placeholder:"PATH" help:"The ffmpeg that makes them."`
}

// recordingSetup reads the cluster's archives and its time, by claiming no lesson.
func recordingSetup(ctx context.Context, api *apiclient.Client) (apiclient.Claims, error) {
	return api.ClaimLessons(ctx, "", 0)
}

func (c *recordCommand) Run() error {
	// This also reports a wrong URL or key at once.
	cluster, err := ask(&c.Admin, recordingSetup)
	if err != nil {
		return err
	}
	location := cmp.Or(c.Archive, cluster.Archive)
	if location == "" {
		return errors.New("give --archive here, or to the nodes")
	}
	defer logqueue.Stderr().Flush()
	s := &recording.Service{
		Reread: c.reread, Location: archive.FullLocation(location), Keep: time.Duration(c.KeepDays) * 24 * time.Hour,
		MaxLessons: cmp.Or(int(c.MaxLessons), lessonsPerCore*runtime.GOMAXPROCS(0)), Log: slog.New(slog.NewJSONHandler(logqueue.Stderr(), nil)),
	}
	s.Follows, s.FFmpeg = c.Archive == "", c.FFmpeg
	if c.Spool == "" {
		s.OtherSpools = defaultSpools
	}
	if s.Credentials, err = c.reread(); err != nil {
		return err
	}
	if s.Archive, err = archive.Open(s.Location); err != nil {
		return fmt.Errorf("--archive: %w", err)
	}
	spool, err := c.spools(s.Location)
	if err == nil {
		spool, err = s.Open(spool, int64(c.SpoolMB)*1e6)
	}
	if err != nil {
		return fmt.Errorf("--spool: %w", err)
	}
	ctx := untilSignal()
	if c.LinkListen != "" {
		if err := c.serveLinks(ctx, s); err != nil {
			return fmt.Errorf("--link-listen: %w", err)
		}
	}
	s.Log.Info("started", "archive", s.Location, "spool", spool, "max_lessons", s.MaxLessons)
	return s.Run(ctx)
}

func (c *recordCommand) serveLinks(ctx context.Context, s *recording.Service) error {
	if _, err := exec.LookPath(c.FFmpeg); err != nil {
		return fmt.Errorf("it needs ffmpeg: %w", err)
	}
	listener, err := net.Listen("tcp", c.LinkListen)
	if err != nil {
		return err
	}
	const mostConnections = 1024 // so that they leave descriptors for the lessons
	if listener, err = withTLS(ctx, netutil.LimitListener(listener, mostConnections), c.LinkCert, c.LinkKey, s.Log); err != nil {
		return err
	}
	serveHTTP(ctx, listener, s.Links(), s.Log)
	return nil
}

func (c *recordCommand) reread() (recording.Credentials, error) {
	read := admin{URL: c.Admin.URL, Keys: c.Admin.Keys, APIKey: c.Admin.APIKey}
	err := read.connect()
	return recording.Credentials{API: read.client, TLS: read.tls}, err
}

func (c *recordCommand) spools(location string) (string, error) {
	if c.Spool != "" {
		return c.Spool, nil
	}
	cache, err := os.UserCacheDir()
	return filepath.Join(cache, fmt.Sprintf("%s%.8x", spoolInCache, sha256.Sum256([]byte(location)))), err
}

const spoolInCache = "brightrelay/spool-"

// defaultSpools lists those of every location, since an archive may have been moved.
func defaultSpools() (dirs []string) {
	cache, _ := os.UserCacheDir() // no recorder starts without it
	names, _ := fs.Glob(os.DirFS(cache), spoolInCache+"*")
	for _, name := range names {
		dirs = append(dirs, filepath.Join(cache, name))
	}
	return dirs
}
