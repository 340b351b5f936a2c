package control

import (
	"context"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestALoneNodesReportOutlastsItsCrash(t *testing.T) {
	s := startShell(t, 1)
	must(t, s.insist(t.Context(), func(ctx context.Context, node *api.Client) error {
		_, err := node.PutRoom(ctx, "lesson", api.RoomChange{Members: []api.Member{{ID: "tutor", Role: room.Tutor}, {ID: "pupil"}}})
		return err
	}))
	lesson, err := startCall(t.Context(), s.target, "lesson")
	defer lesson.end()
	must(t, err)
	awaitSeconds := func(period quality.Period) (report quality.Report) {
		must(t, s.insist(t.Context(), func(ctx context.Context, node *api.Client) (err error) {
			if report, err = node.Report(ctx, "lesson", period); err == nil && (len(report.Members) < 2 || report.Members[0].Totals.Seconds < 4 || len(report.Missing) > 0) {
				err = notYet("it has %d members, and misses %q", len(report.Members), report.Missing)
			}
			return err
		}))
		return report
	}
	before := awaitSeconds(quality.Period{})
	time.Sleep(3 * time.Second) // what a crash may take
	must(t, s.local.Nodes[0].Restart(harness.KeptDisk))
	s.awaitReady()
	awaitSeconds(quality.Period{From: before.From, Until: before.Until})
}
