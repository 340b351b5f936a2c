package room

import (
	"maps"
	"slices"
)

// billLate gives each of some finished stays to the lesson of its start, or else begins one with it. It reports whether it has billed any.
func (r *Room) billLate(added, stored []Stay) bool {
	a := &r.Attendance
	lessons := slices.DeleteFunc(LessonsOf(r.ID, stored), func(l Lesson) bool { return !l.Running && l.Until < r.Began }) // a restore has brought those
	if !a.Named {                                                                                                         // nothing would show the application that two bills are of one lesson
		lessons = slices.DeleteFunc(lessons, func(l Lesson) bool { return !l.Running })
		for i := range lessons { // gaps alone may have joined it to an earlier one
			lessons[i].ID.Started = a.Started
		}
	}
	known, bills := len(lessons), map[int][]Stay{}
	for _, s := range added {
		if s.Role.Watches() {
			continue
		}
		i := lessonAt(lessons, s.From)
		if i < 0 {
			i, lessons = len(lessons), append(lessons, Lesson{ID: LessonID{r.ID, s.From}})
		}
		s.From = max(s.From, lessons[i].ID.Started)
		lessons[i].Until, bills[i] = max(lessons[i].Until, s.Until), append(bills[i], s.after(stored))
	}
	for _, s := range added {
		for i := 0; s.Role.Watches() && i < len(lessons); i++ {
			if part, isIn := lessons[i].clip(s); isIn {
				bills[i] = append(bills[i], part.after(stored))
				s.From = part.Until // two lessons overlap if two relays served the room
			}
		}
	}
	var paged []Stay
	for _, i := range slices.Sorted(maps.Keys(bills)) {
		if !lessons[i].Running {
			paged = append(paged, r.sendBill(lessons[i].ID.Started, InOrder(bills[i]), i < known)...)
			continue
		}
		for _, s := range bills[i] {
			r.addStay(s)
			r.finish(len(a.Stays) - 1)
		}
	}
	a.addPage(paged)
	return len(bills) > 0
}

// lessonAt returns the place of the last lesson that had begun by a time, and had not been over for LeaveAfter, or -1.
// Failing that, it takes one that began only as much later as clocks and delays explain.
func lessonAt(lessons []Lesson, at Millis) int {
	found := -1
	for _, by := range []Millis{at, at.add(accuracy)} {
		for i, l := range lessons {
			ran := l.ID.Started <= by && (l.Running || at <= l.Until.add(LeaveAfter))
			if ran && (found < 0 || l.ID.Started > lessons[found].ID.Started) {
				found = i
			}
		}
		if found >= 0 {
			break
		}
	}
	return found
}

// clip cuts a watcher's stay to the lesson's time, and reports whether enough of it is left.
func (l Lesson) clip(s Stay) (_ Stay, isIn bool) {
	s.From, s.Until = max(s.From, l.ID.Started), min(s.Until, l.Until)
	return s, !Span{From: s.From, Until: s.Until}.isLeftOver()
}

// sendBill names its events after their stays, so that a backup's repeat of them has the same IDs.
func (r *Room) sendBill(started Millis, stays []Stay, further bool) []Stay {
	var lesson, until Millis
	if r.Attendance.Named {
		lesson = started
	}
	name := func(what string, of Stay) string { return of.name() + "_late_" + what }
	add := func(what string, of Stay, e Event) {
		e.Lesson, e.Name = lesson, name(what, of)
		r.Outbox.add(e)
	}
	if !further {
		add("start", stays[0], Event{Type: LessonStarted, At: started})
	}
	for i, s := range stays {
		if stays[i].Lesson, until = lesson, max(until, s.Until); lesson != 0 && r.Outbox.On {
			stays[i].Bill, stays[i].Further = name("end", stays[0]), further
		}
		add("join", s, Event{Type: MemberJoined, At: s.From, Member: s.Member})
		add("leave", s, Event{Type: MemberLeft, At: s.Until, Member: s.Member, Stays: []Stay{stays[i]}})
	}
	add("end", stays[0], Event{Type: LessonEnded, At: until, Started: started, Stays: stays, Further: further})
	if !further {
		add("report", stays[0], Event{Type: ReportReady, At: until, Started: started, OfLesson: true})
	}
	return stays
}
