package room

import (
	"slices"
	"time"
)

// An event may be made long after its time, when the room has its next booking. So each carries the metadata of its own time.
// In the very millisecond of a change, what ends has the old value and what begins has the new.

const (
	// pastKeptFor counts from a change, and lasts at least to the end of the running lesson.
	pastKeptFor = time.Hour
	// maxPastBytes bounds the record, and holds two values of any size. Each entry takes about pastEntryBytes beside its text.
	maxPastBytes, pastEntryBytes = 2 * (MaxMetadataBytes + pastEntryBytes), 32
)

// PastMetadata is what a room had before, the oldest first. No change alters one in place.
type PastMetadata []struct {
	// Text is empty if there was none, or it is forgotten.
	Text  string `json:"text,omitempty"`
	Until Millis `json:"until"`
}

// At returns the metadata of a time, given the present one.
func (p PastMetadata) At(at Millis, present string) string {
	if p = p.since(at); len(p) > 0 {
		return p[0].Text
	}
	return present
}

// Of returns an event's.
func (p PastMetadata) Of(e Event, present string) string { return p.At(e.labelledAt(), present) }

// labelledAt is the time whose metadata an event carries. A further bill goes by its start, since its first bill may have caused the next booking.
func (e Event) labelledAt() Millis {
	switch {
	case e.Type == LessonStarted || e.Type == MemberJoined:
		return e.At + 1
	case e.Further && len(e.Stays) > 0:
		return max(e.Stays[0].From, e.Started+1)
	case e.Type == MemberLeft && len(e.Stays) > 0:
		return max(e.At, e.Stays[0].From+1)
	}
	return max(e.At, e.Started+1)
}

func (p PastMetadata) since(at Millis) PastMetadata {
	for len(p) > 0 && p[0].Until < at {
		p = p[1:]
	}
	return p
}

// bearingOn leaves out what none of some events needs.
func (p PastMetadata) bearingOn(events []Event) (needed PastMetadata) {
	for _, e := range events {
		if since := p.since(e.labelledAt()); len(since) > len(needed) {
			needed = since
		}
	}
	return needed
}

func (p PastMetadata) bytes() (size int) {
	for _, past := range p {
		size += pastEntryBytes + len(past.Text)
	}
	return size
}

// trackMetadata returns the change's time, which is not before the last change of metadata, whichever clock dated that.
// It leaves one empty entry for all that it forgets, since no metadata is better than another lesson's.
func (r *Room) trackMetadata(before *Room, now Millis) Millis {
	a, past, dated := r.Attendance, r.PastMetadata, now
	if len(past) > 0 {
		dated = max(now, past[len(past)-1].Until)
	}
	if mayHaveEvents := a.Pages+len(a.Stays)+len(before.Clients)+len(before.Former) > 0; r.Metadata != before.Metadata && mayHaveEvents && r.IsSame(*before) {
		for _, s := range a.Stays {
			dated = max(dated, s.From+1, s.Until, s.Cut)
		}
		past = slices.Concat(past, PastMetadata{{before.Metadata, dated}})
	}
	kept := past.since(min(now.add(-pastKeptFor), orNever(a.Started)))
	for kept.bytes() > maxPastBytes {
		kept = kept[1:]
	}
	if gone := len(past) - len(kept); gone > 0 {
		past = slices.Concat(PastMetadata{{Until: past[gone-1].Until}}, kept)
	}
	r.PastMetadata = past
	return min(dated, now.add(accuracy)) // a clock that was far ahead must not date visits
}
