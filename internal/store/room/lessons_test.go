package room

import (
	"fmt"
	"slices"
	"testing"
)

// watchedClass has Bob as an observer.
func watchedClass() *class {
	c := newClass()
	c.room.Members[0].Role, c.room.Members[1].Role, c.room.Attendance.Named = Student, Observer, true
	return c
}

func TestAnObserverOrAssistantNeitherStartsNorProlongsALesson(t *testing.T) {
	for _, role := range []Role{Observer, Assistant} {
		t.Run(string(role), func(t *testing.T) { watchTwoLessons(t, role) })
	}
}

func watchTwoLessons(t *testing.T, role Role) {
	c := watchedClass()
	c.room.Members[1].Role = role
	c.join("bob/1")
	for lesson := range 2 {
		c.pass(60)
		c.join(fmt.Sprint("ann/", lesson))
		c.pass(40)
		c.leave(fmt.Sprint("ann/", lesson))
	}
	c.pass(16)
	writes := c.writes
	c.pass(60)
	want := "started 60, ann joined 60, bob joined 60, ann left 100, bob left 100, ended 100 [ann 60-100] [bob 60-100], " +
		"started 160, ann joined 160, bob joined 160, ann left 200, bob left 200, ended 200 [ann 160-200] [bob 160-200]"
	if got := c.events(); got != want || c.writes != writes {
		t.Errorf("%d writes after\n%s", c.writes-writes, got)
	}
	for i, e := range c.room.Outbox.Events {
		if lesson := c.room.Outbox.Events[i/7*7].At; e.Lesson != lesson || slices.ContainsFunc(e.Stays, func(s Stay) bool { return s.Lesson != lesson || s.Role != c.room.roleOf(s.Member) }) {
			t.Errorf("lesson %d has %+v", lesson, e)
		}
	}
}

func TestAStudentWhoBecomesAnObserverEndsTheLesson(t *testing.T) {
	c := watchedClass()
	c.join("ann/1")
	c.pass(40)
	c.write(func(r *Room) { r.Members[0].Role = Observer })
	c.pass(40)
	if got := c.events(); got != "started 0, ann joined 0, ann joined 40, ann left 40, ann left 40, ended 40 [ann 0-40] [ann 40-40]" {
		t.Error(got)
	}
}

func TestOlderVisitsAreGroupedIntoLessonsByTheirGaps(t *testing.T) {
	stay := func(from, until, lesson Millis) Stay {
		return Stay{From: from * 1000, Until: until * 1000, Lesson: lesson * 1000, Final: true}
	}
	var got [][3]int
	for _, l := range LessonsOf("maths", []Stay{stay(115, 120, 0), stay(1, 100, 0), stay(5, 10, 0), stay(136, 140, 0), stay(141, 150, 141), stay(140, 142, 136)}) {
		got = append(got, [3]int{int(l.ID.Started / 1000), int(l.Until / 1000), len(l.Stays)})
	}
	if !slices.Equal(got, [][3]int{{1, 120, 3}, {136, 142, 2}, {141, 150, 1}}) {
		t.Error(got)
	}
}

func TestAdjoiningPeriodsHaveEachMomentOnce(t *testing.T) {
	stays := []Stay{{From: 5, Until: 10}, {From: 8, Until: 15}, {From: 10, Until: 10}, {From: 20, Until: 30}}
	got := fmt.Sprint(ends(Within(stays, 0, 10)), ends(Within(stays, 10, 20)), ends(Within(stays, 20, 0)))
	if got != "[5 10 8 10] [10 15 10 10] [20 30]" {
		t.Error(got)
	}
}

func ends(stays []Stay) (all []Millis) {
	for _, s := range stays {
		all = append(all, s.From, s.Until)
	}
	return all
}
