package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/egress/report"
	"github.com/brightbay/brightrelay/internal/platform/durable"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func (n *node) prepareReports() (err error) {
	if n.ReportDays == 0 {
		return wrong("report-days", "must be at least 1")
	}
	config := report.Config{
		Relay: n.Name, DiskBytes: int64(n.ReportDiskMB) * 1e6, Keep: time.Duration(n.ReportDays) * 24 * time.Hour, Now: n.clock.Now, Log: n.log,
	}
	_, isMember := n.members[n.Name]
	config.Leaves = !n.staysListed && !isMember && len(n.members)+len(n.StoreEndpoints) > 0
	if n.Archive != "" {
		if config.Archive, err = archive.Open(n.Archive); err != nil {
			return wrong("archive", "%w", err)
		}
		n.archive, config.Location = config.Archive, archive.FullLocation(n.Archive)
	}
	if n.hasReportDisk() {
		var volume unix.Statfs_t
		if err = errors.Join(durable.MkdirPrivate(n.DataDir), unix.Statfs(n.DataDir, &volume)); err == nil {
			config.DiskBytes = min(config.DiskBytes, int64(volume.Blocks*uint64(volume.Bsize)/2)) // the store needs the rest
			config.Disk, err = archive.Open(n.DataDir)
		}
		if err != nil { // a relay with a broken disk still carries lessons
			n.log.Warn("this node keeps no reports on its disk", "error", err)
		}
	}
	n.reports = report.NewKeeper(config)
	n.metrics.Register(n.reports)
	return nil
}

// hasReportDisk is false where the data directory's reports are the archive's own files. A disk that takes no more counts while it has earlier ones.
func (n *node) hasReportDisk() bool {
	own, err := os.Stat(filepath.Join(n.DataDir, report.Folder))
	archived, _ := os.Stat(filepath.Join(n.Archive, report.Folder))
	isArchive := n.Archive != "" && (archive.IsDirectory(n.archive, n.DataDir) || os.SameFile(own, archived))
	return n.DataDir != "" && !isArchive && (n.ReportDiskMB > 0 || err == nil)
}

// reconsiderEvery a node asks whether a restore has shown its archive to be a mount point.
const reconsiderEvery = 5 * time.Second

// stampWithin is how long a bucket that hangs can keep itself off the store's list.
const stampWithin = time.Second

// lastArchiveFile names the directory that this node last used, since a rebuilt store knows of none until its restore.
const lastArchiveFile = "last-archive"

// identifyArchive keeps reports from an empty mount point, and tells the store where erasures must look.
// The node's end does not wait for it, since a file system may hang.
func (n *node) identifyArchive() {
	if n.archive == nil {
		return
	}
	archive.RequireMarker(n.archive)
	location := archive.FullLocation(n.Archive)
	if last, _ := os.ReadFile(filepath.Join(n.DataDir, lastArchiveFile)); n.DataDir != "" && string(last) == location {
		n.usedArchive = location
	}
	ctx, cancel := context.WithCancel(context.Background())
	n.atEnd(cancel)
	isDirectory := archive.IsDirectory(n.archive, n.Archive)
	go func() {
		var noted room.Archive
		warn := rate.Sometimes{Interval: time.Minute}
		for pause := time.Duration(0); wait.Sleep(ctx, pause); {
			var err error
			id, settled := "", true
			if isDirectory { // a relay's key need not reach a bucket's marker
				id, settled, err = n.identifyDirectory(ctx, location)
			}
			looking, cancel := context.WithTimeout(ctx, stampWithin)
			use := archive.UseOf(looking, n.archive, location, id)
			cancel()
			if use.Reports = true; err == nil && use != noted && n.store.NoteArchives(ctx, use) == nil {
				if noted = use; isDirectory && n.DataDir != "" && n.usedArchive == "" {
					_ = durable.WritePrivate(filepath.Join(n.DataDir, lastArchiveFile), []byte(location)) // the store knows it too
				}
			}
			switch pause = time.Second; {
			case err != nil && ctx.Err() == nil:
				warn.Do(func() { n.log.Warn("the archive cannot be used yet", "error", err) })
			case use == noted && settled:
				return
			case use == noted:
				pause = reconsiderEvery
			}
		}
	}()
}

func (n *node) identifyDirectory(ctx context.Context, location string) (id string, settled bool, err error) {
	settled, _ = archive.Reconsider(n.archive, func() []string { // it is tried again
		_, earlier, _ := n.store.KnowsArchive(ctx, location)
		return earlier
	})
	id, err = archive.Identify(ctx, n.archive, func() (bool, error) {
		used, _, err := n.store.KnowsArchive(ctx, location)
		return used || n.usedArchive != "", err
	})
	return id, settled, err
}
