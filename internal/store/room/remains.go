package room

import (
	"slices"
	"time"
)

// Invariant: a life's visits outlast it if some relay may have heard more, so that its end costs no late time. See journal/lives.md.

const (
	// EvidenceLasts is for remains and for relays' ledgers. It is as long as a bill waits for its receiver.
	EvidenceLasts = 72 * time.Hour
	// judgedWithin is ample for a relay to offer a span whose visit left the record before its book saw that.
	judgedWithin = 6 * LeaveAfter
	// maxRemains bounds a value of the store.
	maxRemains = 2 * MaxStays
	// remainsNumbers keeps their events apart from those of a room that has taken over the outbox.
	remainsNumbers = againNumbers + againNumbers/2
)

// Remains is what it takes to bill the late time of a life that is over.
type Remains struct {
	Room string `json:"room"`
	Life Life   `json:"life"`
	// Stays has all of its visits between From and Until, which is when it ended.
	From  Millis `json:"from"`
	Until Millis `json:"until"`
	Stays []Stay `json:"stays"`
	// Unnamed says that the cluster lacked the feature Lessons.
	Unnamed bool `json:"unnamed,omitempty"`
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

// trackDoubt notes each change after which the record no longer shows that some relay may know more.
func (r *Room) trackDoubt(before *Room, lifeEnds bool, now Millis) {
	started := before.Attendance.Started
	sharedLessonEnds := started != 0 && started != r.Attendance.Started && len(before.Bookkeepers()) > 1
	formerGoes := started == 0 && len(r.Former) < len(before.Former) // in a lesson, Owners keeps it
	mayBeServed := len(before.Clients)+len(before.Former) > 0 || before.Attendance.AnyoneThere()
	mayBeInBook := r.Attendance.pagedSince(now.add(-judgedWithin))
	if sharedLessonEnds || formerGoes || lifeEnds && (mayBeServed || mayBeInBook) {
		r.Doubted = now
	}
}

// doubtOwner notes that the owner has time to bill late: it withholds some, or has served a member after their visit was cut.
func (r *Room) doubtOwner(p Presence, now Millis) {
	isPastCut := func(span Span) bool {
		return slices.ContainsFunc(r.Attendance.Stays, func(s Stay) bool { return s.Member == span.Member && s.Cut != 0 && s.Cut < span.Served })
	}
	if p.Withheld || slices.ContainsFunc(p.Hearing.Spans, isPastCut) {
		r.Doubted = now
	}
}

// remains is for a life whose visits are all over. It is nil if one relay saw them all, as nearly always.
func (r *Room) remains(before *Room, now Millis) *Remains {
	a, from := r.Attendance, max(before.Began, now.add(-EvidenceLasts))
	if r.Doubted < from || a.Suspended != nil {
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
	return &Remains{r.ID, before.Life(), from, now, stays, false, remainsNumbers + uint64(now), before.Metadata, before.PastMetadata}
}

// AddLate is a room's. It returns the events, and what it cannot judge of the entry's spans.
func (m *Remains) AddLate(e Entry) (_ Batch, rest []Span) {
	r := Room{ID: m.Room, Identity: m.Life.Identity, Created: m.Life.Created.Time(), Began: m.Life.Began, Metadata: m.Metadata, PastMetadata: m.PastMetadata}
	if !e.IsOf(r) {
		return Batch{}, e.Spans
	}
	until := never // a relay that is cut off may serve a life long after its end
	if e.Life != m.Life {
		until = m.Until
	}
	rest, e.Spans = cut(e.Spans, m.From, until), endedBy(e.Spans, until)
	r.Began, r.Attendance, r.Outbox = m.From, Attendance{Named: !m.Unnamed, Stays: m.Stays}, Outbox{On: true, Last: m.Last}
	r.AddLate(e)
	m.Stays, m.Last = slices.Concat(m.Stays, StaysIn(r.Attendance.NewPages)), r.Outbox.Last
	return r.batch(r.OutboxName(), r.Outbox.Events), rest
}
