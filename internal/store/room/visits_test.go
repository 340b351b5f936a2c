package room

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// newLesson has Ann as the tutor, and Bob in a role.
func newLesson(bob Role) *class {
	c := newClass()
	c.room.Attendance.Named, c.room.Revision = true, 1
	c.room.Members[0].Role, c.room.Members[1].Role = Tutor, bob
	return c
}

func (c *class) finishAll() {
	for _, client := range slices.Clone(c.clients) {
		c.leave(client)
	}
	c.pass(40)
}

// bills gives each one's visits, with their roles and in seconds.
func (c *class) bills() string {
	second := func(m Millis) int { return int(m.Time().Sub(c.start).Seconds()) }
	var all []string
	for _, e := range c.room.Outbox.Events {
		if e.Type != LessonEnded {
			continue
		}
		var visits []string
		for _, s := range e.Stays {
			visits = append(visits, fmt.Sprintf("%s %s %d-%d", s.Member, s.Role, second(s.From), second(s.Until)))
		}
		all = append(all, fmt.Sprint(second(e.Started), ": ", strings.Join(visits, ", ")))
	}
	return strings.Join(all, "; ")
}

// checkLessons wants each visit to lie in the lesson that bills it, and its member.joined to name that one.
func (c *class) checkLessons(t testing.TB) {
	t.Helper()
	joined := map[Stay]bool{}
	for _, e := range c.room.Outbox.Events {
		if e.Type == MemberJoined {
			joined[Stay{Member: e.Member, From: e.At, Lesson: e.Lesson}] = true
		}
		for _, s := range e.Stays {
			if e.Type == LessonEnded && (s.From < e.Started || s.Until > e.At || !joined[Stay{Member: s.Member, From: s.From, Lesson: e.Lesson}]) {
				t.Errorf("the lesson from %d to %d bills %+v", e.Started, e.At, s)
			}
		}
	}
}

func TestNoCallOfTheAPIBeginsALesson(t *testing.T) {
	admit := func(r *Room) { r.Members[1].Waiting = false }
	remove := func(r *Room) { r.Members[0].Waiting = true }
	for name, test := range map[string]struct {
		waits bool
		calls []func(*Room)
	}{
		"an admission after the end":     {true, []func(*Room){(*Room).EndLesson, admit}},
		"an admission with the end":      {true, []func(*Room){func(r *Room) { r.EndLesson(); admit(r) }}},
		"an admission to an empty class": {true, []func(*Room){remove, admit}},
		"a new role after the end":       {false, []func(*Room){(*Room).EndLesson, func(r *Room) { r.Members[1].Role = Student }}},
	} {
		c, want := newLesson(Observer), "0: ann tutor 0-100, bob observer 0-100"
		if test.waits {
			c.room.Members[1].Role, c.room.Members[1].Waiting, want = Student, true, "0: ann tutor 0-100"
		}
		c.join("ann/1")
		c.join("bob/1")
		c.pass(100)
		c.silent["ann"], c.silent["bob"] = true, true
		for _, call := range test.calls { // the record still lists both
			c.now = c.now.Add(50 * time.Millisecond)
			c.write(call)
		}
		if c.finishAll(); c.bills() != want {
			t.Errorf("%s: %s", name, c.bills())
		}
	}
}

func TestAnAdmissionThatALaggingRecordLetsThroughBeginsNoLesson(t *testing.T) {
	for isThere, want := range map[bool]string{
		false: "ann left 100, ended 100 [ann 0-100]",
		true:  "ann left 100, ended 100 [ann 0-100], started 130, bob joined 130, bob left 150, ended 150 [bob 130-150]",
	} {
		c := newLesson(Student)
		c.room.Members[1].Waiting, c.silent["bob"] = true, !isThere
		c.join("ann/1")
		c.join("bob/1")
		c.storeless = true
		c.pass(100)
		c.leave("ann/1")
		c.pass(30)
		c.write(func(r *Room) { r.Members[1].Waiting = false })
		c.storeless = false
		c.pass(20)
		if c.finishAll(); c.events() != "started 0, ann joined 0, "+want {
			t.Error(c.events())
		}
	}
}

