package room

import (
	"encoding/json"
	"strings"
	"testing"
	"time"
)

// Bob is first heard in his third role, by a clock that is behind the change's.
func TestAPacketInTheNextRoleLengthensNoVisit(t *testing.T) {
	c := newLesson(Observer)
	c.silent["bob"] = true
	c.join("ann/1")
	c.join("bob/1")
	c.pass(2)
	c.write(func(r *Room) { r.Members[1].Role = Student })
	c.pass(2)
	c.write(func(r *Room) { r.Members[1].Role = Tutor })
	c.now = c.now.Add(-100 * time.Millisecond)
	clear(c.silent)
	c.listen()
	c.now = c.now.Add(100 * time.Millisecond)
	c.pass(6)
	if c.finishAll(); !strings.Contains(c.bills(), "bob student 2-2,") {
		t.Error(c.bills())
	}
	c.checkLessons(t)
}

// Bob gets two roles in one millisecond, and the second change also sends Ann to wait.
func TestTwoRolesInOneInstantLeaveNoVisitAfterItsLessonsEnd(t *testing.T) {
	c := newLesson(Student)
	c.join("ann/1")
	c.join("bob/1")
	c.pass(20)
	c.write(func(r *Room) { r.Members[1].Role = Observer })
	c.write(func(r *Room) { r.Members[0].Waiting, r.Members[1].Role = true, Student })
	c.pass(10)
	if c.finishAll(); strings.Count(c.events(), "ended") != 1 {
		t.Error(c.events())
	}
}

// Ann is an observer for 5 s, with no class. A standby has missed both changes.
func TestAVisitInAnotherRoleEndsNoBar(t *testing.T) {
	c := newLesson(Student)
	c.join("ann/1")
	c.pass(20)
	for _, role := range []Role{Observer, Tutor} {
		c.heard.Cut("ann", MillisOf(c.now))
		c.write(func(r *Room) { r.Members[0].Role = role })
		c.pass(5)
	}
	c.finishAll()
	if c.addLate(c.spanAs(Tutor, "ann", 0, 30)); c.billed("ann") > 26*time.Second {
		t.Error(c.bills())
	}
}

// A stop of 12 s has split the lesson. Bob's first packet after it was in the next, where only a late book has his time.
func TestAShortGapCarriesNoLateTimeIntoTheLessonBefore(t *testing.T) {
	c := newLesson(Student)
	c.join("bob/1")
	c.pass(10)
	c.leave("bob/1")
	c.write(func(r *Room) { r.Observe(c.presence(), c.now); r.Clients = nil; r.settleAll() })
	c.pass(12)
	c.join("ann/1")
	c.pass(30)
	c.finishAll()
	if c.addLate(c.spanAs(Student, "bob", 23, 50)); c.bills() != "0: bob student 0-10; 22: ann tutor 22-52; 22: bob student 23-50" {
		t.Error(c.bills())
	}
}

// The owner is cut off at 10 s, and hears nothing more. Its heir serves Ann until it dies, and the store has only the first owner's book.
func TestTheSilenceAtAFormerOwnerGivesNoVisitAnExactEnd(t *testing.T) {
	for _, hasMoved := range []bool{false, true} {
		c := newLesson(Student)
		c.join("ann/1")
		c.pass(10)
		c.book, c.heard = c.heard, Hearing{}
		c.now = c.now.Add(time.Minute)
		c.book.WatchIsolated(c.room.Epoch, MillisOf(c.start)+10_000, MillisOf(c.now))
		if c.clients = nil; hasMoved {
			c.write(func(r *Room) { r.Promote("r2", r.Epoch+1) })
		}
		if c.write((*Room).Release); strings.HasSuffix(c.events(), "[ann 0-10~]") != hasMoved {
			t.Errorf("moved %t: %s", hasMoved, c.events())
		}
	}
}

// An earlier program took in Bob's admission 21 s after the lesson was over, and billed that with its true end.
func TestAStoredVoidVisitLengthensNoLesson(t *testing.T) {
	var saved Room
	if err := json.Unmarshal([]byte(`{"v": 4, "id": "maths", "attendance": {"stays": [
		{"m": "ann", "role": "tutor", "lesson": 1000, "from": 1000, "until": 9000, "bill": "1000_end", "final": true},
		{"m": "bob", "role": "student", "lesson": 1000, "from": 30000, "until": 30000, "admitted": true, "void": true, "bill": "1000_end", "final": true}]}}`), &saved); err != nil {
		t.Fatal(err)
	}
	stays := saved.Attendance.Stays
	if at := saved.BillsAgain(stays, 0)[0].Events[0].At; at != 9000 {
		t.Errorf("a repeat of its bill is dated %d", at)
	}
	for how, stays := range map[string][]Stay{"stored": stays, "restored": toRestore(stays)} {
		if lesson := LessonsOf("maths", stays)[0]; lesson.Until != 9000 || len(lesson.Stays) != 2 {
			t.Errorf("%s, it is %+v", how, lesson)
		}
	}
}

// From 10 s Bob reaches only a standby that has no store. His owner hears nothing, and takes two changes of his role.
func TestAnEmptyVisitLetsNoStandbyOverruleAnOwnerThatListened(t *testing.T) {
	c := newLesson(Student)
	c.join("ann/1")
	c.join("bob/1")
	c.pass(10)
	c.silent["bob"] = true
	for _, role := range []Role{Observer, Student} {
		c.pass(3)
		c.write(func(r *Room) { r.Members[1].Role = role })
	}
	c.pass(60)
	c.finishAll()
	want := c.bills()
	c.write(func(r *Room) { r.AddLate(Entry{Hearing: Hearing{Spans: []Span{c.spanAs(Student, "bob", 0, 50)}}}) })
	if c.bills() != want {
		t.Errorf("%s became %s", want, c.bills())
	}
}
