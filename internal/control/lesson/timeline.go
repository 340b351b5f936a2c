package lesson

import (
	"slices"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

// report adds a sample or an event to the lesson's report.
func (l *Lesson) report(s *Session, entry quality.Entry) {
	member, _ := l.record.Member(s.member())
	entry.Room, entry.Person = l.config.Room, quality.Person{ID: s.member(), Name: member.Name, Role: string(member.Role)}
	if entry.Unheard = s.media.Silence(); s.stage < connected {
		entry.Unheard = l.since(s.sampledAt) // its dial
	}
	if s.member() != room.RecorderID && (s.lesson == 0 || entry.Unheard < readyFor) { // a connection can outlast its member, into the next lesson
		if started := l.record.Attendance.Started; started != 0 && started != l.hearing.lapsed {
			s.lesson = started
		} else if entry.Sample != nil { // a leave still belongs to the lesson that it ends
			s.lesson = 0
		}
	}
	entry.Lesson = int64(s.lesson)
	l.emit(Reported{entry})
}

// reviewLapse keeps entries from naming a lesson whose end the store has yet to learn. Those that name none go by the stored times.
func (l *Lesson) reviewLapse() {
	l.hearing.lapsed = 0
	if started := l.record.Attendance.Started; started != 0 && l.owned() && l.lessonAfter(0) != started {
		l.hearing.lapsed = started
	}
}

// sentTo returns the tracks of a session that are on, and that a viewer may get and has not switched off.
func (s *Session) sentTo(viewer *Session) (sent track.SourceSet) {
	if slices.Contains(viewer.access.Hidden, s.member()) {
		return sent
	}
	sent = s.party.Sending(s.state) &^ s.access.Denied.Barred()
	for _, v := range viewer.views {
		if v.Member == s.member() && v.Size == track.Off {
			sent &^= track.SetOf(v.Track)
		}
	}
	return sent
}

// noteAudience keeps a report from blaming a member for media that nobody was getting.
func (l *Lesson) noteAudience(s *Session, sample *quality.Sample) {
	shown := false
	for _, viewer := range l.sessions {
		if viewer == s {
			continue
		}
		sent := s.sentTo(viewer)
		shown = shown || sent.Has(track.Camera) || sent.Has(track.Screen)
		if sent == 0 && sample.MayTroubleOthers() && viewer.media.Silence() < readyFor { // one who has gone may have been erased
			sample.NotSentTo = sample.NotSentTo.With(viewer.member())
		}
	}
	sample.SendsVideo = sample.SendsVideo && shown
}

func (l *Lesson) reportJoin(s *Session) {
	if s.role == Active && s.stage < connected {
		l.reviewLapse()
		l.report(s, quality.Entry{Event: &quality.Event{Type: quality.Joined}})
	}
}

// reportEnd leaves a session that ends with a move to the next owner, and a dial that was given up to nobody.
func (l *Lesson) reportEnd(s *Session, reason *protocol.Error) {
	if s.role != Active || s.stage < confirmed || reason == errMoving || reason == errElsewhere {
		return
	}
	event := quality.Event{Type: quality.Left}
	if s.stage < connected {
		event.Type = quality.Failed
	}
	if reason != nil {
		event.Reason = string(reason.Code)
	}
	l.report(s, quality.Entry{Event: &event})
}