func TestAnAdmissionToALessonThatGoesOnNeedsNoWriteOfItsOwner(t *testing.T) {
	c := newLesson(Student)
	c.room.Members[1].Waiting = true
	c.join("ann/1")
	c.join("bob/1")
	c.pass(109)
	c.write(func(r *Room) { r.Members[1].Waiting = false })
	writes := c.writes
	if c.pass(20); c.writes != writes || c.events() != "started 0, ann joined 0, bob joined 109" {
		t.Errorf("%d more writes, and %s", c.writes-writes, c.events())
	}
}

func TestAFailedJoinKeepsNoWatchersVisitGoing(t *testing.T) {
	c := newLesson(Observer)
	c.silent["ann"] = true
	c.join("ann/1")
	c.join("bob/1")
	for range 2 { // the same client tries again
		c.pass(9)
		c.write(func(r *Room) { r.Clients = []string{"bob/1"} })
		c.write(func(r *Room) { r.AddClients([]string{"ann/1"}) })
	}
	c.write(func(r *Room) { r.RemoveMember("bob") })
	c.leave("bob/1")
	c.pass(1)
	c.finishAll()
	c.checkLessons(t)
}

func TestAVisitHasOneRole(t *testing.T) {
	roles := []Role{Tutor, Student, Observer, Assistant}
	for _, first := range roles {
		for _, next := range slices.DeleteFunc(slices.Clone(roles), func(r Role) bool { return r == first }) {
			c := newLesson(first)
			c.join("ann/1")
			c.join("bob/1")
			c.pass(20)
			c.write(func(r *Room) { r.Members[1].Role = next })
			c.pass(30)
			if c.finishAll(); c.bills() != fmt.Sprintf("0: ann tutor 0-50, bob %s 0-20, bob %s 20-50", first, next) {
				t.Errorf("%s, then %s: %s", first, next, c.bills())
			}
		}
	}
}

func TestNewRolesForAWholeClassEndNoLesson(t *testing.T) {
	c := newLesson(Student)
	c.join("ann/1")
	c.join("bob/1")
	c.pass(20)
	c.write(func(r *Room) { r.Members[0].Role, r.Members[1].Role, r.Metadata = Student, Tutor, "next" })
	c.pass(30)
	if c.finishAll(); c.bills() != "0: ann tutor 0-20, bob student 0-20, ann student 20-50, bob tutor 20-50" {
		t.Error(c.bills())
	}
}

func TestTheNextBookingChangesNothingInAVisitThatIsOver(t *testing.T) {
	c := newLesson(Student)
	c.join("ann/1")
	c.join("bob/1")
	c.pass(20)
	c.leave("ann/1")
	c.leave("bob/1")
	c.pass(5)
	c.write(func(r *Room) { r.Record = true })
	c.write(func(r *Room) { r.Members[0].Role, r.Members[1].Role = Student, Tutor })
	if c.finishAll(); c.bills() != "0: ann tutor 0-20, bob student 0-20" || c.room.Attendance.Stays[0].Recorded {
		t.Error(c.bills(), c.room.Attendance.Stays)
	}
}

func TestAWatchersVisitEndsWithTheClasssTime(t *testing.T) {
	for name, bar := range map[string]func(*class){
		"the end":   func(c *class) { c.write((*Room).EndLesson) },
		"the bell":  func(c *class) { c.room.Closes = c.now },
		"a removal": func(c *class) { c.write(func(r *Room) { r.RemoveMember("bob") }) },
		"a leave":   func(*class) {},
	} {
		for _, shutsHerLaptop := range []bool{false, true} {
			c := newLesson(Observer)
			c.join("ann/1")
			c.join("bob/1")
			c.pass(5)
			if c.silent["ann"] = shutsHerLaptop; !shutsHerLaptop {
				c.leave("ann/1")
			}
			c.pass(13)
			bar(c)
			c.leave("bob/1")
			c.pass(1)
			if c.finishAll(); c.bills() != "0: ann tutor 0-5, bob observer 0-5" {
				t.Errorf("%s, shut %v: %s", name, shutsHerLaptop, c.bills())
			}
		}
	}
}

func (c *class) spanAs(role Role, member string, from, until Millis) Span {
	s := c.span(member, from, until)
	s.Role = role
	return s
}

