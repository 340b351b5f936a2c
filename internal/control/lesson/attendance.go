package lesson

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// mirrorHearingEvery is for members whom no standby hears. With a cold move, it makes a gap that is no leave.
const mirrorHearingEvery = room.LeaveAfter / 2

// hearing is what this relay knows of attendance. It outlasts moves, and is all that there is during an outage of the store.
type hearing struct {
	room.Hearing
	listened, mirrored room.Millis // when it was last brought up to date, and sent
	shut               bool        // by the room's hours
	lapsed             room.Millis // the record's lesson, if that is over

	since time.Time            // the start of this tenure
	last  map[string]time.Time // each member's latest packet in it, even while they waited
	first map[string]time.Time // and the first that was noted
	found []room.Stay          // those that were open at its start, since a new lesson takes them out of the record

	recorder recordersView
}

// hear notes a session's latest packet.
func (l *Lesson) hear(s *Session) { l.notePacket(s, false) }

// hearLast is hear for a session that is about to end. A standby's may end while its member stays.
func (l *Lesson) hearLast(s *Session, reason *protocol.Error) {
	l.notePacket(s, l.owned() || reason == nil && s.mirrored())
}

// notePacket leaves out a client that has no media connection with the owner, so that nobody is billed for trying.
func (l *Lesson) notePacket(s *Session, ended bool) {
	waits := !l.record.HasLetIn(s.member()) || l.hearing.shut || s.unconnected && !l.owned()
	if waits {
		s.waitedAt = l.now
	}
	if s.stage != connected || s.role == Spare {
		return
	}
	h, now, ago := &l.hearing, l.config.TimeOfDay(), s.media.Silence()
	if ended && s.hasPath() && s.heardAt.Equal(l.now) { // an idle client's "leave" is more exact than its last check
		ago = 0
	}
	if h.last == nil {
		h.last, h.first = map[string]time.Time{}, map[string]time.Time{}
	}
	if h.last[s.member()] = l.now.Add(-ago); h.first[s.member()].IsZero() && ago <= l.since(h.since) {
		h.first[s.member()] = h.last[s.member()]
	}
	if waits || ago > l.since(s.waitedAt) {
		return
	}
	heard := room.MillisOf(now.Add(-ago))
	goesOn := func(last room.Span) bool {
		return last.Member == s.member() && heard.Time().Sub(last.Until.Time()) <= goneAfter
	}
	if l.record.ClosedBy(heard.Time()) && !slices.ContainsFunc(h.Spans, goesOn) { // or it would bridge a silence before the bell
		return
	}
	member, _ := l.record.Member(s.member())
	span := room.Span{Member: member.ID, Role: member.Role, Term: l.record.Term(), From: heard, Until: heard, Listened: room.MillisOf(now), Ended: ended}
	if l.owned() && s.channel != nil && l.isIsolated() { // a client that has moved closes its channel
		span.Served = heard
	}
	if member.Role.Watches() {
		span.Lesson = l.record.Attendance.Started
	}
	h.Hear(span)
}

// listen must be called every few seconds.
func (l *Lesson) listen() {
	h, now := &l.hearing, room.MillisOf(l.config.TimeOfDay())
	l.followHours(l.record.Rules)
	for _, s := range l.sessions {
		l.hear(s)
	}
	if l.owned() && l.isIsolated() {
		h.WatchIsolated(l.record.Epoch, h.listened, now)
	} else if l.owned() {
		h.Watch(h.listened, now)
	}
	h.listened = now
}

// followHours ends every span when the room shuts. A standby keeps its sessions then, and its owner may not live to tell it.
func (l *Lesson) followHours(rules room.Rules) {
	shut := rules.ShutAt(l.config.TimeOfDay())
	if shut != l.hearing.shut {
		for _, member := range l.record.Members {
			l.cutHearing(member.ID)
		}
	}
	l.hearing.shut = shut
}

// listenBefore notes what was heard under the record that another is about to replace.
func (l *Lesson) listenBefore(next room.Room) {
	l.listen()
	l.followHours(next.Rules)
	for _, was := range l.record.Members {
		if member, stays := next.Admit(was.ID, was.Incarnation); !stays || member.Waiting || member.Role != was.Role || next.Ended > l.record.Ended {
			l.cutHearing(was.ID)
		}
	}
	if !next.IsSame(l.record) {
		l.hearing.Hearing = room.Hearing{Life: next.Life()}
	}
}

// cutHearing keeps what has been heard of a member apart from whatever follows.
func (l *Lesson) cutHearing(member string) {
	if s := l.sessionOf(member); s != nil {
		l.notePacket(s, true)
		s.waitedAt = l.now.Add(time.Nanosecond) // a packet of this instant is in that span
	}
	l.hearing.Cut(member, room.MillisOf(l.config.TimeOfDay()))
}

// Heard returns the evidence up to now.
func (l *Lesson) Heard() room.Hearing {
	l.listen()
	return l.hearing.Clone()
}

// lessonAfter returns the start of the lesson that the store will find running after a time with no packet, or zero. It needs no store.
func (l *Lesson) lessonAfter(silence time.Duration) room.Millis {
	r := l.record.Clone()
	r.Outbox = room.Outbox{}
	r.Observe(room.Presence{Clients: l.clients(), Hearing: l.Heard()}, l.config.TimeOfDay().Add(silence))
	return r.Attendance.Started
}

// hearsAlone reports whether someone is here whom no standby hears.
func (l *Lesson) hearsAlone() bool {
	return slices.ContainsFunc(l.sessions, func(s *Session) bool { return !s.mirrored() && l.record.HasLetIn(s.member()) })
}

// reviewHearing tells the standbys who has come or gone, since the store may be unable to.
func (l *Lesson) reviewHearing() {
	h := &l.hearing
	l.listen()
	h.DropStored(l.record.Attendance)
	due := h.ChangedBetween(h.mirrored, h.listened) || l.hearsAlone() && h.listened.Time().Sub(h.mirrored.Time()) > mirrorHearingEvery
	gotIn := slices.ContainsFunc(l.sessions, func(s *Session) bool { return s.unconnected && s.stage == connected })
	if (due || gotIn) && l.owned() {
		l.mirror()
	}
}
