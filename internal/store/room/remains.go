package room

import (
	"slices"
	"time"
)

// Invariant: a room's visits outlast it if some relay may have heard more, so that a deletion costs no late time. See journal/books.md.

const (
	// RemainsLast is as long as a relay's ledger keeps the same visits.
	RemainsLast = 72 * time.Hour
	// maxRemains bounds a value of the store.
	maxRemains = 2 * MaxStays
	// remainsNumbers keeps their events apart from those of a room that has taken over the outbox.
	remainsNumbers = againNumbers + againNumbers/2
)

// Remains is what it takes to bill a deleted room's late time.
type Remains struct {
	Room     string    `json:"room"`
	Identity string    `json:"identity"`
	Created  time.Time `json:"created"`
	Began    Millis    `json:"began,omitempty"`
	// Stays has all of its visits between From and Until, which is when it went.
	From  Millis `json:"from"`
	Until Millis `json:"until"`
	Stays []Stay `json:"stays"`
	// Last is as in an Outbox.
	Last         uint64       `json:"last"`
	Metadata     string       `json:"metadata,omitempty"`
	PastMetadata PastMetadata `json:"past_metadata,omitempty"`
}

// Delete is the last change of a record.
func (r *Room) Delete() {
	r.Close()
	r.Release()
	r.Attendance.deleted = true
}

// trackDoubt notes the end of a lesson that has had several owners.
func (r *Room) trackDoubt(before *Room, now Millis) {
	if started := before.Attendance.Started; started != 0 && started != r.Attendance.Started && len(before.Bookkeepers()) > 1 {
		r.Doubted = now
	}
}

// remains is for a room whose visits are all over, and about to go. It is nil if one relay saw them all, as nearly always.
func (r *Room) remains(before *Room, now Millis) *Remains {
	a, from := r.Attendance, max(before.Began, now.add(-RemainsLast))
	if r.Doubted <= from || a.Suspended != nil {
		return nil
	}
	stays, whole := a.earlier(from)
	if !whole { // a damaged page may have billed any of that time
		return nil
	}
	stays = InOrder(slices.Concat(stays, a.Stays))
	for ; len(stays) > maxRemains; stays = stays[1:] {
		from = max(from, stays[0].Until)
	}
	return &Remains{r.ID, before.Identity, before.Created, before.Began, from, now, stays, remainsNumbers + uint64(now), before.Metadata, before.PastMetadata}
}

// AddLate is a room's, and returns the events.
func (m *Remains) AddLate(e Entry) Batch {
	r := Room{ID: m.Room, Identity: m.Identity, Created: m.Created, Began: m.Began, Metadata: m.Metadata, PastMetadata: m.PastMetadata}
	if !e.IsOf(r) {
		return Batch{}
	}
	r.Began, r.Attendance, r.Outbox = m.From, Attendance{Named: true, Stays: m.Stays}, Outbox{On: true, Last: m.Last}
	e.Spans = slices.Clone(e.Before(m.Until))
	for i, s := range e.Spans {
		e.Spans[i].Until, e.Spans[i].Ended = min(s.Until, m.Until), s.Ended || s.Until > m.Until
	}
	r.AddLate(e)
	m.Stays, m.Last = slices.Concat(m.Stays, StaysIn(r.Attendance.NewPages)), r.Outbox.Last
	return r.batch(r.OutboxName(), r.Outbox.Events)
}