func TestAWatchersLateTimeIsBilledAsFarAsTheClasssReaches(t *testing.T) {
	c := newLesson(Observer)
	c.pass(50)
	c.join("ann/1")
	c.join("bob/1")
	c.pass(50)
	c.finishAll()
	c.pass(100)
	alone := c.spanAs(Observer, "bob", 0, 200)
	if spans, _ := c.room.Unbilled(c.entry(Hearing{Spans: []Span{alone}})); len(spans) > 0 {
		t.Errorf("a book keeps %v for time outside the lesson", spans)
	}
	for range 2 {
		c.addLate(alone, c.spanAs(Tutor, "ann", 50, 140))
	}
	if c.bills() != "50: ann tutor 50-100, bob observer 50-100; 50: ann tutor 100-140, bob observer 100-140" {
		t.Error(c.bills())
	}
	c.checkLessons(t)
}

// Ann is on a relay that is cut off. Bob is on its heir, where a later lesson has had only a failed join.
func TestAWatcherIsNotBilledBesideAClassOnAnotherRelay(t *testing.T) {
	c := newLesson(Observer)
	c.join("ann/1")
	c.pass(60)
	c.finishAll()
	alone := c.spanAs(Observer, "bob", 30, 60)
	alone.Lesson = alone.From - 1000
	if c.addLate(alone); c.billed("bob") > 0 {
		t.Error(c.bills())
	}
}

func TestAWatchersLateTimeWaitsForTheClassToBeHeard(t *testing.T) {
	c := newLesson(Observer)
	c.join("ann/1")
	c.pass(100)
	waiting := c.addLate(c.spanAs(Observer, "bob", 20, 60))
	c.finishAll()
	if left := c.addLate(waiting...); len(left) > 0 || c.bills() != "0: ann tutor 0-100; 0: bob observer 20-60" {
		t.Error(left, c.bills())
	}
}

func TestLateTimeGoesToTheLessonOfItsStart(t *testing.T) {
	for want, late := range map[string][2]Millis{
		"101: bob student 106-140": {106, 140},
		"50: bob student 50-140":   {48, 140},
		"50: bob student 60-140":   {60, 140},
		"10: bob student 10-45":    {10, 45},
		"130: bob student 130-140": {130, 140},
	} {
		c := newLesson(Student)
		c.pass(50)
		c.join("ann/1")
		c.pass(50)
		c.write((*Room).EndLesson)
		c.leave("ann/1")
		c.pass(1)
		c.join("ann/2")
		c.pass(5)
		c.finishAll()
		c.addLate(c.spanAs(Student, "bob", late[0], late[1]))
		if c.checkLessons(t); c.bills() != "50: ann tutor 50-100; 101: ann tutor 101-106; "+want {
			t.Error(c.bills())
		}
	}
}

func TestLateTimeKeepsItsRoles(t *testing.T) {
	c := newLesson(Tutor)
	c.pass(100)
	if c.addLate(c.spanAs(Student, "bob", 10, 30), c.spanAs(Tutor, "bob", 31, 50)); c.bills() != "10: bob student 10-30, bob tutor 31-50" {
		t.Error(c.bills())
	}
}

func TestAVisitThatTheStoreMissedEndsAtItsMembersNewRole(t *testing.T) {
	c := newLesson(Tutor)
	c.pass(100)
	spans := []Span{c.spanAs(Student, "bob", 10, 30), c.spanAs(Tutor, "bob", 31, 50)}
	if c.write(func(r *Room) { r.Observe(Presence{Hearing: Hearing{Spans: spans}}, c.now) }); c.bills() != "10: bob student 10-30, bob tutor 31-50" {
		t.Error(c.bills())
	}
}

func TestALeaveKeepsItsIDThroughARaiseOfTheVersion(t *testing.T) {
	c := newClass()
	c.join("ann/1")
	c.join("bob/1")
	c.pass(5)
	c.room.Outbox.Events = nil
	before := c.backup()
	c.write(func(r *Room) { r.Attendance.NameLessons() })
	after := c.backup()
	c.finishAll()
	for _, saved := range []Room{before, after} {
		if got := saved.LastEvents().Events; !slices.EqualFunc(got, c.room.Outbox.Events, func(a, b Event) bool { return a.Name == b.Name }) {
			t.Errorf("a restore sends %+v, and the room %+v", got, c.room.Outbox.Events)
		}
	}
}

