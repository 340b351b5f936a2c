package api

import (
	"context"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// keptReports has one lesson's report, and that of the time before it.
type keptReports struct {
	fakeReports
	before, own quality.Report
}

func (k keptReports) Report(context.Context, string, quality.Period) (quality.Report, error) {
	return k.before, nil
}

func (k keptReports) LessonReport(context.Context, room.LessonID, quality.Period) (quality.Report, error) {
	return k.own, nil
}

func TestADeletedRoomsReportsPartItsLessonsTimes(t *testing.T) {
	id := room.LessonID{Room: "deleted", Started: room.MillisOf(time.Now().Add(-time.Hour))}
	seen := func(role room.Role, waiting bool, ms room.Millis) quality.Member {
		return quality.Member{Person: quality.Person{Role: string(role)}, Samples: []quality.Sample{{Time: (id.Started + ms).Time(), Waiting: waiting}}}
	}
	r, reports := newNewestRig(t), &keptReports{
		before: quality.Report{Members: []quality.Member{
			seen(room.Tutor, false, -9000), seen(room.Observer, false, -5000), seen(room.Student, true, -1000), seen(room.Student, false, 1000),
		}},
		own: quality.Report{Members: []quality.Member{seen(room.Tutor, false, 60_000)}},
	}
	r.handler = NewHandler(Config{Store: r.stores.Stores[0], Cluster: r.cluster, APIKeys: r.stores.Keys.APIKeys, Tokens: r.tokens, Reports: reports})
	must(t, r.stores.Stores[0].RestoreCounter(t.Context(), room.JobCounter{Since: 1}))
	for _, missing := range [][]string{nil, {"the archive"}} {
		reports.own.Missing = missing
		e, err := r.Erase(t.Context(), apiclient.ErasureRequest{Lesson: new(id.String())})
		must(t, err)
		from, until := room.Millis(e.FromMS)-id.Started, room.Millis(e.UntilMS)-id.Started
		if from != -9000 || missing == nil && until != 70_000 || missing != nil && until < 3500_000 {
			t.Errorf("with %q missing, it runs from %d to %d", missing, from, until)
		}
	}
}
