package room

import (
	"slices"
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
	c.joinAfterStop(client, !diskShowsIt)
	c.pass(10)
	c.leave(client)
	c.pass(20)
	return slices.ContainsFunc(c.room.Outbox.Events, func(e Event) bool {
		isNew := slices.ContainsFunc(e.Stays, func(s Stay) bool { return s.Until > MillisOf(c.start)+15_000 })
		return e.Type == LessonEnded && isNew && slices.ContainsFunc(sent, func(old Event) bool { return old.Name == e.Name })
	})
}

// joinAfterStop is a join at a node that has started just now, with or without a disk.
func (c *class) joinAfterStop(client string, blind bool) {
	c.clients = append(c.clients, client)
	c.write(func(r *Room) {
		if r.AddClients([]string{client}); blind {
			r.SuspectStop(MillisOf(c.now))
		}
	})
}

func TestAQuickReturnToASnapshotBillsNobodyUnderAnOldID(t *testing.T) {
	for _, client := range []string{"bob/1", "ann/2"} {
		if reusesID(client, true) || reusesID(client, false) {
			t.Errorf("the bill of %s passes for a repeat", client)
		}
	}
	if reusesID("ann/1", true) {
		t.Error("the bill of a client that has missed the end passes for a repeat")
	}
	knownbug.Expect(t, "snapshot-reuses-bill-id", func(t testing.TB) {
		if reusesID("ann/1", false) {
			t.Error("with no disk, it does")
		}
	})
}

// The same bytes, after a plain restart of 5 s.
func TestALessonGoesOnThroughAStopOfNodesWithNoDisks(t *testing.T) {
	for clients, want := range map[string]string{
		"ann/1 bob/1": "0: ann tutor 0-35, bob student 0-35",
		"bob/2 ann/1": "0: ann tutor 0-35, bob student 0-15, bob student 15-35",
		"ann/2 bob/2": "0: ann tutor 0-15, bob student 0-15; 0: ann tutor 15-35, bob student 15-35",
	} {
		c := newLesson(Student)
		c.join("ann/1")
		c.join("bob/1")
		c.pass(10)
		c.move()
		c.now, c.clients = c.now.Add(5*time.Second), nil
		for client := range strings.FieldsSeq(clients) {
			c.joinAfterStop(client, true)
		}
		c.pass(20)
		if c.finishAll(); c.bills() != want || strings.Count(c.events(), "ended") != 1 {
			t.Errorf("with %s: %s, in %s", clients, c.bills(), c.events())
		}
		c.checkLessons(t)
		if again := c.room.BillsAgain(c.room.Attendance.Stays, 0); len(again) != 1+strings.Count(want, ";") {
			t.Errorf("with %s, they are made again as %+v", clients, again)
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
