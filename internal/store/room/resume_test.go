package room

import (
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

// reusesID reports whether a client's bill passes for a repeat, if it is the first to join after a quick return to a snapshot.
func reusesID(client string) bool {
	c := newClass()
	c.join("ann/1")
	c.pass(10)
	c.move()
	snapshot := c.room.Clone()
	c.write((*Room).Close)
	c.pass(5)
	sent := c.room.Outbox.Events
	c.room, c.clients, c.heard = snapshot, nil, Hearing{}
	c.write(func(r *Room) { r.EndStoppedLesson(r.Clone(), Presence{}, []string{client}, c.now, c.now) })
	c.join(client)
	c.pass(10)
	c.leave(client)
	c.pass(20)
	events := c.room.Outbox.Events
	return events[len(events)-1].Name == sent[len(sent)-1].Name
}

func TestAQuickReturnToASnapshotBillsNobodyUnderAnOldID(t *testing.T) {
	if reusesID("bob/1") || reusesID("ann/2") {
		t.Error("a newcomer's bill passes for a repeat")
	}
}

func TestAClientThatMissedItsLessonsEndIsNotBilledUnderItsID(t *testing.T) {
	knownbug.Expect(t, "snapshot-reuses-bill-id", func(t testing.TB) {
		if reusesID("ann/1") {
			t.Error("her bill passes for a repeat")
		}
	})
}

func TestANewcomerEndsNoLessonThatHasRunSinceItsNodeStarted(t *testing.T) {
	for name, c := range map[string]struct {
		stay   Stay
		booked Millis
		ends   bool
	}{
		"heard before":           {Stay{Until: 5000, Opened: 1}, 59_000, true},
		"heard since":            {Stay{Until: 61_000, Opened: 1}, 0, false},
		"heard since, by a book": {Stay{Until: 5000, Opened: 1}, 61_000, false},
		"joined since":           {Stay{Until: 5000, Opened: 61_000}, 0, false},
	} {
		r := New("maths", Millis(0).Time())
		_ = r.SetMember("ann", "", Student)
		c.stay.Member, c.stay.From = "ann", 1
		r.Attendance = Attendance{Started: 1, Stays: []Stay{c.stay}}
		r.Consult(Known{Entries: []Entry{{Hearing: Hearing{Spans: []Span{{Member: "ann", From: 1, Until: c.booked}}}}}})
		r.EndStoppedLesson(r.Clone(), Presence{}, []string{"ann/reloaded"}, Millis(60_000).Time(), Millis(62_000).Time())
		if ended := r.Attendance.Started == 0; ended != c.ends || ended && r.Attendance.Stays[0].Until != c.booked {
			t.Errorf("%s: the attendance is %+v", name, r.Attendance)
		}
	}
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
