package room

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/klauspost/compress/gzip"
)

// Book is what one process has heard, and no stored visit is known to cover. See journal/books.md.
type Book []Entry

// Entry is a Book's evidence of one room.
type Entry struct {
	Room     string    `json:"room"`
	Identity string    `json:"identity"`
	Created  time.Time `json:"created"`
	Hearing
	// Owned has the times in which the relay owned the room. At any other it may have missed that a member ceased to count.
	Owned []Span `json:"owned,omitempty"`
	// Lessons are those that it saw running, in order.
	Lessons []Begun `json:"lessons,omitempty"`
	// Release 0.7 has only Lesson, the Number of the last. It also needs Checked, which is when the relay last had the record and the store.
	Lesson  uint64 `json:"lesson,omitempty"`
	Checked Millis `json:"checked,omitempty"`

	// Only a ledger has the rest: the visits for which spans left the book, and the bills that the node tried to send, one in each Batch.
	Stays []Stay  `json:"stays,omitempty"`
	Bills []Batch `json:"bills,omitempty"`
	// Since is from when that ledger was handed in.
	Since Millis `json:"since,omitempty"`
}

// NewEntry returns an empty one of a room. Identity and Created are what release 0.7 has in place of a Life.
func NewEntry(r Room) Entry {
	return Entry{Room: r.ID, Identity: r.Identity, Created: r.Created, Hearing: Hearing{Life: r.Life()}}
}

// IsOf is false for another room that has had the same ID. Without a Life, it is true of a restored room too: see Before.
func (e Entry) IsOf(r Room) bool {
	return e.Room == r.ID && e.Identity == r.Identity && e.Created.Equal(r.Created) && r.Life().Takes(e.Life)
}

// BeginsBefore reports whether any span does.
func (e Entry) BeginsBefore(at Millis) bool { return len(e.Spans) > 0 && e.Spans[0].From < at }

// Before returns what an entry with no Life has from before a restored room began. That is of an earlier life.
func (e Entry) Before(r Room) []Span {
	if e.Life != (Life{}) {
		return nil
	}
	return endedBy(e.Spans, r.Began)
}

// Doubtful returns those of some spans that only this entry may have, and that are long enough to be billed late.
// What a standby has heard, the room's owner has too, and its book answers for that.
func (e Entry) Doubtful(spans []Span) []Span {
	return slices.DeleteFunc(slices.Clone(spans), func(s Span) bool {
		return s.isLeftOver() || !slices.ContainsFunc(e.Owned, func(owned Span) bool { return owned.From <= s.Until && s.From <= owned.Until })
	})
}

// Own adds a time in which the relay owned the room.
func (e *Entry) Own(from, until Millis) { e.Owned = addTime(e.Owned, 0, from, until) }

// Keep leaves it with some spans, and with what bears on those.
func (e *Entry) Keep(spans []Span) {
	first := never
	for _, s := range spans {
		first = min(first, s.From)
	}
	isOld := func(s Span) bool { return s.Until.add(LeaveAfter) < first }
	e.Spans, e.Watched, e.Owned = spans, slices.DeleteFunc(e.Watched, isOld), slices.DeleteFunc(e.Owned, isOld)
	for len(e.Lessons) > 1 && e.Lessons[1].Started <= first {
		e.Lessons = e.Lessons[1:]
	}
}

// Clone returns a copy that shares no memory with e.
func (e Entry) Clone() Entry {
	e.Hearing, e.Owned, e.Lessons = e.Hearing.Clone(), slices.Clone(e.Owned), slices.Clone(e.Lessons)
	return e
}

// Encode gives the form on disk and in the store.
func (b Book) Encode() []byte {
	var packed bytes.Buffer
	w, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed)
	_ = errors.Join(json.NewEncoder(w).Encode(b), w.Close()) // it has only plain fields, and goes to memory
	return packed.Bytes()
}

// DecodeBook reads what Encode gave.
func DecodeBook(packed []byte) (b Book, _ error) {
	r, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(r) // to the checksum
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(text, &b)
	return b, err
}

