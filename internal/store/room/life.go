package room

import "slices"

// Life tells a room from the others that have had its ID. An epoch cannot: a new record counts from 1 again, and Reopen keeps it.
//
// Invariant: what a relay has heard names its Life, and counts for no other. See journal/lives.md.
type Life struct {
	Identity string `json:"identity,omitempty"`
	Created  Millis `json:"created"`
	Began    Millis `json:"began,omitempty"`
}

// Life is the same for all of a room's records, up to its deletion.
func (r Room) Life() Life { return Life{r.Identity, MillisOf(r.Created), r.Began} }

// IsSame reports whether two records are of one room, and not only of one ID.
func (r Room) IsSame(other Room) bool { return r.Life() == other.Life() }

// Takes reports whether evidence with a stamp may be of this life. Release 0.7 stamps none.
func (l Life) Takes(stamp Life) bool { return stamp == l || stamp == Life{} }

// In returns a copy of what counts for a life. Without a stamp, that is what was heard since the life began.
func (h Hearing) In(l Life) Hearing {
	switch h.Life {
	case l:
		return h.Clone()
	case Life{}:
		start := max(l.Created, l.Began)
		return Hearing{Life: l, Spans: since(h.Spans, start), Watched: since(h.Watched, start)}
	}
	return Hearing{Life: l}
}

func since(spans []Span, start Millis) []Span {
	spans = slices.DeleteFunc(slices.Clone(spans), func(s Span) bool { return s.Until < start })
	for i := range spans {
		spans[i].From = max(spans[i].From, start)
	}
	return spans
}

func endedBy(spans []Span, end Millis) []Span {
	spans = slices.DeleteFunc(slices.Clone(spans), func(s Span) bool { return s.From >= end })
	for i, s := range spans {
		spans[i].Until, spans[i].Ended = min(s.Until, end), s.Ended || s.Until > end
	}
	return spans
}

// trackLife is Track's, once the visits of a life that ends with the change are over.
func (r *Room) trackLife(before *Room, now Millis) {
	a, isNew := &r.Attendance, !r.IsSame(*before)
	ends := isNew || a.deleted
	if r.trackDoubt(before, ends, now); ends {
		a.Remains = r.remains(before, now)
	}
	if !isNew {
		return
	}
	r.Doubted = 0
	if restored := a.restored; a.Pages+len(a.Stays)+len(restored) > 0 {
		*a = Attendance{Named: a.Named, Observed: now, Suspended: a.Suspended, Remains: a.Remains} // the owner may still remember the earlier room
		a.addRestored(restored)
	}
}
