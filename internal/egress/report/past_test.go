package report

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// counted adds up the files that are listed.
type counted struct {
	archive.Archive
	listed *atomic.Int64
}

func (c counted) Files(ctx context.Context, folder string) ([]archive.File, error) {
	files, err := c.Archive.Files(ctx, folder)
	c.listed.Add(int64(len(files)))
	return files, err
}

func TestALessonsReportListsNoEarlierLesson(t *testing.T) {
	const lessons = 20
	var listed atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		shared, last := counted{directory(t), &listed}, room.LessonID{Room: "maths"}
		for i := range lessons {
			at := time.Now().Add(time.Duration(i-lessons) * time.Hour)
			last.Started = room.MillisOf(at)
			f := (&part{Version: formatVersion, Room: "maths", Relay: "a", Lesson: last.Started, Period: quality.Period{From: at, Until: at.Add(time.Minute)}}).file()
			if err := shared.Create(t.Context(), f.name, f.data); err != nil {
				t.Fatal(err)
			}
		}
		a, _, _ := startRelays(t, shared, nil)
		time.Sleep(time.Second)
		listed.Store(0)
		must(a.LessonReport(t.Context(), last, quality.Period{}))
	})
	knownbug.Over(t, "report-lists-every-kept-lesson", "the count of listed files", listed.Load(), 2, 2*lessons)
}
