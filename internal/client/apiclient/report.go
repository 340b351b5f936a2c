package apiclient

import (
	"context"
	"net/http"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// ReportPath is where a room's report is, for a period or, if that is zero, for its latest lesson.
func ReportPath(roomID string, period quality.Period) string {
	path := roomPath(roomID) + "/report"
	if period.From.IsZero() && period.Until.IsZero() {
		return path
	}
	return path + "?from=" + period.From.UTC().Format(time.RFC3339Nano) + "&until=" + period.Until.UTC().Format(time.RFC3339Nano)
}

// Report returns each member's quality over a period, or else over the room's latest lesson.
func (c *Client) Report(ctx context.Context, roomID string, period quality.Period) (quality.Report, error) {
	return request[quality.Report](ctx, c, http.MethodGet, ReportPath(roomID, period), nil)
}

// LessonReport is Report for one lesson, by its ID.
func (c *Client) LessonReport(ctx context.Context, id room.LessonID) (quality.Report, error) {
	return request[quality.Report](ctx, c, http.MethodGet, LessonReportPath(id), nil)
}

// LessonReportPath is where that is.
func LessonReportPath(id room.LessonID) string {
	return ReportPath(id.Room, quality.Period{}) + "?lesson=" + id.String()
}

// EraseReport removes all of a room's reports for good.
func (c *Client) EraseReport(ctx context.Context, roomID string) error {
	return c.do(ctx, http.MethodDelete, ReportPath(roomID, quality.Period{}), nil, nil)
}
