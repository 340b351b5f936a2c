package api

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// narrowWithin keeps a hung archive from holding up an erasure.
const narrowWithin = 2 * time.Second

// narrowed parts a lesson's time from that of the others by the reports, which outlast a room's visits. What cannot be read narrows nothing.
func (s *server) narrowed(ctx context.Context, id room.LessonID, from, until room.Millis) (room.Millis, room.Millis) {
	ctx, cancel := context.WithTimeout(ctx, narrowWithin)
	defer cancel()
	if before, err := s.Reports.Report(ctx, id.Room, quality.Period{From: from.Time(), Until: id.Started.Time()}); err == nil {
		from = max(from, lastInClass(before, id.Started))
	}
	own, err := s.Reports.LessonReport(ctx, id, quality.Period{})
	if last := lastInClass(own, until); err == nil && len(own.Missing) == 0 && last > id.Started {
		until = min(until, room.MillisOf(quality.Around(id.Started.Time(), last.Time()).Until))
	}
	return from, until
}

// lastInClass is the latest sample before a time of a tutor or a student who did not wait, or zero.
func lastInClass(report quality.Report, before room.Millis) (last room.Millis) {
	for _, m := range report.Members {
		for _, sample := range m.Samples {
			if at := room.MillisOf(sample.Time); at < before && !sample.Waiting && !room.Role(m.Role).Watches() {
				last = max(last, at)
			}
		}
	}
	return last
}
