package client

import (
	"context"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
)

type (
	// Attendance has the Members who have been in a room.
	Attendance = apiclient.Attendance
	// MemberAttendance has a member's ID, their Stays, and the sum of those in Seconds.
	MemberAttendance = apiclient.MemberAttendance
	// Stay lasted From one time Until another. It may be Ongoing, or Estimated.
	Stay = apiclient.Stay
	// EventData has a webhook's Room and, by its type, a Member, Stay, Started, Attendance or Location.
	EventData = apiclient.EventData
)

// Attendance returns who has been in a room, and when, over all of its lessons.
func (a *API) Attendance(ctx context.Context, room string) (Attendance, error) {
	return repeat(ctx, a, func(ctx context.Context) (Attendance, error) { return a.calls.Attendance(ctx, room) })
}