// Evidence is what a change may need beyond the record. Few do, so it is read only when it is asked for.
// If that fails for a passing cause, whoever gave it must abandon the change.
type Evidence interface {
	// Books returns the room's entries in the books of its Bookkeepers, and the last pulse of release 0.6, if any.
	Books() (entries []Entry, pulse Millis)
	// Earlier returns at least the stays in the room's pages that lasted until a time, and whether it could read them all.
	Earlier(since Millis) (stays []Stay, whole bool)
}

// Consult gives Evidence to the change in hand, up to its Track.
func (r *Room) Consult(e Evidence) { r.Attendance.evidence = e }

// maxOwners is ample, since each owner stores what it has got from the one before.
const maxOwners = 4

// Bookkeepers lists the relays that have owned the running lesson.
func (r Room) Bookkeepers() []string {
	names := slices.Concat(r.Attendance.Owners, r.owners())
	slices.Sort(names)
	return slices.Compact(names)
}

// owners are those that the record names anyway.
func (r Room) owners() (names []string) {
	for _, former := range r.Former {
		names = append(names, former.Relay)
	}
	return slices.DeleteFunc(append(names, r.Owner), func(name string) bool { return name == "" })
}

// trackOwners notes an owner only once the record ceases to name it. So a takeover changes nothing here.
func (r *Room) trackOwners(before *Room) {
	a, named := &r.Attendance, r.owners()
	if a.Started == 0 {
		a.Owners = nil
		return
	}
	for _, name := range before.owners() {
		if !slices.Contains(named, name) {
			others := slices.DeleteFunc(slices.Clone(a.Owners), func(other string) bool { return other == name })
			others = append(others, name)
			a.Owners = others[max(0, len(others)-maxOwners):]
		}
	}
}

// inBooks adds to some evidence what the lesson's owners have written down. It also returns the pulse.
func (a Attendance) inBooks(h Hearing) (_ Hearing, pulse Millis) {
	if a.evidence == nil {
		return h, 0
	}
	entries, pulse := a.evidence.Books()
	h = h.Clone()
	for _, e := range entries {
		h.Merge(e.Hearing)
	}
	return h, pulse
}

// withBooks is inBooks for stays that are about to end.
func (r *Room) withBooks(h Hearing, now Millis) Hearing {
	h, pulse := r.Attendance.inBooks(h)
	r.readPulse(h, min(pulse, now))
	return h
}

// readPulse is for a lesson whose owner ran release 0.6 and kept no book. That stored only when any lesson of the
// cluster last ran, and wrote each open stay again within a bound. So this estimates the stays of which no relay knows more.
func (r *Room) readPulse(h Hearing, pulse Millis) {
	bound := 121 * time.Minute
	if r.Outbox.On {
		bound = 16 * time.Minute
	}
	for i, s := range r.Attendance.Stays {
		known := slices.ContainsFunc(h.Spans, func(span Span) bool { return span.Member == s.Member && span.Until >= s.Until && span.From <= s.due() })
		if !s.Open() || known || pulse <= s.Until {
			continue
		}
		gaps := h.unwatched(s.Until, min(pulse, s.Until.add(bound), orNever(r.Attendance.Lost), orNever(s.Barred)))
		if len(gaps) > 0 && gaps[0].From <= s.due() && gaps[0].Until > gaps[0].From.add(accuracy) {
			s.Until, s.Estimated, s.EndHeard = gaps[0].Until, true, false
			r.Attendance.Stays[i] = s
		}
	}
}

// earlier returns at least the stays that have left the record and lasted until a time, and whether it has them all.
func (a Attendance) earlier(since Millis) (stays []Stay, whole bool) {
	if a.Pages == len(a.NewPages) || !a.pagedSince(since) {
		return StaysIn(a.NewPages), true
	}
	if a.evidence != nil {
		stays, whole = a.evidence.Earlier(since)
	}
	return slices.Concat(stays, StaysIn(a.NewPages)), whole
}
