package room

import (
	"cmp"
	"slices"
)

// Rollback is history that the store had and has lost, as by a return to a snapshot. See journal/rollbacks.md.
type Rollback struct {
	// From is the latest heartbeat that it kept.
	From Millis `json:"from"`
	// Until is one that it lost, so a lesson that it has running since before then may have been billed.
	Until Millis `json:"until"`
	// Noticed is after the return, and after that of any earlier Rollback.
	Noticed Millis `json:"noticed"`
	// Recovers is false from release 0.7. That kept no ledgers, and also noted one after each rebuild and some delays.
	Recovers bool `json:"recovers,omitempty"`
}

// Heartbeat is what a relay keeps writing to the store while it bills. Its disk notes the last one, so a store that has an earlier one has gone back.
type Heartbeat struct {
	Relay string `json:"relay"`
	At    Millis `json:"at"`
	// Store is that one's identity, on a disk. A store that was rebuilt has lost no history, since it has none of its rooms.
	Store string `json:"store,omitempty"`
	// HasBook says that its disk may have spans that no stored visit covers.
	HasBook bool `json:"has_book,omitempty"`
	// Rollbacks are those that this relay has noticed. Answered is the Noticed of the last, of any relay, for which it has handed in its disk.
	Rollbacks []Rollback `json:"rollbacks,omitempty"`
	Answered  Millis     `json:"answered,omitempty"`

	// These are the store's. A damaged one has nothing else.
	Revision int64 `json:"-"`
	Damaged  bool  `json:"-"`
}

// Heartbeats are the store's, by relay.
type Heartbeats map[string]Heartbeat

// Lost returns the history that a disk's last heartbeat shows the store to have lost, unless that is known.
func (all Heartbeats) Lost(onDisk Heartbeat, now Millis) (_ Rollback, isNews bool) {
	lost, stored := Rollback{Until: min(now, onDisk.At), Noticed: max(now, onDisk.At), Recovers: true}, all[onDisk.Relay] // a clock that was ahead must suspend no lesson to come
	for _, h := range all {
		if h.At <= lost.Until {
			lost.From = max(lost.From, h.At)
		}
	}
	return lost, !stored.Damaged && max(stored.At, all.Since(0).Noticed) < onDisk.At
}

// Since returns one Rollback that spans all that were noticed after a time. It is zero if there are none.
func (all Heartbeats) Since(noticed Millis) (whole Rollback) {
	for _, h := range all {
		for _, b := range h.Rollbacks {
			if b.Noticed <= noticed || !b.Recovers {
				continue
			} else if whole.Noticed == 0 || b.From < whole.From {
				whole.From = b.From
			}
			whole.Until, whole.Noticed = max(whole.Until, b.Until), max(whole.Noticed, b.Noticed)
		}
	}
	return whole
}

// MayHaveBilled reports whether an entry has time of history that release 0.7 found lost.
func (all Heartbeats) MayHaveBilled(e Entry) bool {
	for _, h := range all {
		for _, b := range h.Rollbacks {
			if !b.Recovers && slices.ContainsFunc(e.Spans, func(s Span) bool { return s.Until > b.From && s.From < b.Until }) {
				return e.Life == Life{}
			}
		}
	}
	return false
}

// Begun is a lesson as a relay saw it running.
type Begun struct {
	Started Millis `json:"started"`
	// Number is its Outbox.Lesson, after which its bill is named.
	Number uint64 `json:"n,omitempty"`
	Named  bool   `json:"named,omitempty"`
	// Metadata has been the room's Since then. A book has neither, since it is written so often.
	Metadata string `json:"metadata,omitempty"`
	Since    Millis `json:"since,omitempty"`
}

// Running returns the record's lesson, which is zero between two.
func (r Room) Running() Begun {
	return Begun{Started: r.Attendance.Started, Number: r.Outbox.Lesson, Named: r.Attendance.Named}
}

// Labelled is Running, with the metadata.
func (r Room) Labelled() Begun {
	l := r.Running()
	l.Metadata, l.Since = r.Metadata, l.Started
	for _, past := range r.PastMetadata {
		l.Since = max(l.Since, past.Until)
	}
	return l
}

func (e Entry) lastLesson() (last Begun) {
	for _, l := range e.Lessons {
		last = l
	}
	return last
}

// lastNumbered is lastLesson, also from release 0.7. That gives only a number, which is the start or a little more.
func (e Entry) lastNumbered() Begun {
	return cmp.Or(e.lastLesson(), Begun{Started: Millis(e.Lesson), Number: e.Lesson})
}

// Outruns returns the start of a lesson that the entry has seen and the record has not reached, or zero. Only a store that has gone back has such a record.
func (e Entry) Outruns(r Room) Millis {
	if last := e.lastNumbered(); e.IsOf(r) && r.Outbox.Last < last.Number {
		return last.Started
	}
	return 0
}

// Suspend takes a lesson that began before a time out of the record, and sends nothing. Lost history may have billed it, and only Recover can tell.
func (r *Room) Suspend(before, now Millis) {
	a := &r.Attendance
	if a.Started == 0 || a.Started >= before {
		return
	}
	earlier := cmp.Or(a.Suspended, &Entry{})
	a.Suspended = &Entry{
		Room: r.ID, Identity: r.Identity, Created: r.Created,
		Lessons: slices.Concat(earlier.Lessons, []Begun{r.Running()}), Stays: slices.Concat(earlier.Stays, a.moved(), a.Stays),
	}
	a.Stays, a.Started, a.Moved, a.Observed, r.Outbox.Lesson = a.finished(), 0, 0, max(a.Observed, now), 0
}

// Covering returns the stored visits that some of an entry's spans touch.
func (r Room) Covering(e Entry, spans []Span) []Stay {
	stays := slices.Clone(r.Attendance.Stays)
	e.Spans = spans
	if _, late := r.Unbilled(e); len(late) > 0 {
		earlier, _ := r.Attendance.earlier(late[0].From.add(-LeaveAfter))
		stays = append(earlier, stays...)
	}
	return slices.DeleteFunc(stays, func(s Stay) bool {
		return !slices.ContainsFunc(spans, func(span Span) bool { return span.Member == s.Member && span.From <= s.Until && s.From <= span.Until })
	})
}
