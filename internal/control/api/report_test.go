package api

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// fakeReports has a report of the room "gone" alone.
type fakeReports struct{}

func (fakeReports) Spread(context.Context, room.Job) ([]string, error) { return nil, nil }

func (fakeReports) Counter() room.JobNumber { return 1 }

func (f fakeReports) LessonReport(ctx context.Context, id room.LessonID, period quality.Period) (quality.Report, error) {
	return f.Report(ctx, id.Room, period)
}

func (fakeReports) Report(_ context.Context, room string, period quality.Period) (quality.Report, error) {
	report := quality.Report{Room: room, From: period.From, Until: period.Until, Members: []quality.Member{}, Lessons: []quality.Period{}}
	if now := time.Now(); room == "gone" {
		report.Lessons = []quality.Period{{From: now, Until: now}}
		report.Members = []quality.Member{{
			Person: quality.Person{ID: "ann", Name: "Ann"}, Events: []quality.Event{{Time: now, Type: quality.Moved, Relay: "b", From: "a", Reason: "dead"}},
			Samples: []quality.Sample{{Time: now, DurationMS: 2000, Transport: "turn", Relay: "b"}},
		}}
		quality.Diagnose(report.Members, 400)
	}
	return report, nil
}

func TestAReportNeedsARoomOrALessonAndAValidPeriod(t *testing.T) {
	r := newRig(t)
	r.lesson("unused")
	for path, want := range map[string]int{
		"gone/report": http.StatusOK, "unused/report": http.StatusOK, "never/report": http.StatusNotFound,
		"gone/report?from=2027-03-01T16:00:00%2B01:00&until=2027-03-01T16:00:00Z":      http.StatusOK,
		"gone/report?from=2027-03-01T16:00:00Z&until=2027-03-01T15:00:00Z":             http.StatusBadRequest,
		"gone/report?from=2027-03-01T16:00:00Z&until=2027-03-02T16:00:00Z":             http.StatusBadRequest,
		"gone/report?from=2027-03-01T16:00:00Z":                                        http.StatusBadRequest,
		"gone/report?from=2027-03-01T16:00:00Z&until=2027-03-01T17:00:00Z&lesson=true": http.StatusOK,
		"gone/report?lesson=true":    http.StatusBadRequest,
		"gone/report?lesson=gone:12": http.StatusOK, "gone/report?lesson=other:12": http.StatusBadRequest, "gone/report?lesson=": http.StatusBadRequest,
		"gone/report?from=16:00&until=17:00": http.StatusBadRequest,
	} {
		if status, body := r.raw("GET /v1/rooms/"+path, ""); status != want {
			t.Errorf("%s: %d %s", path, status, body)
		}
	}
}

func TestAnErasureThatIsMeantForLessThanTheRoomIsRefused(t *testing.T) {
	r := newRig(t)
	for query, body := range map[string]string{"?from=2027-03-01T16:00:00Z&until=2027-03-01T17:00:00Z": "", "": `{"member":"ann"}`} {
		if status, answer := r.raw("DELETE /v1/rooms/gone/report"+query, body); status != http.StatusBadRequest {
			t.Errorf("%s%s: %d %s", query, body, status, answer)
		}
	}
}

// The parts of a lesson from before cluster version 4 name none, and nor do those of one that began while the store was away.
func TestALessonsReportGoesByItsStoredPeriod(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	r.runningLesson("a")
	stored, err := r.stores.Stores[0].Get(ctx, "a")
	must(t, err)
	id := room.LessonID{Room: "a", Started: stored.Attendance.Started}
	for _, since := range []room.Millis{id.Started + 1, id.Started} {
		counter, err := r.stores.Stores[0].RaiseCounter(ctx, room.JobCounter{Since: since})
		must(t, err)
		report, err := r.LessonReport(ctx, id)
		must(t, err)
		if asked := (quality.Period{From: report.From, Until: report.Until}); counter.Since != since || !asked.Lesson().From.Equal(id.Started.Time()) {
			t.Errorf("with %+v, %v was read for %v", counter, id, asked)
		}
	}
	if report, err := r.LessonReport(ctx, room.LessonID{Room: "gone", Started: id.Started}); err != nil || !report.From.IsZero() {
		t.Errorf("a deleted room's was read from %v: %v", report.From, err)
	}
}
