package room

import (
	"testing"
	"time"
)

// Ann's relay is cut off at 10 s, and serves her until 60 s. A call that bars her is stored at 12 s, and is pending all that time.
func TestTimeServedWhileACallIsPendingIsBilledWholeInItsLesson(t *testing.T) {
	for name, call := range map[string]func(*Room){
		"end":       (*Room).EndLesson,
		"deletion":  (*Room).Close,
		"removal":   func(r *Room) { r.Members = r.Members[1:] },
		"send back": func(r *Room) { r.Members[0].Waiting = true },
	} {
		c := newClass()
		c.room.Attendance.Named, c.room.Revision = true, 7
		c.join("ann/1")
		c.pass(10)
		c.silent["ann"] = true
		c.pass(2)
		c.write(call)
		c.pass(60)
		c.addLate(c.span("ann", 0, 60))
		if lessons := LessonsOf(c.room.ID, append(StaysIn(c.room.Attendance.NewPages), c.room.Attendance.Stays...)); c.billed("ann") != time.Minute || len(lessons) != 1 {
			t.Errorf("%s: %s", name, c.events())
		}
	}
}

// Likewise, but her connection lasts only until 25 s. She has used it until then, or has moved to the heir before or after the call.
func TestAShortTimeServedWhileACallIsPendingIsBilled(t *testing.T) {
	for served, want := range map[Millis]time.Duration{25: 25 * time.Second, 20: 20 * time.Second, 11: 10 * time.Second} {
		c := newClass()
		c.room.Attendance.Named, c.room.Revision = true, 7
		c.join("ann/1")
		c.pass(10)
		c.silent["ann"] = true
		c.pass(2)
		c.write((*Room).EndLesson)
		c.pass(60)
		heard := c.span("ann", 0, 25)
		heard.Served = c.span("ann", 0, served).Until
		if c.addLate(heard); c.billed("ann") != want {
			t.Errorf("served until %d s: %s", served, c.events())
		}
	}
}

// Her owner keeps the room, so nothing else shows that it knows more. The room is deleted as soon as that has billed.
func TestTimeServedWhileACallIsPendingOutlastsTheRoom(t *testing.T) {
	c := newClass()
	c.room.Attendance.Named, c.room.Revision = true, 7
	c.join("ann/1")
	c.storeless = true
	c.pass(12)
	c.write((*Room).EndLesson)
	c.pass(8)
	c.leave("ann/1")
	c.heard.Spans[0].Served, c.storeless = MillisOf(c.now), false
	e := NewEntry(c.room)
	e.Spans, e.Owned = c.heard.Clone().Spans, []Span{c.span("", 0, 20)}
	c.pass(1)
	m := c.endLife((*Room).Delete)
	if m == nil {
		t.Fatal("it leaves no remains")
	}
	if late, _ := m.AddLate(e); c.billed("ann") != 12*time.Second || lengthBilled(late) != 8000 {
		t.Errorf("it bills %s, and then %+v", c.events(), late.Events)
	}
}

// After a stop of all nodes, the owner holds late time back until the others have started.
func TestARoomWhoseOwnerWithholdsTimeLeavesRemains(t *testing.T) {
	for _, withheld := range []bool{false, true} {
		c := newLesson(Student)
		c.join("ann/1")
		c.pass(10)
		c.finishAll()
		c.write(func(r *Room) { r.Observe(Presence{Withheld: withheld}, c.now) })
		if m := c.endLife((*Room).Delete); m != nil != withheld {
			t.Errorf("withheld %t: it leaves %+v", withheld, m)
		}
	}
}

// Her relay serves her until 60 s, though the room is deleted at 10 s and restored at 14 s.
func TestTheNextLifesMembersLeaveNoHoleInLateTime(t *testing.T) {
	c := newClass()
	c.room.Attendance.Named = true
	saved := c.backup()
	c.join("ann/1")
	c.pass(10)
	e := NewEntry(c.room)
	e.Spans, e.Owned = []Span{c.span("ann", 0, 60)}, []Span{c.span("", 0, 60)}
	c.write(func(r *Room) {
		r.Observe(Presence{Clients: c.clients, Hearing: Hearing{Spans: []Span{c.span("ann", 0, 10)}}}, c.now)
	})
	c.write((*Room).Close)
	c.now = c.now.Add(4 * time.Second)
	m := c.endLife(func(r *Room) { r.Restore(saved, c.now, 0) })
	if late, _ := m.AddLate(e); lengthBilled(late) != 50_000 {
		t.Errorf("it bills %+v", late.Events)
	}
}

// The next lesson moves Ann's first visit to a page before her relay's book has seen it in the record.
func TestADeletionKeepsTheVisitsThatHaveJustLeftTheRecord(t *testing.T) {
	for seconds, leaves := range map[int]bool{3: true, 120: false} {
		c := newClass()
		c.room.Attendance.Named, c.room.Revision = true, 7
		c.join("ann/1")
		c.pass(10)
		e := NewEntry(c.room)
		e.Spans, e.Owned = []Span{c.span("ann", 0, 10)}, []Span{c.span("", 0, 10)}
		c.write((*Room).EndLesson)
		c.leave("ann/1")
		c.pass(1)
		c.join("bob/1")
		c.pass(seconds)
		c.leave("bob/1")
		c.pass(20)
		m := c.endLife((*Room).Delete)
		if m != nil != leaves {
			t.Fatalf("after %d s it leaves %+v", seconds, m)
		}
		if leaves {
			if late, rest := m.AddLate(e); len(late.Events)+len(rest) > 0 {
				t.Errorf("it bills %+v, and doubts %+v", late.Events, rest)
			}
		}
	}
}
