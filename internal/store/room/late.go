package room

import (
	"cmp"
	"slices"
)

// Invariant: a bill never changes. Time that a book shows late, less every stored visit, makes a further one.

// Unbilled returns those of an entry's spans that the record's stays do not settle. Of those, late are the ones that no stay will come to cover.
func (r Room) Unbilled(e Entry) (spans, late []Span) {
	for _, span := range e.Spans {
		parts, undecided := r.lateParts(e, span, r.Attendance.Stays, r.Attendance.Stays)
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
		parts, waits := r.lateParts(e, span, slices.Concat(own[span.Member], added), stored)
		if waits {
			undecided = append(undecided, span)
		}
		for _, part := range parts {
			added = join(added, r.lateStay(span, part).after(stored), stored)
		}
	}
	return undecided, nil, r.billLate(InOrder(added), stored)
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

// roleIn goes by the record for a span of release 0.6.
func (r Room) roleIn(span Span) Role { return cmp.Or(span.Role, r.roleOf(span.Member)) }

func (r Room) lateStay(span, part Span) Stay {
	unseen := part.Until == span.Until && !span.Ended && span.Listened <= span.Until.add(accuracy)
	return Stay{Member: span.Member, Role: r.roleIn(span), From: part.From, Until: part.Until, Estimated: unseen, Final: true}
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

// continues reports whether only a short gap, with no stored stay in it, lies between two of a member's in one role.
func continues(last, s Stay, stored []Stay) bool {
	gap := Span{Member: s.Member, From: last.Until, Until: s.From}
	inGap := func(other Stay) bool {
		return other.Member == s.Member && other.From < gap.Until && other.Until > gap.From
	}
	return last.Member == s.Member && !last.Role.isNot(s.Role) && gap.From <= gap.Until && gap.Until <= gap.From.add(LeaveAfter) && !slices.ContainsFunc(stored, inGap)
}

// lateParts returns what is to be billed of a span, and whether more may follow. Of all stays, own has at least its member's.
func (r Room) lateParts(e Entry, span Span, own, all []Stay) (parts []Span, undecided bool) {
	if span.From = max(span.From, r.Began); span.From > span.Until {
		return nil, false
	}
	if r.Began != 0 { // a restored stay was another life's, which may have billed what follows it
		own = slices.DeleteFunc(slices.Clone(own), func(s Stay) bool { return s.Final && s.Until < r.Began })
	}
	parts, undecided = r.heardParts(e, span, own, all)
	if parts = slices.DeleteFunc(parts, Span.isLeftOver); !r.roleIn(span).Watches() {
		return parts, undecided
	}
	all = slices.DeleteFunc(slices.Clone(all), func(s Stay) bool { return s.Lesson != 0 && s.Lesson < span.Lesson })
	parts, waits := r.besideClass(parts, e, all)
	return parts, undecided || waits
}

// besideClass returns what a watcher's parts share with the class's time, stored or heard. A part waits while an unfinished stay may come to reach further into it.
func (r Room) besideClass(parts []Span, e Entry, stays []Stay) (shared []Span, waits bool) {
	for _, part := range parts {
		alone, mayGrow := []Span{part}, false
		for _, s := range stays {
			if !s.Role.Watches() {
				alone = cut(alone, s.From, s.Until)
				mayGrow = mayGrow || !s.Final && s.Until.add(accuracy) < part.Until
			}
		}
		if waits = waits || mayGrow; mayGrow {
			continue
		}
		for _, s := range e.Spans {
			if !r.roleIn(s).Watches() {
				alone = cut(alone, s.From, s.Until)
			}
		}
		beside := []Span{part}
		for _, gap := range alone {
			beside = cut(beside, gap.From, gap.Until)
		}
		shared = append(shared, slices.DeleteFunc(beside, Span.isLeftOver)...)
	}
	return shared, waits
}

// withShortGaps adds to a span's parts each gap after a finished stay that they show to be no absence. It waits for a return that nobody may have heard.
func withShortGaps(span Span, parts []Span, stays, all []Stay) (_ []Span, waits bool) {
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
		for _, part := range slices.DeleteFunc(slices.Clone(parts), Span.isLeftOver) { // each is about to be a stay, in the last lesson that had begun
			beginsBetween := func(s Stay) bool { return last.Lesson < s.Lesson && s.Lesson <= part.From.add(accuracy) }
			if part.From > last.Until && part.From <= last.Until.add(LeaveAfter) && !slices.ContainsFunc(all, beginsBetween) {
				known = append(known, Stay{Member: span.Member, Role: span.Role, Lesson: last.Lesson, From: part.From, Until: part.Until})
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
	if next.Lesson != last.Lesson || next.Role.isNot(last.Role) || slices.ContainsFunc(stays, isBar) {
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

// heardParts is lateParts with the short ones, and with all of a watcher's.
func (r Room) heardParts(e Entry, span Span, stays, all []Stay) (parts []Span, undecided bool) {
	overruled := never // the end of the last part of which an owner knew better
	for _, part := range uncovered(span, stays) {
		follows := func(test func(Stay) bool) bool {
			return slices.ContainsFunc(stays, func(s Stay) bool { return s.Member == span.Member && s.From <= part.From && test(s) })
		}
		ownerKnew := func(s Stay) bool { // better than a standby. An empty stay does not change that.
			return s.Until == part.From && s.hasExactEnd() && (!s.empty() || overruled == part.From)
		}
		switch {
		case follows(func(s Stay) bool { return s.Open() || !s.Final && part.From <= s.due() }):
			undecided = true
		case follows(ownerKnew):
			overruled = part.Until
			for _, owned := range e.Owned {
				parts = append(parts, Span{From: max(part.From, owned.From), Until: min(part.Until, owned.Until)})
			}
		default:
			parts = append(parts, part)
		}
	}
	// A connection outlasts a move by some seconds, in which its member may cease to count. That is no attendance, unless they were served with the change pending.
	// One that lasts longer has been, even with no channel.
	for _, s := range stays {
		if s.Member == span.Member && s.Cut >= span.From {
			inRole := slices.DeleteFunc(slices.Clone(stays), func(other Stay) bool { return other.Role.isNot(span.Role) })
			next := nextStay(Stay{Member: s.Member, From: max(s.From, s.Cut-1)}, inRole) // not a late one from before the bar
			back, longest := min(orNever(s.Back), next), s.Cut.add(LeaveAfter)
			from, until := max(s.Cut, span.Served), max(s.Cut, min(longest, back))
			if outlasts := back >= longest && span.Until > longest.add(accuracy); from <= until && !outlasts {
				parts = cut(parts, from, until)
			}
		}
	}
	parts, waits := withShortGaps(span, slices.DeleteFunc(parts, func(part Span) bool { return part.Until <= part.From }), stays, all)
	return parts, undecided || waits
}
