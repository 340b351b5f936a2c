package report

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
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
		must(a.Registry.RaiseCounter(t.Context(), room.JobCounter{Since: 1}))
		time.Sleep(followEvery + time.Second)
		listed.Store(0)
		must(a.LessonReport(t.Context(), last, quality.Period{}))
	})
	if listed.Load() > 2 {
		t.Errorf("it lists %d files", listed.Load())
	}
}

func TestALessonsReportHasPartsThatBeganLongBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared, now := directory(t), time.Now()
		id := room.LessonID{Room: "maths", Started: room.MillisOf(now.Add(-time.Hour))}
		for member, lesson := range map[string]room.Millis{"slow-clock": id.Started, "waited": 0} {
			p := &part{Version: formatVersion, Room: "maths", Relay: member, Lesson: lesson, Erasure: 1, Heard: map[string]time.Time{}}
			for _, at := range []time.Time{id.Started.Time().Add(-10 * time.Minute), id.Started.Time()} {
				p.add(quality.Entry{Person: quality.Person{ID: member}, Event: &quality.Event{Type: quality.Joined, Time: at}})
			}
			must(0, shared.Create(t.Context(), p.name(), p.encode()))
		}
		a, _, _ := startRelays(t, shared, nil)
		must(a.Registry.RaiseCounter(t.Context(), room.JobCounter{Since: 1}))
		time.Sleep(followEvery + time.Second)
		if report := must(a.LessonReport(t.Context(), id, quality.Period{})); len(report.Members) != 2 {
			t.Errorf("it has %+v", report.Members)
		}
	})
}
