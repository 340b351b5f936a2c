package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestAReportOutlastsTheRelayAndTheRoomWithNoArchive(t *testing.T) {
	t.Parallel()
	c := harnesstest.Start(t, 3, "--shards", "1")
	backend := must(client.NewAPI(client.APIConfig{URLs: c.URLs(), Key: c.Keys.APIKeys[0]}))
	support := must(client.NewAPI(client.APIConfig{URLs: c.URLs(), Key: c.Keys.ReadOnlyKeys[0]}))
	tokens := makeRoom(t, c.Nodes[0].API(), "maths", "ann", "bob")
	for _, token := range tokens {
		t.Cleanup(must(client.Join(t.Context(), client.Config{URLs: c.URLs(), Token: token, Audio: true})).Close)
	}
	awaitBoth := func(what string, test func(client.MemberReport) bool) {
		t.Helper()
		eventually(t, what, func(ctx context.Context) error {
			report, err := support.Report(ctx, "maths")
			if m := report.Members; err == nil && (len(m) != 2 || !test(m[0]) || !test(m[1])) {
				time.Sleep(200 * time.Millisecond)
				return fmt.Errorf("the report is %+v", report)
			}
			return err
		})
	}
	awaitBoth("get samples", func(m client.MemberReport) bool { return m.Totals.Seconds >= 6 })
	owner := awaitRoom(t, c.Nodes[0].API(), "maths", "get a standby", func(r api.Room) bool { return r.Standby != "" }).Owner
	c.Named(owner).Kill()
	spansTheMove := func(m client.MemberReport) bool {
		return m.Name == "<b>"+m.ID && m.Totals.Seconds >= 6 && m.Samples[len(m.Samples)-1].Relay != owner && m.Events[0].Type == quality.Joined &&
			slices.ContainsFunc(m.Events, func(e client.ReportEvent) bool { return e.From == owner && e.Time.After(m.Samples[0].Time) })
	}
	awaitBoth("span the move", spansTheMove)
	eventually(t, "delete the room", func(ctx context.Context) error { return backend.DeleteRoom(ctx, "maths") })
	awaitBoth("outlive the room", func(m client.MemberReport) bool {
		return spansTheMove(m) && slices.ContainsFunc(m.Events, func(e client.ReportEvent) bool { return e.Type == quality.Left })
	})

	_, tooLong := support.ReportBetween(t.Context(), "maths", time.Now().Add(-13*time.Hour), time.Now())
	survivor := c.Nodes[0].API()
	if c.Nodes[0].Name == owner {
		survivor = c.Nodes[1].API()
	}
	for want, err := range map[api.Code]error{
		api.CodeInvalid: tooLong, api.CodeForbidden: support.EraseReport(t.Context(), "maths"), api.CodeUnavailable: survivor.EraseReport(t.Context(), "maths"),
	} {
		if api.CodeOf(err) != want {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	eventually(t, "erase what the survivors hold", func(ctx context.Context) error {
		_ = survivor.EraseReport(ctx, "maths")
		if report, err := survivor.Report(ctx, "maths", quality.Period{}); api.CodeOf(err) != api.CodeNotFound {
			return fmt.Errorf("got %+v, %w", report, err)
		}
		return nil
	})
}

func awaitName(t *testing.T, n *harness.Node) (name room.ArchiveName) {
	t.Helper()
	eventually(t, "name the archive", func(ctx context.Context) error {
		all, err := n.API().ArchiveNames(ctx)
		if len(all.Names) == 0 {
			return fmt.Errorf("it has no name: %w", err)
		}
		name = all.Names[0]
		return nil
	})
	return name
}

func awaitRefusedArchive(t *testing.T, n *harness.Node) {
	t.Helper()
	eventually(t, "refuse the mount point", func(context.Context) error {
		if !strings.Contains(string(must(os.ReadFile(n.DataDir()+".log"))), "mount it") {
			return errors.New("its log does not say so")
		}
		return nil
	})
}

func TestANodeTakesNoEmptyMountPointForTheArchive(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{lastArchiveFile, "store"} {
		point := t.TempDir()
		n := harnesstest.Start(t, 1, "--shards", "1", "--archive", point).Nodes[0]
		before := awaitName(t, n)
		eventually(t, "note it on its disk", func(context.Context) error {
			_, err := os.Stat(filepath.Join(n.DataDir(), lastArchiveFile))
			return err
		})
		n.Kill()
		must(0, errors.Join(os.RemoveAll(filepath.Join(n.DataDir(), lost)), os.RemoveAll(point), os.Mkdir(point, 0o700), n.Restart(harness.KeptDisk)))
		awaitRefusedArchive(t, n)
		if left, now := must(os.ReadDir(point)), awaitName(t, n); len(left) > 0 || now.ID != before.ID {
			t.Errorf("without its %s, it wrote %v beneath the mount, and names %+v", lost, left, now)
		}
	}
}

func TestARestoreShowsANodeThatItsArchiveIsAMountPoint(t *testing.T) {
	t.Parallel()
	for _, ofVersion06 := range []bool{false, true} {
		point := t.TempDir()
		n := harnesstest.Start(t, 1, "--shards", "1", "--archive", point).Nodes[0]
		page := api.BackupPage{Names: []room.ArchiveName{{Kind: room.ReportsArchive, ID: "1", Location: point}}, EarlierNodesStopped: true}
		if awaitName(t, n); ofVersion06 {
			page.Names, page.Archives = nil, []room.Archive{{Location: point, ID: "1", Reports: true}}
		}
		eventually(t, "restore", func(ctx context.Context) error {
			_, err := n.API().Restore(ctx, page)
			return err
		})
		awaitRefusedArchive(t, n)
	}
}

func TestADataDirectoryCountsWhileItMayHoldReportsOfItsOwn(t *testing.T) {
	t.Parallel()
	used, empty, linked := t.TempDir(), t.TempDir(), t.TempDir()
	must(0, errors.Join(os.Mkdir(filepath.Join(used, "reports"), 0o700), os.Symlink(filepath.Join(used, "reports"), filepath.Join(linked, "reports"))))
	for name, test := range map[string]struct {
		dataDir, archive string
		megabytes        uint32
		want             bool
	}{
		"apart": {empty, used, 1, true}, "the archive": {empty, empty + "/.", 1, false}, "a link into the archive": {linked, used, 1, false},
		"off": {empty, used, 0, false}, "off, with earlier reports": {used, empty, 0, true},
	} {
		n := &node{plan: &plan{}, archive: archive.Bind(archive.Binding{Archive: must(archive.Open(test.archive))})}
		if n.DataDir, n.Archive, n.ReportDiskMB = test.dataDir, test.archive, test.megabytes; n.hasReportDisk() != test.want {
			t.Errorf("%s: want %v", name, test.want)
		}
	}
}

func TestARestartedRelayStillWaitsForADeadRecordersSpool(t *testing.T) {
	t.Parallel()
	n := harnesstest.Start(t, 1, "--shards", "1").Nodes[0]
	eventually(t, "report the spool", func(ctx context.Context) error {
		_, err := n.API().Work(ctx, room.Holder{ID: "spool", Kind: room.RecorderSpool, Place: "/spool/0", Spooled: true})
		return errors.Join(err, n.API().ReportHoldings(ctx, "spool.dead", apiclient.Holdings{Takes: []apiclient.HeldTake{{Room: "maths", Unstored: true}}}))
	})
	announces := func() bool {
		var got apiclient.Announcement
		eventually(t, "get an answer", func(ctx context.Context) (err error) {
			got, err = n.API().AnnounceRecording(ctx, "maths", apiclient.RecordingReady{Started: time.Now(), Location: "/a"})
			return err
		})
		return got.Announced
	}
	if announces() {
		t.Fatal("it did not wait even before its restart")
	}
	n.Kill()
	if must(0, n.Restart(harness.KeptDisk)); announces() {
		t.Error("it has forgotten the spool")
	}
	eventually(t, "take over the spool", func(ctx context.Context) error {
		return n.API().ReportHoldings(ctx, "spool.next", apiclient.Holdings{Replaces: []string{"spool.dead"}})
	})
	if !announces() {
		t.Error("it waits for a spool that another recorder has emptied")
	}
}
