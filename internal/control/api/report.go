package api

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// reportWithin lets a relay and the archive each fail in both rounds of a read.
const reportWithin = 10 * time.Second

// Reports is the cluster's reports. report.Keeper documents its methods.
type Reports interface {
	Report(ctx context.Context, room string, period quality.Period) (quality.Report, error)
	LessonReport(ctx context.Context, id room.LessonID, period quality.Period) (quality.Report, error)
	Spread(ctx context.Context, j room.Job) (behind []string, err error)
	Counter() room.JobNumber
}

// report asks the store only about a room of which nothing is kept.
func (s *server) report(r *http.Request) (any, error) {
	period, err := periodOf(r)
	if err != nil {
		return nil, err
	}
	read := s.Reports.Report
	if query := r.URL.Query(); query.Has("lesson") {
		id, err := room.ParseLessonID("lesson", query.Get("lesson"))
		if query.Get("lesson") == "true" && !period.From.IsZero() { // as in the events of cluster version 3
			id, err = room.LessonID{Room: r.PathValue("room"), Started: room.MillisOf(period.Lesson().From)}, nil
		}
		if err != nil || id.Room != r.PathValue("room") {
			return nil, invalid("lesson", "must be the ID of one of this room's lessons, such as %s:1799550000000", r.PathValue("room"))
		}
		if period.From.IsZero() {
			period = s.periodOfLesson(r.Context(), id)
		}
		read = func(ctx context.Context, _ string, period quality.Period) (quality.Report, error) {
			return s.Reports.LessonReport(ctx, id, period)
		}
	}
	ctx, cancel := context.WithTimeout(r.Context(), reportWithin)
	defer cancel()
	report, err := read(ctx, r.PathValue("room"), period)
	if err != nil || len(report.Lessons) > 0 {
		return report, err
	}
	if _, err = s.openRoom(r); err != nil && asError(err).Code == CodeNotFound {
		message := "there is no such room, and no report of one"
		if len(report.Missing) > 0 {
			message += ", unless it is with these, which could not be read: " + strings.Join(report.Missing, ", ")
		}
		err = &Error{Code: CodeNotFound, Message: message}
	}
	return report, err
}

// periodOfLesson is for the parts that name no lesson, as from an outage of the store. It is zero if the store cannot say soon.
func (s *server) periodOfLesson(ctx context.Context, id room.LessonID) quality.Period {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	lesson, err := s.findLesson(ctx, id)
	if err != nil {
		return quality.Period{}
	} else if lesson.Running {
		return quality.Around(id.Started.Time(), s.Clock.Now())
	}
	return quality.Around(id.Started.Time(), lesson.Until.Time())
}

func periodOf(r *http.Request) (period quality.Period, err error) {
	query := r.URL.Query()
	if !query.Has("from") && !query.Has("until") {
		return period, nil
	}
	var ends [2]time.Time
	for i, field := range []string{"from", "until"} {
		// A "+" that was not escaped arrives as a space.
		if ends[i], err = time.Parse(time.RFC3339, strings.ReplaceAll(query.Get(field), " ", "+")); err != nil || ends[i].Unix() < 0 {
			return period, invalid(field, `must be an RFC 3339 time with its zone, such as "2027-03-01T16:00:00Z"; give both from and until, or neither`)
		}
	}
	if length := ends[1].Sub(ends[0]); length < 0 || length > quality.MaxPeriod {
		return period, invalid("until", "must be after from, by at most %.0f hours", quality.MaxPeriod.Hours())
	}
	return quality.Period{From: ends[0].UTC(), Until: ends[1].UTC()}, nil
}
