package room

import (
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

// reusesID reports whether a client's bill passes for a repeat, if it is the first to join after a quick return to a snapshot.
func reusesID(client string, diskShowsIt bool) bool {
	c := newClass()
	c.join("ann/1")
	c.pass(10)
	c.move()
	snapshot := c.room.Clone()
	c.write((*Room).Close)
	c.pass(5)
	sent := c.room.Outbox.Events
	if c.room, c.clients, c.heard = snapshot, nil, (Hearing{}); diskShowsIt {
		c.write(func(r *Room) { r.Suspend(MillisOf(c.now), MillisOf(c.now)) })
	}
	c.join(client)
	c.pass(10)
	c.leave(client)
	c.pass(20)
	events := c.room.Outbox.Events
	return events[len(events)-1].Name == sent[len(sent)-1].Name
}

func TestAQuickReturnToASnapshotBillsNobodyUnderAnOldID(t *testing.T) {
	check := func(t testing.TB, diskShowsIt bool) {
		for _, client := range []string{"bob/1", "ann/2", "ann/1"} {
			if reusesID(client, diskShowsIt) {
				t.Errorf("the bill of %s passes for a repeat", client)
			}
		}
	}
	check(t, true)
	knownbug.Expect(t, "snapshot-reuses-bill-id", func(t testing.TB) { check(t, false) })
}

func TestAVisitThatRanOnWithNoStoreAndNoDiskIsBilled(t *testing.T) {
	c := newClass()
	c.join("ann/1")
	c.pass(8)
	c.book, c.storeless = c.heard.Clone(), true
	c.pass(32)
	c.move()
	c.clients, c.storeless, c.now = nil, false, c.now.Add(time.Minute)
	if c.pass(1); !strings.Contains(c.events(), "~]") {
		t.Error("it is not marked:", c.events())
	}
	knownbug.Expect(t, "stop-ends-a-visit-as-exact", func(t testing.TB) {
		if !strings.HasSuffix(c.events(), "[ann 0-40~]") {
			t.Error(c.events())
		}
	})
}

func TestAReadHasTheLessonBeforeOneThatIsNotStoredYet(t *testing.T) {
	r := Room{Members: []Member{{ID: "ann"}}}
	r.Attendance = Attendance{Observed: 25_000, Stays: []Stay{{Member: "ann", From: 1000, Until: 10_000, Final: true}}}
	back := Presence{Clients: []string{"ann/1"}, Hearing: Hearing{Spans: []Span{{Member: "ann", From: 30_000, Until: 31_000}}}}
	if stays := r.StaysAt(back, time.UnixMilli(31_000)); len(stays) != 2 {
		t.Errorf("it has %+v", stays)
	}
}
