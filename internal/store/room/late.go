package room

import (
	"cmp"
	"slices"
)

// Unstored returns what an owner has heard since its last write.
func (r Room) Unstored(h Hearing) []Span { return cut(h.Spans, 0, r.Attendance.Observed) }

// AddLate bills what a relay heard while it had no store, and reports whether there was any. Earlier are the stays of the room's pages.
// It also returns what must be offered again, since an open stay may or may not come to cover it.
func (r *Room) AddLate(spans []Span, earlier []Stay) (added bool, undecided []Span) {
	var visits Hearing
	for _, span := range spans {
		if !cmp.Or(span.Role, r.roleOf(span.Member)).Watches() {
			visits.Hear(Span{Member: span.Member, From: span.From, Until: span.Until})
		}
	}
	billed := slices.Concat(earlier, r.Attendance.Stays) // a new lesson takes the last one's out of the record
	for _, span := range visits.Spans {
		for _, part := range r.lateParts(span, billed) {
			s := Stay{Member: span.Member, Role: r.roleOf(span.Member), From: part.From, Until: part.Until, Barred: part.Until}
			r.begin(s)
			billed, added = append(billed, s), true
		}
		undecided = append(undecided, r.lateParts(span, toRestore(billed))...)
	}
	r.settle(never, func(s Stay) bool { return added && !s.Open() && s.Barred != 0 })
	return added, undecided
}

// lateParts leaves out what clocks and delays leave over at a stay's edges.
func (r *Room) lateParts(span Span, stays []Stay) []Span {
	least := accuracy
	if member, _ := r.Member(span.Member); member.Waiting { // a connection outlasts a move by some seconds, in which they may have been sent to wait
		least = LeaveAfter
	}
	return slices.DeleteFunc(unbilled(span, stays), func(part Span) bool { return part.Until <= part.From.add(least) })
}
