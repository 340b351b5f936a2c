package room

import (
	"slices"
	"time"
)

// A lesson's end is noticed some time after it, and a late bill later still. The room may have its next booking by then.
// So such an event carries the metadata that the room had at the event's own time.

const (
	// pastKeptFor counts from a change, and lasts at least to the end of the running lesson.
	pastKeptFor = time.Hour
	// maxPastBytes bounds the record. Each entry takes about pastEntryBytes beside its text.
	maxPastBytes, pastEntryBytes = 2 * MaxMetadataBytes, 32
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

// Of returns an event's. Only one with a name is made after its time. For any other, clocks that differ must not matter.
func (p PastMetadata) Of(e Event, present string) string {
	if e.Name == "" {
		return present
	}
	return p.At(e.At, present)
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
		if since := p.since(e.At); e.Name != "" && len(since) > len(needed) {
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

// trackMetadata leaves one empty entry for all that it forgets, since no metadata is better than another lesson's.
func (r *Room) trackMetadata(before *Room, now Millis) {
	a, past := r.Attendance, r.PastMetadata
	if r.Metadata != before.Metadata && a.Pages+len(a.Stays) > 0 && r.Created.Equal(before.Created) && !before.Closed {
		until := now
		for _, s := range a.Stays { // by another node's clock
			until = max(until, s.Until, s.Cut)
		}
		past = slices.Concat(past, PastMetadata{{before.Metadata, until}})
	}
	kept := past.since(min(now.add(-pastKeptFor), orNever(a.Started)))
	for kept.bytes() > maxPastBytes {
		kept = kept[1:]
	}
	if gone := len(past) - len(kept); gone > 0 {
		past = slices.Concat(PastMetadata{{Until: past[gone-1].Until}}, kept)
	}
	r.PastMetadata = past
}
