package lesson

import (
	"time"

	"github.com/brightbay/brightrelay/internal/control/negotiate"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

// announceEvery keeps one member's flood of changes from reaching the others.
const announceEvery = 100 * time.Millisecond

// announcement is what waits for announceSoon's timer.
type announcement uint8

const (
	offersDue announcement = 1 << iota
	rosterDue
)

// tellEveryone follows a change of who is here.
func (l *Lesson) tellEveryone() {
	l.sendRoster()
	l.sendOffers()
}

func (l *Lesson) sendRoster() {
	for _, s := range l.sessions {
		l.sendRosterTo(s)
	}
	l.reviewSizes()
	l.updateMessages()
}

// tellAssistants follows a connection. Nobody else is told, since that would add a round of rosters to each join.
func (l *Lesson) tellAssistants() {
	for _, s := range l.sessions {
		if l.memberOf(s).Role == room.Assistant {
			l.sendRosterTo(s)
		}
	}
}

func (l *Lesson) sendRosterTo(s *Session) {
	roster := l.rosterFor(s)
	for i, person := range roster.People {
		if person.Member == s.member() {
			roster.People[i].Denied |= l.remind(s, person.Denied)
			roster.People[i].LeftOn = s.unheeded &^ track.SetOf(negotiate.SwitchedOff(s.state)...)
			s.cannotAdd = l.unaddable(s)
			roster.People[i].CannotAdd = s.cannotAdd
		}
	}
	if s.member() == room.RecorderID {
		l.markUnheard(s, roster.People)
	}
	l.send(s, roster)
}

// rosterFor shows those who wait only to tutors, and shows them nobody else. A track that does not reach the viewer is shown as off.
func (l *Lesson) rosterFor(to *Session) protocol.Message {
	viewer := l.memberOf(to)
	roster := protocol.Message{Type: protocol.TypeRoster, Lesson: protocol.LessonState{
		Recording: l.record.Record, AwaitsTutor: l.awaitsTutor(), Closes: l.record.Closes, Video: string(l.record.Video),
	}}
	for _, member := range l.record.Members {
		switch s := l.sessionOf(member.ID); {
		case s == nil:
		case s == to || !member.Waiting && !viewer.Waiting:
			roster.People = append(roster.People, s.describe(member, to, s == to || l.mayReach(member, viewer)))
			if person := &roster.People[len(roster.People)-1]; s == to {
				person.Unlocked = member.Unlocked
			} else {
				person.Connecting = viewer.Role == room.Assistant && s.stage < connected
			}
		case viewer.Moderates():
			roster.Waiting = append(roster.Waiting, s.describe(member, to, false))
		}
	}
	return roster
}

func (s *Session) describe(member room.Member, to *Session, reaches bool) protocol.Person {
	person := protocol.Person{
		Member: member.ID, Name: member.Name, Role: string(member.Role), Denied: track.AllSources &^ member.MayPublish(), Waiting: member.Waiting,
		Denials: member.Denials, Quality: s.standing.quality,
	}
	off := track.AllSources
	if reaches {
		off, person.SmallOffset = s.deniedTracks(member), s.smallOffset
	}
	person.State, person.Tracks = s.party.Describe(s.state.Without(off.Barred()))
	person.Tracks = to.party.Shown(person.Tracks)
	person.State.Denials, person.State.Faults, person.State.Measures = track.Denials{}, 0, false
	return person
}

func (l *Lesson) setState(s *Session, state protocol.State) {
	s.media.SetOff(negotiate.SwitchedOff(state))
	l.showState(s, state)
}

func (l *Lesson) showState(s *Session, state protocol.State) {
	if s.state != state {
		newlyTold := state.Told && !s.state.Told
		if s.state = state; newlyTold {
			l.introduceToRecorder(s)
		}
		l.announceSoon(rosterDue | offersDue)
		l.limit(s)
		l.limitRecorder()
	}
}

// SmallOffsetChanged says how the clocks of a session's two camera encodings differ. Viewers may be waiting for it to change encodings.
func (l *Lesson) SmallOffsetChanged(s *Session, offset uint32) {
	s.smallOffset = &offset
	l.announceSoon(rosterDue)
}

// announceSoon passes what the clients have said on to the others, and to the standbys.
func (l *Lesson) announceSoon(due announcement) {
	if l.announcement == 0 {
		l.after(announceEvery, l.announce)
	}
	l.announcement |= due
}

func (l *Lesson) announce() {
	due := l.announcement
	if l.announcement = 0; due&rosterDue != 0 {
		l.sendRoster()
	}
	if due&offersDue == 0 {
		return
	}
	l.reviewSizes()
	if l.owned() {
		for _, s := range l.sessions {
			allowed := s.state.Without(s.access.Denied.Barred())
			s.party.SetScreen(s.party.Screen().After(allowed.Screen))
			if further := negotiate.FurtherOn(allowed); further != 0 && l.lacks(furtherSources) == nil {
				s.party.AddSources(further)
			}
		}
	}
	l.sendOffers()
}
