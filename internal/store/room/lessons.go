package room

import (
	"cmp"
	"slices"
)

// Lesson is one of a room's, as its visits show it.
type Lesson struct {
	ID LessonID
	// Until is when a tutor or a student was last known to be there.
	Until   Millis
	Running bool
	// Stays are in order. One from before cluster version 4 may have no Role.
	Stays []Stay
}

// WithLessons sorts stays in place, and gives a Lesson to those stored without one. A gap of over LeaveAfter parts their lessons.
func WithLessons(stays []Stay) []Stay {
	var lesson, until Millis
	for i, s := range InOrder(stays) {
		if lesson == 0 || s.From > until.add(LeaveAfter) {
			lesson = s.From
		}
		lesson, until = cmp.Or(s.Lesson, lesson), max(until, s.Until)
		if stays[i].Lesson = lesson; s.Open() {
			until = never.add(-LeaveAfter)
		}
	}
	return stays
}

// LessonsOf groups a room's stays, the oldest lesson first.
func LessonsOf(roomID string, stays []Stay) (lessons []Lesson) {
	stays = WithLessons(slices.Clone(stays))
	slices.SortStableFunc(stays, func(a, b Stay) int { return cmp.Compare(a.Lesson, b.Lesson) })
	for _, s := range stays {
		if len(lessons) == 0 || lessons[len(lessons)-1].ID.Started != s.Lesson {
			lessons = append(lessons, Lesson{ID: LessonID{roomID, s.Lesson}, Until: s.Lesson})
		}
		l := &lessons[len(lessons)-1]
		if l.Stays, l.Running = append(l.Stays, s), l.Running || s.holdsLesson(); s.showsClass() {
			l.Until = max(l.Until, s.Until)
		}
	}
	return lessons
}

// Within cuts stays to a period, so that the periods of an invoice add up. An until of zero is no end.
func Within(stays []Stay, from, until Millis) (parts []Stay) {
	until = cmp.Or(until, never)
	for _, s := range stays {
		if s.From < until && (s.Until > from || s.From >= from) {
			s.From, s.Until, s.Final = max(s.From, from), min(s.Until, until), s.Final || s.Until >= until
			parts = append(parts, s)
		}
	}
	return parts
}

// Page holds finished stays that have left the record. A late one is in a later page than its lesson's others.
type Page struct {
	Stays []Stay `json:"stays"`
	// Before is the latest end of a stay in the earlier pages, so that a reader can stop here. Zero means that it is not known.
	Before Millis `json:"before,omitempty"`
}

// StaysIn joins the stays of some pages.
func StaysIn(pages []Page) (stays []Stay) {
	for _, page := range pages {
		stays = append(stays, page.Stays...)
	}
	return stays
}

func (a *Attendance) addPage(stays []Stay) {
	if len(stays) == 0 {
		return
	}
	known := a.Paged != 0 || a.Pages == 0
	a.Pages, a.NewPages = a.Pages+1, append(a.NewPages, Page{stays, a.Paged})
	for _, s := range stays {
		if known {
			a.Paged = max(a.Paged, s.Until)
		}
	}
}

// addRestored is addPage for many lessons. The last few get a page of their own, so that they are as cheap to read as in any room.
func (a *Attendance) addRestored(stays []Stay) {
	const lastStays = 8
	split := max(0, len(stays)-lastStays)
	a.addPage(stays[:split])
	a.addPage(stays[split:])
}

// pagedSince reports whether a page may have a stay that lasted until a time.
func (a Attendance) pagedSince(at Millis) bool { return a.Pages > 0 && (a.Paged == 0 || a.Paged >= at) }

// EndLesson sends everyone out, and keeps their tokens. A client that was let in before cannot come back, so only a new join starts the next lesson.
func (r *Room) EndLesson() { r.Ended = r.Revision }

// EndedFor reports whether a call has ended the lesson of a client that has had a revision of the room. Zero is a newcomer's.
func (r Room) EndedFor(revision int64) bool { return 0 < revision && revision <= r.Ended }

// EndedOn is EndedFor for the client that a member used last.
func (r Room) EndedOn(d Device) bool { return d.Confirmed && r.EndedFor(max(1, d.Since)) }
