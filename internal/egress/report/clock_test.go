package report

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/archive"
)

func TestALoneNodeWhoseClockJumpsKeepsItsReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, c := startRelays(t, nil, nil)
		c.teach(10 * time.Second)
		for _, r := range []*relay{a, b, c} {
			r.stop()
		}
		c.sweep(t.Context())
		before := countParts(c.places()[0])
		c.config.Now = func() time.Time { return time.Now().Add(365 * day) }
		c.sweep(t.Context())
		if after := countParts(c.places()[0]); after < before || before == 0 {
			t.Errorf("%d of its %d parts are left", after, before)
		}
	})
}

func TestADisksNotesOfDatedErasuresGoAfterTheReportsThatTheyVoid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startInZones(t, nil, nil, "")[0]
		notes := archive.ReportNotes.Of("maths")
		must(0, r.config.Disk.Create(t.Context(), fmt.Sprint(notes, time.Now().UnixMilli()), nil))
		r.stop()
		for _, want := range []int{1, 0} {
			time.Sleep(r.config.Keep + day)
			r.sweep(t.Context())
			if left := must(r.config.Disk.Files(t.Context(), notes)); len(left) != want {
				t.Errorf("it has %v, want %d", left, want)
			}
		}
	})
}
