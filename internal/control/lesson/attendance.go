package lesson

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// hearing is what the owner knows of attendance. It is all that there is during an outage of the store.
type hearing struct {
	since time.Time // the start of this tenure
	spans []span    // the earliest first
}

// span is a time in which a member was never silent for room.LeaveAfter.
type span struct {
	member      string
	from, until time.Time
}

// attends leaves out a session that never got a media connection, so that nobody is billed for trying.
func (l *Lesson) attends(s *Session) bool {
	return s != nil && s.role == Active && s.stage == connected && l.owned()
}

// hear must be called every few seconds, and before a session ends.
func (l *Lesson) hear(s *Session) {
	if member, _ := l.record.Member(s.member()); !l.attends(s) || member.Waiting {
		return
	}
	h, at := &l.hearing, l.now.Add(-min(s.media.Silence(), l.since(s.heardAt)))
	for i, last := range slices.Backward(h.spans) {
		if last.member == s.member() && at.Sub(last.until) <= room.LeaveAfter {
			h.spans[i].until = at
			return
		}
	}
	if observed := l.record.Attendance.Observed; observed != 0 {
		stored := l.now.Add(observed.Time().Sub(l.config.TimeOfDay()))
		h.spans = slices.DeleteFunc(h.spans, func(old span) bool { return stored.Sub(old.until) > time.Minute })
	}
	h.spans = append(h.spans, span{s.member(), at, at})
}

// holdsAttendance reports whether a leave has yet to be stored.
func (l *Lesson) holdsAttendance() bool {
	return len(l.hearing.spans) > 0 && l.record.Attendance.AnyoneThere()
}

func (l *Lesson) addHearing(p *room.Presence) {
	if !l.owned() {
		return
	}
	for _, s := range l.sessions {
		l.hear(s)
	}
	p.Owned, p.Heard = l.since(l.hearing.since), make([]room.Heard, len(l.hearing.spans))
	for i, s := range l.hearing.spans {
		p.Heard[i] = room.Heard{Member: s.member, First: l.since(s.from), Last: l.since(s.until), Connected: l.attends(l.sessionOf(s.member))}
	}
}
