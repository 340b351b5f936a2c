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
