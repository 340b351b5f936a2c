package room

import (
	"slices"
	"testing"
	"time"
)

func TestABackupBillsTheLateTimeOfALessonThatHasEnded(t *testing.T) {
	r := Room{ID: "maths", Attendance: Attendance{Stays: []Stay{{Member: "ann", Lesson: 1000, From: 1000, Until: 11000, Final: true, Bill: "1000_end"}}}}
	book := Entry{Room: r.ID, Hearing: Hearing{Spans: []Span{{Member: "ann", From: 1000, Until: 41000, Ended: true}}}}
	book.Own(1000, 41000)
	saved := r.ForBackup(Known{Entries: []Entry{book}, Events: true, Named: true})
	if stays := saved.Attendance.Stays; len(stays) != 2 {
		t.Fatalf("the backup has %+v", stays)
	}
	if got := saved.LastEvents().Events; len(got) != 3 || !got[2].Further || got[2].Lesson != 1000 || got[2].Stays[0].From != 11000 || got[2].At != 41000 {
		t.Errorf("a restore sends %+v of the second visit", got)
	}
}

// A member of the store stops in the first lesson. The book has only the second, since the first has been billed.
func TestADiskThatMissedALessonsEndBillsTheNextUnderItsOwnID(t *testing.T) {
	c := newLesson(Student)
	c.join("ann/1")
	c.pass(10)
	disk, stored := c.room.Clone(), c.entry(c.heard)
	c.write((*Room).EndLesson)
	c.leave("ann/1")
	c.pass(3)
	c.join("ann/2")
	c.join("bob/1")
	c.pass(20)
	book := NewEntry(c.room)
	book.Spans, book.Lessons = []Span{c.spanAs(Tutor, "ann", 13, 33), c.spanAs(Student, "bob", 13, 33)}, []Begun{c.room.Running()}
	book.Own(book.Spans[0].From, book.Spans[0].Until)
	c.finishAll()
	names := func() (all []string) {
		for _, e := range c.room.Outbox.Events {
			if e.Type == LessonEnded {
				all = append(all, e.Name)
			}
		}
		return all
	}
	want, wantNames := c.bills(), names()
	saved := disk.ForBackup(Known{Entries: []Entry{stored, book}, Events: true, Named: true})
	c.room.Outbox.Events = saved.LastEvents().Events
	if c.bills() != want || !slices.Equal(names(), wantNames) || len(LessonsOf("", saved.Attendance.Stays)) != 2 {
		t.Errorf("the rebuild bills %s as %q, and the lost store %s as %q", c.bills(), names(), want, wantNames)
	}
}

// The backup lacks Ann's last 4 s, which the deleted room has billed. She is back 10 s after that backup, at a relay that is then cut off.
func TestLateTimeOfARestoredRoomContinuesNoRestoredVisit(t *testing.T) {
	c := newClass()
	c.room.Attendance.Named = true
	c.join("ann/1")
	c.pass(40)
	c.write(func(r *Room) { r.Observe(c.presence(), c.now) })
	saved := c.backup()
	c.pass(4)
	c.write(func(r *Room) { r.Closed, r.Members = true, nil })
	c.leave("ann/1")
	c.pass(1)
	c.write(func(r *Room) { r.Restore(saved, c.now, 0) })
	c.pass(5)
	c.join("ann/2")
	c.silent["ann"] = true
	c.leave("ann/2")
	c.pass(60)
	if c.addLate(c.span("ann", 50, 80)); c.billed("ann").Round(time.Second) != 74*time.Second {
		t.Error(c.events())
	}
}
