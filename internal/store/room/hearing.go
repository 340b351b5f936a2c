package room

import (
	"cmp"
	"slices"
)

// maxSpans is where a Hearing stops telling a member's sessions apart, so that it grows by one span in LeaveAfter at most.
const maxSpans = 256

// Hearing is a relay's evidence of attendance. Owners and standbys keep it in their lessons and their Books, and owners mirror it.
// Its times are the cluster's time of day, so evidence that comes twice changes nothing.
type Hearing struct {
	// Life is the room's in which it was heard. It is zero from release 0.7.
	Life Life `json:"life,omitzero"`
	// Spans are sorted by their starts.
	Spans []Span `json:"spans,omitempty"`
	// Watched has the times for which Spans holds all that the room's owner heard.
	Watched []Span `json:"watched,omitempty"`
}

// Span is a time in which a member counted, and was never silent for LeaveAfter. It runs from one packet to another.
//
// Invariant: its Role and Term are those of the record under which it was heard. They never change, and it joins no span with others.
type Span struct {
	Member string `json:"m,omitempty"`
	// Role is empty from release 0.6, and Term is zero from 0.7 too.
	Role  Role   `json:"role,omitempty"`
	Term  int64  `json:"term,omitempty"`
	From  Millis `json:"from"`
	Until Millis `json:"until"`
	// Listened is when the member last had a connection on which they could have been heard.
	Listened Millis `json:"listened,omitempty"`
	// Served, unless zero, is their last packet to an owner that had no store and still had their channel. No change of the record had reached them by then.
	Served Millis `json:"served,omitempty"`
	// Cut, unless zero, is when they next ceased to count. No packet from then on continues the span.
	Cut Millis `json:"cut,omitempty"`
	// Ended says that they left or ceased to count while they had that connection.
	Ended bool `json:"ended,omitempty"`
	// Lesson, for a watcher, is the one that their relay's record had running at From. If an earlier one went on, it did so on another relay.
	Lesson Millis `json:"lesson,omitempty"`
	// Epoch is set only in a Watched time in which the owner had no store, so that the room may have moved on.
	Epoch uint64 `json:"epoch,omitempty"`
}

// Term is never zero, and rises with each call that ends the room's lesson.
func (r Room) Term() int64 { return r.Ended + 1 }

// hasStampOf takes a stamp that an earlier release has left out to match any.
func (s Span) hasStampOf(other Span) bool {
	return s.Member == other.Member && s.Epoch == other.Epoch && cmp.Or(s.Role, other.Role) == cmp.Or(other.Role, s.Role) && cmp.Or(s.Term, other.Term) == cmp.Or(other.Term, s.Term)
}

// Hear adds a span.
func (h *Hearing) Hear(s Span) { h.Spans = addSpan(h.Spans, s) }

// Cut notes that a member has ceased to count, or to have their role, whether or not they are connected.
func (h *Hearing) Cut(member string, at Millis) {
	for i, s := range h.Spans {
		if s.Member == member && s.Cut == 0 && at <= s.Until.add(LeaveAfter) {
			h.Spans[i].Cut = max(at, s.Until)
		}
	}
}

// Watch adds a time in which this relay owned the room.
func (h *Hearing) Watch(from, until Millis) { h.WatchIsolated(0, from, until) }

// WatchIsolated adds one in which it served an epoch, and could not tell whether that was the last.
func (h *Hearing) WatchIsolated(epoch uint64, from, until Millis) {
	h.Watched = addTime(h.Watched, epoch, from, until)
}

// watchedSince leaves out what an isolated owner watched before an epoch. Its heir may have heard more meanwhile.
func (h Hearing) watchedSince(epoch uint64) Hearing {
	if isVoid := func(w Span) bool { return w.Epoch != 0 && w.Epoch < epoch }; slices.ContainsFunc(h.Watched, isVoid) {
		h.Watched = slices.DeleteFunc(slices.Clone(h.Watched), isVoid)
	}
	return h
}

