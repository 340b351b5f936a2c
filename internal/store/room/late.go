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
// It bills nothing if a page is damaged, since that may have billed the same time. The late spans are then doubtful. Any other is billed, or is no attendance.
func (r *Room) AddLate(e Entry) (undecided, doubtful []Span) {
	if r.Attendance.Suspended != nil {
		return e.Spans, nil
	}
	undecided, doubtful, added := r.addLateOnce(e)
	if added { // a short gap may follow a new stay, which only now has a lesson
		undecided, doubtful, _ = r.addLateOnce(e)
	}
	return undecided, doubtful
}

func (r *Room) addLateOnce(e Entry) (undecided, doubtful []Span, _ bool) {
	spans, late := r.Unbilled(e)
	if len(late) == 0 {
		return spans, nil, false
	}
	earlier, whole := r.Attendance.earlier(late[0].From.add(-LeaveAfter))
	if !whole {
		return slices.DeleteFunc(spans, func(s Span) bool { return slices.Contains(late, s) }), late, false
	}
	stored := slices.Concat(earlier, r.Attendance.Stays)
	var added []Stay
	own := byMember(stored)
	for _, span := range spans {
		parts, waits := r.lateParts(e, span, slices.Concat(own[span.Member], added))
		if waits {
			undecided = append(undecided, span)
		}
		for _, part := range parts {
			added = join(added, r.lateStay(span, part).after(stored), stored)
		}
	}
	r.billLate(InOrder(added), stored, e.lastLesson().Started)
	return undecided, nil, len(added) > 0
}

// byMember parts some stays. A span costs the square of those that it touches, so a member with more than a lesson can have gets one for each run with only left-over time in it.
func byMember(stays []Stay) map[string][]Stay {
	all := map[string][]Stay{}
	for _, s := range stays {
		all[s.Member] = append(all[s.Member], s)
	}
	for member, own := range all {
		if len(own) <= MaxStays {
			continue
		}
		runs := InOrder(own)[:1]
		for _, s := range own[1:] {
			if last := &runs[len(runs)-1]; last.Final && s.Final && last.Until <= s.Until && s.From <= last.Until.add(accuracy) {
				s.From = last.From
				*last = s
			} else {
				runs = append(runs, s)
			}
		}
		all[member] = runs
	}
	return all
}

func (r Room) lateStay(span, part Span) Stay {
	unseen := part.Until == span.Until && !span.Ended && span.Listened <= span.Until.add(accuracy)
	return Stay{Member: span.Member, Role: cmp.Or(span.Role, r.roleOf(span.Member)), From: part.From, Until: part.Until, Estimated: unseen, Final: true}
}

// join adds a stay to others, or lengthens the one that it continues.
func join(stays []Stay, s Stay, stored []Stay) []Stay {
	i := slices.IndexFunc(stays, func(last Stay) bool { return continues(last, s, stored) })
	if i < 0 {
		return append(stays, s)
	}
	stays[i].Until, stays[i].Estimated = s.Until, s.Estimated
	return stays
}

// continues reports whether only a short gap, with no stored stay in it, lies between two of a member's.
func continues(last, s Stay, stored []Stay) bool {
	gap := Span{Member: s.Member, From: last.Until, Until: s.From}
	inGap := func(other Stay) bool {
		return other.Member == s.Member && other.From < gap.Until && other.Until > gap.From
	}
	return last.Member == s.Member && gap.From <= gap.Until && gap.Until <= gap.From.add(LeaveAfter) && !slices.ContainsFunc(stored, inGap)
}

// lateParts returns what is to be billed of a span, and whether more may follow.
func (r Room) lateParts(e Entry, span Span, stays []Stay) (parts []Span, undecided bool) {
	if span.From = max(span.From, r.Began); span.From > span.Until {
		return nil, false
	}
	parts, undecided = r.heardParts(e, span, stays)
	return slices.DeleteFunc(parts, Span.isLeftOver), undecided
}

// withShortGaps adds to a span's parts each gap after a finished stay that they show to be no absence. It waits for a return that nobody may have heard.
func withShortGaps(span Span, parts []Span, stays []Stay) (_ []Span, waits bool) {
	var earlier Millis // no gap before this start reaches the span
	for _, s := range stays {
		if s.Member == span.Member && s.From < span.From && !s.empty() {
			earlier = max(earlier, s.From)
		}
	}
	for _, last := range stays {
		if last.Member != span.Member || !last.Final || last.empty() || span.Until < last.From || last.Until <= earlier {
			continue
		}
		known := slices.Clone(stays)
		for _, part := range slices.DeleteFunc(slices.Clone(parts), Span.isLeftOver) { // each is about to be a stay
			if part.From > last.Until && part.From <= last.Until.add(LeaveAfter) {
				known = append(known, Stay{Member: span.Member, Lesson: last.Lesson, From: part.From, Until: part.Until})
			}
		}
		gap, next := gapAfter(last, known)
		if gap.isLeftOver() || span.From > gap.Until || !isBridged(gap, parts) {
			continue
		}
		if parts, waits = cut(parts, gap.From, gap.Until), waits || next.empty(); !next.empty() {
			parts = append(parts, gap)
		}
	}
	slices.SortFunc(parts, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	return parts, waits
}

// gapAfter returns the time from a finished stay to its member's next in the same lesson, and that stay. It is zero if they ceased to count in it.
func gapAfter(last Stay, stays []Stay) (gap Span, next Stay) {
	if last.empty() || last.Lesson == 0 || last.Role.Watches() {
		return Span{}, next
	}
	next.From = never
	for _, s := range stays {
		if s.Member == last.Member && s.From >= last.Until && s.From < next.From && (!s.Final || !s.empty()) {
			next = s
		}
	}
	isBar := func(s Stay) bool {
		wasCut, hadWaited := s.Cut.add(LeaveAfter) >= last.Until && s.Cut < next.From, s.Admitted && s.From >= last.Until && s.From <= next.From
		return s.Member == last.Member && (wasCut || hadWaited)
	}
	if next.Lesson != last.Lesson || slices.ContainsFunc(stays, isBar) {
		return Span{}, next
	}
	return Span{Member: last.Member, From: last.Until, Until: next.From}, next
}

// isBridged reports whether some heard parts leave no absence in a gap. Its owner may have missed the last packets before it, or the first after.
func isBridged(gap Span, parts []Span) bool {
	rest := []Span{gap}
	for _, part := range parts {
		rest = cut(rest, part.From, part.Until)
	}
	return !slices.ContainsFunc(rest, func(silence Span) bool { return silence.Until > silence.From.add(LeaveAfter) })
}

// isLeftOver reports whether a part is no more than clocks and delays leave at a stay's edges.
func (s Span) isLeftOver() bool { return s.Until <= s.From.add(accuracy) }

// heardParts is lateParts with the short ones. An observer's time is never billed late.
func (r Room) heardParts(e Entry, span Span, stays []Stay) (parts []Span, undecided bool) {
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
			next := nextStay(Stay{Member: s.Member, From: max(s.From, s.Cut-1)}, stays) // not a late one from before the bar
			parts = cut(parts, s.Cut, max(s.Cut, min(s.Cut.add(LeaveAfter), orNever(s.Back), next)))
		}
	}
	parts, waits := withShortGaps(span, slices.DeleteFunc(parts, func(part Span) bool { return part.Until <= part.From }), stays)
	return parts, undecided || waits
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
			r.finish(len(a.Stays) - 1)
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
