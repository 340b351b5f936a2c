package node

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/egress/report"
	"github.com/brightbay/brightrelay/internal/platform/durable"
	"github.com/brightbay/brightrelay/internal/store"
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
		n.archive = n.bindArchive(config.Archive)
		config.Archive, config.Place = n.archive, n.archive.PlaceID
	}
	if n.hasReportDisk() {
		var volume unix.Statfs_t
		if err = errors.Join(durable.MkdirPrivate(n.DataDir), unix.Statfs(n.DataDir, &volume)); err == nil {
			config.DiskBytes = min(config.DiskBytes, int64(volume.Blocks*uint64(volume.Bsize)/2)) // the store needs the rest
			config.DiskPath = archive.FullLocation(n.DataDir)
			config.Disk, err = archive.Open(n.DataDir)
		}
		if err != nil { // a relay with a broken disk still carries lessons
			n.log.Warn("this node keeps no reports on its disk", "error", err)
		}
	}
	if config.Disk != nil {
		config.Draft = filepath.Join(n.DataDir, "report-draft")
	}
	n.reports = report.NewKeeper(config)
	n.metrics.Register(n.reports)
	n.metrics.Register(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "brightrelay_archive_moving", Help: "1 while a move of the recordings has yet to end."}, func() float64 {
		return map[bool]float64{true: 1}[n.latestRecordingsName().Moving]
	}))
	return nil
}

// hasReportDisk is false where the data directory's reports are the archive's own files. A disk that takes no more counts while it has earlier ones.
func (n *node) hasReportDisk() bool {
	own, err := os.Stat(filepath.Join(n.DataDir, report.Folder))
	archived, _ := os.Stat(filepath.Join(n.Archive, report.Folder))
	isArchive := n.Archive != "" && (archive.IsDirectory(n.archive.Archive, n.DataDir) || os.SameFile(own, archived))
	return n.DataDir != "" && !isArchive && (n.ReportDiskMB > 0 || err == nil)
}

// lastArchiveFile has the location and the ID of the archive that this node last used. Version 0.6 wrote only the location.
const lastArchiveFile = "last-archive"

func (n *node) bindArchive(a archive.Archive) *archive.Bound {
	binding := archive.Binding{
		Kind: room.ReportsArchive, Archive: a, Location: archive.FullLocation(n.Archive), Log: n.log,
		Offer: func(ctx context.Context, offer room.ArchiveName) (room.ArchiveAnswer, error) {
			return n.store.OfferArchive(ctx, offer)
		},
	}
	if n.DataDir != "" {
		file := filepath.Join(n.DataDir, lastArchiveFile)
		text, _ := os.ReadFile(file)
		if location, id, _ := strings.Cut(string(text), "\n"); location == binding.Location && (id == "" || room.IsArchiveID(id)) {
			binding.Last = room.ArchiveName{Location: location, ID: id}
		}
		binding.OnUse = func(name room.ArchiveName) {
			_ = durable.WritePrivate(file, []byte(name.Location+"\n"+name.ID)) // the store knows it too
		}
	}
	return archive.Bind(binding)
}

// followArchive keeps up with the store's names, for this node's reports and for recorders' claims.
func (n *node) followArchive(ctx context.Context) {
	if n.archive != nil {
		go n.archive.Run(ctx) // the node's end does not wait for it, since a file system may hang
	}
	names := map[room.HolderKind]room.ArchiveName{}
	n.store.WatchArchiveNames(ctx, func(b store.Batch[room.ArchiveName]) {
		maps.DeleteFunc(names, func(kind room.HolderKind, _ room.ArchiveName) bool {
			return b.Reset || slices.Contains(b.Gone, string(kind))
		})
		for _, name := range b.Put {
			names[name.Kind] = name
		}
		if n.recordingsName.Store(new(names[room.RecordingsArchive])); n.archive != nil {
			n.archive.Hint(names[room.ReportsArchive].ID)
		}
	})
}

func (n *node) latestRecordingsName() room.ArchiveName {
	return *cmp.Or(n.recordingsName.Load(), new(room.ArchiveName))
}
