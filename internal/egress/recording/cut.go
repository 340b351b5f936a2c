package recording

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// Cut is what an export has of a Recording: some of its tracks, in some of its spans, one after another.
type Cut struct {
	Tracks []Track
	spans  []Span
}

// Whole leaves out only the end in which nobody of the class was there, since a lesson waits a while for their return.
func (r Recording) Whole() Cut {
	var end int64
	for _, t := range r.Tracks {
		until := r.LengthMS
		if last := len(t.Gaps) - 1; last >= 0 && t.Gaps[last].Cause == Absent && t.Gaps[last].Until >= r.LengthMS {
			until = t.Gaps[last].From
		}
		if r.spansWhere(func(p person) bool { return p.Member == t.Member && p.Role == room.Assistant }) != nil {
			until = 0
			for _, class := range r.spansWhere(func(p person) bool { return !p.Role.Watches() }) {
				until = min(class.Until, r.LengthMS)
			}
		}
		end = max(end, until)
	}
	return Cut{r.Tracks, []Span{{0, end}}}
}

// ErrNotThere says that a recording has nothing of a member.
var ErrNotThere = errors.New("was not recorded")

// HasRoles is false if a recorder of version 0.6 or earlier noted who was there.
func (r Recording) HasRoles() bool {
	return r.spansWhere(func(p person) bool { return p.Role == "" }) == nil
}

// For has only the time in which a member was there, and only them and the tutors. The given tutors count where no role was noted.
func (r Recording) For(member string, tutors ...string) (Cut, error) {
	cut := Cut{spans: r.timeOf(member)}
	if len(cut.spans) == 0 {
		return cut, fmt.Errorf("the member %q %w in the lesson %s", member, ErrNotThere, r.Lesson)
	}
	for _, t := range r.Tracks {
		if t.Member != member {
			t.only = r.teaching(t.Member, slices.Contains(tutors, t.Member))
			if !slices.ContainsFunc(t.only, func(s Span) bool { return slices.ContainsFunc(cut.spans, s.overlaps) }) {
				continue
			}
		}
		t.Segments = needed(t.Segments, cut.spans)
		cut.Tracks = append(cut.Tracks, t)
	}
	return cut, nil
}

// teaching returns when a member is known to have been a tutor: a recorder had that on its roster, and none had another role.
// Nothing is known in a fault, since the role may have changed in it.
func (r Recording) teaching(member string, unlessNoted bool) []Span {
	spans := r.spansWhere(func(p person) bool {
		return p.Member == member && (p.Role == room.Tutor || p.Role == "" && unlessNoted)
	})
	others := r.spansWhere(func(p person) bool { return p.Member == member && p.Role != room.Tutor && p.Role != "" })
	for _, unsure := range r.unsure() { // the missing notes may have told of the change that the next roster shows
		after := func(s Span) bool { return s.Until > unsure.Until }
		tutor, other := slices.IndexFunc(spans, after), slices.IndexFunc(others, after)
		if other >= 0 && (tutor < 0 || others[other].From <= spans[tutor].From) {
			others = union(append(others, unsure))
		}
	}
	for _, other := range others {
		var rest []Span
		for _, span := range spans {
			rest = append(rest, Span{span.From, min(span.Until, other.From)}, Span{max(span.From, other.Until), span.Until})
		}
		spans = slices.DeleteFunc(rest, func(s Span) bool { return s.Until <= s.From })
	}
	return spans
}

// unsure returns the times for which a roster stands only since no later notes are there, as after a recorder's death.
func (r Recording) unsure() (spans []Span) {
	for _, s := range r.sessions {
		for i, state := range s.states {
			if span := s.spanOf(i); state.unsure && span.From < span.Until {
				span.shift(-r.Start.UnixMilli())
				spans = append(spans, span)
			}
		}
	}
	return spans
}

// spanOf is the time until a state's next.
func (s *stored) spanOf(state int) Span {
	if state+1 < len(s.states) {
		return Span{s.states[state].At, s.states[state+1].At}
	}
	return Span{s.states[state].At, s.Until}
}

// shownAt reports whether an export may have the track at a time of the recording.
func (t Track) shownAt(at int64) bool { return t.only == nil || covers(t.only, at) }

// timeOf returns when a member was there. A fault that lies between two such times is part of them.
func (r Recording) timeOf(member string) (spans []Span) {
	seen := r.spansWhere(func(p person) bool { return p.Member == member })
	for _, t := range r.Tracks {
		for _, s := range t.Segments {
			if t.Member == member {
				seen = append(seen, s.Span)
			}
		}
	}
	h := history{id: trackID{member: member}, sessions: r.sessions, pauses: r.pauses}
	for _, span := range union(seen) {
		if last := len(spans) - 1; last >= 0 {
			between := Span{spans[last].Until, span.From}
			between.shift(r.Start.UnixMilli())
			if !slices.ContainsFunc(h.explain(between), func(g Gap) bool { return g.Cause == Absent }) {
				spans[last].Until = span.Until
				continue
			}
		}
		spans = append(spans, span)
	}
	for i, span := range spans {
		spans[i].Until = r.lastHeard(member, span)
	}
	for _, away := range r.unheard(member) {
		var rest []Span
		for _, span := range spans {
			if !span.overlaps(away) || away.Until-away.From < unheardMS && away.Until < span.Until {
				rest = append(rest, span)
			} else {
				rest = append(rest, Span{span.From, away.From}, Span{away.Until, span.Until})
			}
		}
		spans = slices.DeleteFunc(rest, func(s Span) bool { return s.Until <= s.From })
	}
	return spans
}

