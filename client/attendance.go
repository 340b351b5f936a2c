package client

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
)

type (
	// Attendance has the Members who have been in a room.
	Attendance = apiclient.Attendance
	// MemberAttendance has a member's ID and Role, their Stays, and the sum of those in Seconds.
	MemberAttendance = apiclient.MemberAttendance
	// Stay lasted From one time Until another, in a Lesson. It may be Ongoing, or Estimated.
	Stay = apiclient.Stay
	// Lesson has its ID, Room, Started, Ended and Attendance, and says where its Report and Recording are.
	Lesson = apiclient.Lesson
	// LessonQuery selects up to Limit lessons that started From one time Until another. After is the Next of the page before.
	LessonQuery = apiclient.LessonQuery
	// LessonPage has Lessons, and a Next unless it is the last.
	LessonPage = apiclient.LessonPage
	// EventData has a webhook's Room, Lesson and Metadata and, by its type, a Member, Stay, Started, Attendance or Location.
	EventData = apiclient.EventData
)

// Attendance returns who has been in a room, and when, over all of its lessons.
func (a *API) Attendance(ctx context.Context, room string) (Attendance, error) {
	return repeat(ctx, a, func(ctx context.Context) (Attendance, error) { return a.calls.Attendance(ctx, room) })
}

// AttendanceIn cuts the attendance to a period, such as an invoice's month. A zero time leaves that end open.
func (a *API) AttendanceIn(ctx context.Context, room string, from, until time.Time) (Attendance, error) {
	return repeat(ctx, a, func(ctx context.Context) (Attendance, error) { return a.calls.AttendanceIn(ctx, room, from, until) })
}

// Lessons returns a page of a room's lessons, the latest first.
func (a *API) Lessons(ctx context.Context, room string, query LessonQuery) (LessonPage, error) {
	return repeat(ctx, a, func(ctx context.Context) (LessonPage, error) { return a.calls.Lessons(ctx, room, query) })
}

// Lesson returns one by the ID that visits and events carry.
func (a *API) Lesson(ctx context.Context, id string) (Lesson, error) {
	return repeat(ctx, a, func(ctx context.Context) (Lesson, error) { return a.calls.Lesson(ctx, id) })
}

// EndLesson sends everyone out of a room, and keeps their tokens.
func (a *API) EndLesson(ctx context.Context, room string) error {
	return apiclient.Once(ctx, a.wait, func(ctx context.Context) error { return a.calls.EndLesson(ctx, room) })
}
