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
	// EventData has a webhook's Room and Lesson and, by its type, a Member, Stay, Started, Attendance or Location.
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