// unheardMS is how long a relay takes to say that it no longer hears a member. A shorter silence is an idle connection's.
const unheardMS = 3000

// unheard returns the times in which a member was on the roster, and their relay had no packet of theirs.
func (r Recording) unheard(member string) (spans []Span) {
	for _, s := range r.sessions {
		for i, state := range s.states {
			if p, _ := state.find(member); p.Unheard != 0 {
				span := Span{max(p.Unheard, s.From), s.spanOf(i).Until}
				span.shift(-r.Start.UnixMilli())
				spans = append(spans, span)
			}
		}
	}
	return union(spans)
}

// lingersMS is the longest that a member whose link has gone stays on the roster.
const lingersMS = 35_000

// lastHeard is when a visit really ended. A member who shuts their laptop stays on the roster, while the tutor may turn to the next child.
func (r Recording) lastHeard(member string, visit Span) int64 {
	last, lost := visit.From, false
	for _, t := range r.Tracks {
		if t.Member != member {
			continue
		}
		for _, s := range t.Segments {
			if s.overlaps(visit) {
				last = max(last, s.Until)
			}
		}
		for _, gap := range t.Gaps {
			if gap.Cause == Loss && gap.From < visit.Until && gap.Until >= visit.Until {
				last, lost = max(last, gap.From), true
			}
		}
	}
	if lost && last > visit.From && visit.Until-last <= lingersMS {
		return last
	}
	// They may have gone just before the visit ends, too late for the relay to say so.
	unsure := Span{max(last, visit.Until-unheardMS), visit.Until}
	for _, other := range r.spansWhere(func(p person) bool { return p.Member != member && p.Role == room.Student }) {
		if other.overlaps(unsure) && other.From > visit.From {
			return min(visit.Until, max(unsure.From, other.From))
		}
	}
	return visit.Until
}

// spansWhere returns the times in which a recorder knew the roster, and had such a person on it.
func (r Recording) spansWhere(is func(person) bool) (spans []Span) {
	for _, s := range r.sessions {
		for i, state := range s.states {
			span := s.spanOf(i)
			if span.shift(-r.Start.UnixMilli()); state.Connected && !state.Paused && span.From < span.Until && slices.ContainsFunc(state.People, is) {
				spans = append(spans, span)
			}
		}
	}
	return union(spans)
}

// needed returns the segments that some spans show, with those that a decoder must have first. A picture may stand from long before a span.
func needed(segments []Segment, spans []Span) (kept []Segment) {
	wanted := make([]bool, len(segments)+1)
	for i, s := range slices.Backward(segments) {
		shown, last := s.Span, i == len(segments)-1
		if shown.Until = spans[len(spans)-1].Until; !last {
			shown.Until = max(s.Until, segments[i+1].From)
		}
		wanted[i] = slices.ContainsFunc(spans, shown.overlaps) || wanted[i+1] && !segments[i+1].Key
	}
	for i, s := range segments {
		if s.Follows = s.Follows && i > 0 && wanted[i-1]; wanted[i] {
			kept = append(kept, s)
		}
	}
	return kept
}

// LengthMS is the export's.
func (c Cut) LengthMS() (total int64) {
	for _, span := range c.spans {
		total += span.Until - span.From
	}
	return total
}

// LostMS is the most that any one track has lost within the cut.
func (c Cut) LostMS() (most int64) {
	for _, t := range c.Tracks {
		var lost int64
		for _, gap := range t.Gaps {
			for _, span := range c.spans {
				if gap.Cause.Lost() {
					lost += max(0, min(gap.Until, span.Until)-max(gap.From, span.From))
				}
			}
		}
		most = max(most, lost)
	}
	return most
}

// toRecording turns a time of the export into one of the recording.
func (c Cut) toRecording(at int64) int64 {
	for _, span := range c.spans[:len(c.spans)-1] {
		if at < span.Until-span.From {
			return span.From + at
		}
		at -= span.Until - span.From
	}
	return c.spans[len(c.spans)-1].From + at
}

// fromRecording undoes toRecording, for a time that the cut has kept.
func (c Cut) fromRecording(at int64) (exported int64, kept bool) {
	for _, span := range c.spans {
		if at < span.Until {
			return exported + at - span.From, at >= span.From
		}
		exported += span.Until - span.From
	}
	return 0, false
}

func (s Span) overlaps(other Span) bool { return s.From < other.Until && other.From < s.Until }

// union returns spans that are in order, and apart.
func union(spans []Span) (merged []Span) {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	for _, span := range spans {
		if last := len(merged) - 1; last >= 0 && span.From <= merged[last].Until {
			merged[last].Until = max(merged[last].Until, span.Until)
		} else {
			merged = append(merged, span)
		}
	}
	return merged
}

// covers takes a union.
func covers(spans []Span, at int64) bool {
	i := sort.Search(len(spans), func(i int) bool { return spans[i].Until > at })
	return i < len(spans) && spans[i].From <= at
}