func addTime(times []Span, epoch uint64, from, until Millis) []Span {
	return addSpan(times, Span{From: min(from, until), Until: until, Listened: until, Ended: true, Epoch: epoch})
}

// Merge adds another relay's evidence. A Hearing that has a Life takes nothing of another's.
func (h *Hearing) Merge(other Hearing) {
	if h.Life != (Life{}) {
		other = other.In(h.Life)
	}
	for _, s := range other.Spans {
		h.Hear(s)
	}
	for _, w := range other.Watched {
		h.WatchIsolated(w.Epoch, w.From, w.Until)
	}
}

// Clone returns a copy that shares no memory with h.
func (h Hearing) Clone() Hearing {
	return Hearing{h.Life, slices.Clone(h.Spans), slices.Clone(h.Watched)}
}

// DropStored drops what can no longer change a record's attendance.
func (h *Hearing) DropStored(a Attendance) {
	stored := a.Observed
	for _, s := range a.Stays {
		if s.Open() {
			stored = min(stored, s.Until)
		}
	}
	isOld := func(s Span) bool { return s.Until.add(LeaveAfter) < stored }
	h.Spans, h.Watched = slices.DeleteFunc(h.Spans, isOld), slices.DeleteFunc(h.Watched, isOld)
}

// ChangedBetween reports whether a member came, fell silent or turned out to have left in a time.
func (h Hearing) ChangedBetween(from, until Millis) bool {
	within := func(at Millis) bool { return from <= at && at < until }
	return slices.ContainsFunc(h.Spans, func(s Span) bool {
		if s.Ended {
			return within(s.Listened)
		}
		return s.From >= from || within(s.Until.add(accuracy)) || within(s.Until.add(LeaveAfter))
	})
}

// unwatched returns the parts of a time of which an owner's evidence is missing.
func (h Hearing) unwatched(from, until Millis) []Span {
	gaps := []Span{{From: from, Until: until}}
	for _, w := range h.Watched {
		gaps = cut(gaps, w.From, w.Until)
	}
	return gaps
}

func addSpan(spans []Span, s Span) []Span {
	joins := func(other Span) bool {
		first, second := other, s
		if s.From < other.From {
			first, second = s, other
		}
		goesOn := (!first.Ended || len(spans) >= maxSpans) && second.From < orNever(first.Cut)
		return other.hasStampOf(s) && (second.From <= first.Until || goesOn && second.From <= first.Until.add(LeaveAfter))
	}
	for i := slices.IndexFunc(spans, joins); i >= 0; i = slices.IndexFunc(spans, joins) {
		s = s.joined(spans[i])
		spans = slices.Delete(spans, i, i+1)
	}
	i, _ := slices.BinarySearchFunc(spans, s, func(a, b Span) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.Member, b.Member)) })
	return slices.Insert(spans, i, s)
}

// joined keeps what either span says of the end that they then share.
func (s Span) joined(other Span) Span {
	both := Span{
		Member: s.Member, Role: cmp.Or(s.Role, other.Role), Term: cmp.Or(s.Term, other.Term), Epoch: s.Epoch,
		From: min(s.From, other.From), Until: max(s.Until, other.Until), Listened: max(s.Listened, other.Listened), Served: max(s.Served, other.Served),
	}
	for _, each := range [...]Span{s, other} {
		if each.From == both.From {
			both.Lesson = max(both.Lesson, each.Lesson)
		}
		both.Ended = both.Ended || each.Ended && each.Listened >= both.Until
		if each.Cut >= both.Until {
			both.Cut = min(each.Cut, orNever(both.Cut))
		}
	}
	return both
}

// cut returns what is left of spans without a time.
func cut(spans []Span, from, until Millis) (rest []Span) {
	for _, s := range spans {
		if s.From < from {
			rest = append(rest, Span{Member: s.Member, Role: s.Role, Term: s.Term, From: s.From, Until: min(s.Until, from)})
		}
		if s.Until > until {
			rest = append(rest, Span{Member: s.Member, Role: s.Role, Term: s.Term, From: max(s.From, until), Until: s.Until})
		}
	}
	return rest
}
