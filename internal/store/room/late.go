package room

import (
	"cmp"
	"maps"
	"slices"
)

// Invariant: a bill never changes. Time that a book shows late, less every stored visit, makes a further one.

// Unbilled returns those of an entry's spans that the record's stays do not settle. Of those, late are the ones that no stay will come to cover.
func (r Room) Unbilled(e Entry) (spans, late []Span) {
	for _, span := range e.Spans {
		parts, undecided := r.lateParts(e, span, r.Attendance.Stays)
		if len(parts) > 0 {
			late = append(late, span)
		}
		if len(parts) > 0 || undecided {
			spans = append(spans, span)
		}
	}
	return spans, late
}

// AddLate bills what an entry has and the room lacks. It returns the spans to offer again, since an unfinished stay may or may not come to cover them.
// It bills nothing if a page is damaged, since that may have billed the same time.
func (r *Room) AddLate(e Entry, lost ...Rollback) (undecided []Span) {
	r.endOutrunLesson(e)
	spans, late := r.Unbilled(e)
	if len(late) == 0 {
		return spans
	}
	earlier, whole := r.Attendance.earlier(late[0].From.add(-LeaveAfter))
	if !whole {
		return nil
	}
	stored := slices.Concat(earlier, r.Attendance.Stays)
	var added []Stay
	for _, span := range spans {
		parts, waits := r.lateParts(e, span, slices.Concat(stored, added))
		if slices.ContainsFunc(lost, func(b Rollback) bool { return len(b.Awaited) > 0 && b.Concerns(span) }) {
			parts, waits = nil, waits || len(parts) > 0
		} else if slices.ContainsFunc(lost, func(b Rollback) bool { return b.billed(span, e, LessonsOf(r.ID, stored)) }) {
			parts = nil
		}
		parts = r.withoutSent(parts, lost)
		if waits {
			undecided = append(undecided, span)
		}
		for _, part := range parts {
			unseen := part.Until == span.Until && !span.Ended && span.Listened <= span.Until.add(accuracy)
			added = join(added, Stay{Member: span.Member, Role: cmp.Or(span.Role, r.roleOf(span.Member)), From: part.From, Until: part.Until, Estimated: unseen, Final: true}, stored)
		}
	}
	r.billLate(InOrder(added), stored, Millis(e.Lesson))
	return undecided
}

// join adds a stay to others. It continues its member's last, if only a short gap with no stored stay in it lies between them.
func join(stays []Stay, s Stay, stored []Stay) []Stay {
	for i, last := range stays {
		gap := Span{Member: s.Member, From: last.Until, Until: s.From}
		isShort := last.Member == s.Member && gap.From <= gap.Until && gap.Until <= gap.From.add(LeaveAfter)
		if isShort && (gap.From == gap.Until || slices.Equal(uncovered(gap, stored), []Span{gap})) {
			stays[i].Until, stays[i].Estimated = s.Until, s.Estimated
			return stays
		}
	}
	return append(stays, s)
}

// lateParts returns what is to be billed of a span, and whether more may follow. An observer's time is never billed late.
func (r Room) lateParts(e Entry, span Span, stays []Stay) (parts []Span, undecided bool) {
	if cmp.Or(span.Role, r.roleOf(span.Member)).Watches() {
		return nil, slices.ContainsFunc(stays, func(s Stay) bool { return s.Member == span.Member && !s.Final && s.Until < span.Until })
	}
	for _, part := range uncovered(span, stays) {
		follows := func(test func(Stay) bool) bool {
			return slices.ContainsFunc(stays, func(s Stay) bool { return s.Member == span.Member && s.From <= part.From && test(s) })
		}
		switch {
		case follows(func(s Stay) bool { return s.Open() || !s.Final && part.From <= s.due() }):
			undecided = true
		case follows(func(s Stay) bool { return s.Until == part.From && !s.empty() && s.hasExactEnd() }): // its owner knew better than a standby
			for _, owned := range e.Owned {
				parts = append(parts, Span{From: max(part.From, owned.From), Until: min(part.Until, owned.Until)})
			}
		default:
			parts = append(parts, part)
		}
	}
	// A connection outlasts a move by some seconds, in which its member may cease to count. One that lasts longer is being served.
	for _, s := range stays {
		if s.Member == span.Member && s.Cut >= span.From {
			parts = cut(parts, s.Cut, min(s.Cut.add(LeaveAfter), orNever(s.Back), nextStay(s, stays)))
		}
	}
	// Clocks and delays leave a little over at a stay's edges.
	return slices.DeleteFunc(parts, func(part Span) bool { return part.Until <= part.From.add(accuracy) }), undecided
}

// billLate gives each of some finished stays to the lesson that it touches, or else begins one with it.
// Latest is when the last lesson that their book saw began, so an earlier one takes no stay from then on.
func (r *Room) billLate(added, stored []Stay, latest Millis) {
	a, lessons, bills := &r.Attendance, LessonsOf(r.ID, stored), map[Millis][]Stay{}
	if !a.Named { // nothing would show the application that two bills are of one lesson
		lessons = slices.DeleteFunc(lessons, func(l Lesson) bool { return !l.Running })
	}
	known := len(lessons)
	for _, s := range added {
		i := slices.IndexFunc(lessons, func(l Lesson) bool {
			wasOver := l.ID.Started.add(accuracy) < latest && l.Until <= latest && latest <= s.From
			return s.Until.add(LeaveAfter) >= l.ID.Started && (l.Running || !wasOver && s.From <= l.Until.add(LeaveAfter))
		})
		if i < 0 {
			i, lessons = len(lessons), append(lessons, Lesson{ID: LessonID{r.ID, s.From}})
		}
		if l := &lessons[i]; l.Running {
			r.begin(s)
			r.finish(len(a.Stays)-1, "_late") // an empty stay may have the same start
		} else {
			l.Until, bills[l.ID.Started] = max(l.Until, s.Until), append(bills[l.ID.Started], s)
		}
	}
	var paged []Stay
	for _, started := range slices.Sorted(maps.Keys(bills)) {
		further := slices.ContainsFunc(lessons[:known], func(l Lesson) bool { return l.ID.Started == started })
		paged = append(paged, r.sendBill(started, bills[started], further)...)
	}
	a.addPage(paged)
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
