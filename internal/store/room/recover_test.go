package room

import (
	"testing"
	"time"
)

func TestADamagedPageHoldsBackOnlyTheBillsOfLostHistoryThatCouldRepeatIt(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		c := newClass()
		c.room.Attendance.Named, c.room.Attendance.Pages = true, 1
		c.join("ann/1")
		c.pass(10)
		c.room.Suspend(MillisOf(c.now), MillisOf(c.now))
		c.room.Consult(Known{Damaged: damaged})
		bills, _, doubtful := c.room.Recover([]Entry{c.entry(Hearing{Life: c.room.Life(), Spans: []Span{c.span("bob", -500, -400), c.span("ann", 0, 30)}})})
		c.room.Outbox.Events = nil
		for _, b := range bills {
			c.room.Outbox.Events = append(c.room.Outbox.Events, b.Events...)
		}
		want := "started 0, ann left 30, ended 30 [ann 0-30]"
		if !damaged {
			want = "started -500, bob joined -500, bob left -400, ended -400 [bob -500--400], " + want
		}
		if c.events() != want || (len(doubtful) == 1) != damaged {
			t.Errorf("damaged %t: %s, and %+v is doubtful", damaged, c.events(), doubtful)
		}
	}
}

func TestAHeartbeatFromAClockThatWasAheadSuspendsNoLaterLesson(t *testing.T) {
	c := newClass()
	now := MillisOf(c.now)
	lost, isNews := Heartbeats{"r1": {At: now - 1}}.Lost(Heartbeat{Relay: "r1", At: now.add(time.Hour)}, now)
	c.pass(1)
	c.join("ann/1")
	if c.room.Suspend(lost.Until, now); !isNews || c.room.Attendance.Started == 0 {
		t.Errorf("it has lost %+v, and the attendance is %+v", lost, c.room.Attendance)
	}
}

func TestTheTakeOfASuspendedLessonLastsUntilThen(t *testing.T) {
	c := newClass()
	c.join("ann/1")
	c.room.Record, c.room.Take = true, Take{Started: MillisOf(c.now)}
	before, later := c.room.Clone(), c.now.Add(time.Hour)
	c.room.Suspend(MillisOf(later), MillisOf(later))
	if ended := c.room.TrackTake(&before, later); ended.Ended != MillisOf(later) {
		t.Errorf("it is %+v", ended)
	}
}

// The lesson began in an outage, so no disk has its number.
func TestALessonWithNoIDInARoomThatTheSnapshotLacksIsDoubtful(t *testing.T) {
	c := newClass()
	e := NewEntry(c.room)
	e.Spans, e.Since = []Span{c.span("ann", 10, 40)}, MillisOf(c.start)
	if bills, _, doubtful := (Room{ID: e.Room, Identity: e.Identity}).Recover([]Entry{e}); len(bills) > 0 || len(doubtful) != 1 {
		t.Errorf("it bills %+v, and %+v is doubtful", bills, doubtful)
	}
}