// A relay was cut off with its class, and becomes the owner again by a join.
func TestTimeBeforeTheRunningLessonIsAnothers(t *testing.T) {
	c := newLesson(Student)
	c.clients, c.storeless = []string{"ann/1"}, true
	c.pass(80)
	c.storeless = false
	c.join("bob/1")
	c.pass(20)
	c.finishAll()
	if c.addLate(c.truth.Spans...); c.bills() != "80: bob student 80-100, ann tutor 80-100; 0: ann tutor 0-80" {
		t.Error(c.bills())
	}
}

func TestLateTimeJoinsNoLaterLessonBeforeLessonsHaveIDs(t *testing.T) {
	c := newLesson(Observer)
	c.room.Attendance.Named = false
	for _, client := range []string{"ann/1", "ann/2"} {
		c.join(client)
		c.pass(20)
		if client == "ann/1" {
			c.write((*Room).EndLesson)
			c.leave(client)
			c.pass(1)
		}
	}
	c.addLate(c.spanAs(Observer, "bob", 5, 15))
	if c.finishAll(); c.bills() != "0: ann tutor 0-20; 21: ann tutor 21-41" {
		t.Error(c.bills())
	}
}

// A relay that is cut off goes on with the lesson.
func TestLateTimeCountsAgainOnceARoomOpens(t *testing.T) {
	c := newLesson(Student)
	c.join("ann/1")
	c.pass(20)
	c.write(func(r *Room) { r.Opens = c.now.Add(5 * time.Second) })
	c.finishAll()
	if c.addLate(c.spanAs(Tutor, "ann", 0, 50)); c.bills() != "0: ann tutor 0-20; 0: ann tutor 25-50" {
		t.Error(c.bills())
	}
}

func TestAJoinNamesItsOwnLessonThoughTheLastIsNotSettled(t *testing.T) {
	c := newLesson(Student)
	c.join("ann/1")
	c.pass(20)
	c.write((*Room).EndLesson)
	c.leave("ann/1")
	c.now = c.now.Add(100 * time.Millisecond)
	c.join("bob/1")
	c.pass(20)
	if c.finishAll(); c.bills() != "0: ann tutor 0-20; 20: bob student 20-40" {
		t.Error(c.bills())
	}
	c.checkLessons(t)
}

// Ann has left, and the record still has her visit open.
func TestAJoinNamesItsOwnLessonThoughTheRecordLags(t *testing.T) {
	c := newLesson(Student)
	c.join("ann/1")
	c.storeless = true
	c.pass(20)
	c.leave("ann/1")
	c.pass(30)
	c.storeless = false
	c.join("bob/1")
	c.pass(20)
	if c.finishAll(); c.bills() != "0: ann tutor 0-20; 50: bob student 50-70" {
		t.Error(c.bills())
	}
	c.checkLessons(t)
}

func TestAClockThatIsBehindLeavesNoAdmissionAfterItsLessonsEnd(t *testing.T) {
	c := newLesson(Student)
	c.room.Members[1].Waiting, c.silent["bob"] = true, true
	c.join("ann/1")
	c.join("bob/1")
	c.pass(20)
	c.write(func(r *Room) { r.Members[1].Waiting = false })
	c.now = c.now.Add(-200 * time.Millisecond)
	c.write((*Room).EndLesson)
	if c.finishAll(); c.bills() != "0: ann tutor 0-20, bob student 20-20" {
		t.Error(c.bills())
	}
	c.checkLessons(t)
}

// The owner is lost, so the old visits are finished from its book before anyone observes the new ones.
func TestNewRolesThatNoOwnerHasObservedKeepTheLessonAndItsBill(t *testing.T) {
	c := newLesson(Student)
	c.join("ann/1")
	c.pass(20)
	c.move()
	c.write(func(r *Room) { r.Members[0].Role = Student })
	c.write(func(r *Room) { r.Release(); r.Owner = "r2" })
	c.pass(20)
	if c.finishAll(); c.bills() != "0: ann tutor 0-20, ann student 20-40" {
		t.Error(c.bills())
	}
}
