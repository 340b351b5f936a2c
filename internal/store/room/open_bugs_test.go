package room

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func TestAFormerOwnersLastSecondsAreBilled(t *testing.T) {
	c := newClass()
	c.join("ann/1")
	c.pass(100)
	c.leave("ann/1")
	c.move()
	c.pass(60)
	heard := []Span{{Member: "ann", From: MillisOf(c.start), Until: MillisOf(c.start.Add(112 * time.Second))}}
	knownbug.Expect(t, "cut-region-splits-a-lesson", func(t testing.TB) {
		if !c.room.AddLate(heard, slices.Concat(c.room.Attendance.NewPages...)) {
			t.Error("she was heard for 112 s:", c.events())
		}
	})
}

func TestAnUnrecognisedBackupLengthensNoVisit(t *testing.T) {
	c := newClass()
	c.join("ann/1")
	c.pass(30)
	c.room.Attendance.Stays[0].Estimated = true
	c.quiet("ann", 10)
	saved := c.room.Clone().ForBackup(nil, c.now)
	c.quiet("ann", 30)
	r := restoredRoom{Room: c.room.Clone()}
	r.take(t, saved)
	knownbug.Expect(t, "own-restore-lengthens-a-visit", func(t testing.TB) {
		if longer := r.Attendance.Stays[0].Until - c.room.Attendance.Stays[0].Until; longer > 0 {
			t.Errorf("the visit grew by %d ms: %s", longer, c.events())
		}
	})
}
