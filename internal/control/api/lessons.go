package api

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// MaxLessons keeps a page to a few megabytes.
	MaxLessons     = 100
	defaultLessons = 20
)

var errNoLesson = &Error{Code: CodeNotFound, Message: "the room has no such lesson"}

// listLessons reads back only until it has a page, so the latest lessons cost the same in any room.
func (s *server) listLessons(r *http.Request) (any, error) {
	id := r.PathValue("room")
	from, until, err := endsOf(r)
	limit, badLimit := limitOf(r, defaultLessons, MaxLessons)
	if err := cmp.Or(err, badLimit, s.Store.Require(r.Context(), room.Lessons)); err != nil {
		return nil, err
	}
	until = cmp.Or(until, math.MaxInt64)
	if text := r.URL.Query().Get("after"); text != "" {
		after, err := room.ParseLessonID("after", text)
		if err != nil || after.Room != id {
			return nil, invalid("after", "must be the `next` of the page before")
		}
		until = min(until, after.Started)
	}
	between := func(from room.Millis, stays []room.Stay) []room.Lesson {
		return slices.DeleteFunc(room.LessonsOf(id, stays), func(l room.Lesson) bool { return l.ID.Started < from || l.ID.Started >= until })
	}
	var more bool
	stays, err := s.stays(r.Context(), id, from, until, func(latest []room.Stay) store.Enough {
		more = false
		return func(read []room.Page, rest room.Millis) bool {
			whole := rest + room.Millis(room.LeaveAfter.Milliseconds()) + 1 // no unread visit is of a lesson that starts then
			more = whole > from && len(between(whole, append(room.StaysIn(read), latest...))) >= limit
			return more || whole <= from
		}
	})
	if err != nil {
		return nil, err
	}
	lessons, page := between(from, stays), apiclient.LessonPage{Lessons: []apiclient.Lesson{}}
	for _, l := range slices.Backward(lessons[max(0, len(lessons)-limit):]) {
		page.Lessons = append(page.Lessons, s.lessonOf(l))
	}
	if more || len(lessons) > limit {
		page.Next = page.Lessons[limit-1].ID
	}
	return page, nil
}

func (s *server) getLesson(r *http.Request) (any, error) {
	id, err := room.ParseLessonID("lesson", r.PathValue("lesson"))
	if err := cmp.Or(err, s.Store.Require(r.Context(), room.Lessons)); err != nil {
		return nil, err
	}
	l, err := s.findLesson(r.Context(), id)
	if err != nil {
		return nil, err
	}
	return s.lessonOf(l), nil
}

func (s *server) findLesson(ctx context.Context, id room.LessonID) (room.Lesson, error) {
	stays, err := s.stays(ctx, id.Room, id.Started, id.Started, func([]room.Stay) store.Enough { return store.Since(id.Started) })
	for _, l := range room.LessonsOf(id.Room, stays) {
		if l.ID == id {
			return l, nil
		}
	}
	return room.Lesson{}, cmp.Or(err, error(errNoLesson))
}

func (s *server) lessonOf(l room.Lesson) apiclient.Lesson {
	shown := apiclient.Lesson{
		ID: l.ID.String(), Room: l.ID.Room, Started: l.ID.Started.Time(),
		Attendance: apiclient.AttendanceOf(l.ID.Room, l.Stays), Report: apiclient.LessonReportPath(l.ID),
	}
	if !l.Running {
		shown.Ended = l.Until.Time()
	}
	if location := cmp.Or(archive.LocationOf(s.recordingsName().Location), archive.FullLocation(s.Archive)); location != "" && slices.ContainsFunc(l.Stays, func(s room.Stay) bool { return s.Recorded }) {
		shown.Recording = strings.TrimSuffix(location, "/") + "/" + archive.RoomFolder(l.ID.Room) + "recordings/"
	}
	return shown
}

func (s *server) endLesson(r *http.Request) (any, error) {
	_, err := s.update(r, func(record *room.Room) error {
		record.EndLesson()
		return nil
	})
	return nil, err
}
