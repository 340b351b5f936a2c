package client

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/store/room"
)

type (
	// Report has a Room's Members From one time Until another, all of its Lessons that are kept, and the sources that are Missing.
	Report = quality.Report
	// MemberReport has a member's ID, Name and Role, a Diagnosis in plain words, and their Totals, Incidents, Events and Samples.
	MemberReport = quality.Member
	// Incident has a Cause and a Text for the time From one instant Until another, and the Freezes, FrozenMS and ConcealedMS in it.
	Incident = quality.Incident
	// ReportEvent is a join, a leave, a refusal or a move, with its Time, Type, Relay and Reason.
	ReportEvent = quality.Event
)

// Report returns each member's quality over a room's latest lesson. The room may have been deleted.
func (a *API) Report(ctx context.Context, room string) (Report, error) {
	return a.ReportBetween(ctx, room, time.Time{}, time.Time{})
}

// ReportBetween is Report for a period of up to 12 hours.
func (a *API) ReportBetween(ctx context.Context, room string, from, until time.Time) (Report, error) {
	return repeat(ctx, a, func(ctx context.Context) (Report, error) {
		return a.calls.Report(ctx, room, quality.Period{From: from, Until: until})
	})
}

// LessonReport is Report for one lesson, by the ID that its events have.
func (a *API) LessonReport(ctx context.Context, lesson string) (Report, error) {
	id, err := room.ParseLessonID("lesson", lesson)
	if err != nil {
		return Report{}, err
	}
	return repeat(ctx, a, func(ctx context.Context) (Report, error) { return a.calls.LessonReport(ctx, id) })
}

// EraseReport removes all of a room's reports for good.
func (a *API) EraseReport(ctx context.Context, room string) error {
	_, err := repeat(ctx, a, func(ctx context.Context) (struct{}, error) { return struct{}{}, a.calls.EraseReport(ctx, room) })
	return err
}
