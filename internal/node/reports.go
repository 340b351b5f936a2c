package node

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/egress/report"
	"github.com/brightbay/brightrelay/internal/platform/durable"
)

func (n *node) prepareReports() (err error) {
	if n.ReportDays == 0 {
		return wrong("report-days", "must be at least 1")
	}
	config := report.Config{
		Relay: n.Name, DiskBytes: int64(n.ReportDiskMB) * 1e6, Keep: time.Duration(n.ReportDays) * 24 * time.Hour, Now: n.clock.Now, Log: n.log,
	}
	if n.Archive != "" {
		if config.Archive, err = archive.Open(n.Archive); err != nil {
			return wrong("archive", "%w", err)
		}
	}
	if n.DataDir != "" && n.ReportDiskMB > 0 {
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
