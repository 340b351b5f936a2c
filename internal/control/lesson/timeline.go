package lesson

import (
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/quality"
)

// report adds a sample or an event to the lesson's report.
func (l *Lesson) report(s *Session, entry quality.Entry) {
	member, _ := l.record.Member(s.member())
	entry.Room, entry.Person = l.config.Room, quality.Person{ID: s.member(), Name: member.Name, Role: string(member.Role)}
	l.emit(Reported{entry})
}

func (l *Lesson) reportJoin(s *Session) {
	if s.role == Active && s.stage < connected {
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
