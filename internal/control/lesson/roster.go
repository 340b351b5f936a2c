package lesson

import (
	"time"

	"github.com/brightbay/brightrelay/internal/control/negotiate"
	"github.com/brightbay/brightrelay/internal/control/protocol"
)

// announceEvery keeps one member's flood of changes from reaching the others.
const announceEvery = 100 * time.Millisecond

// announcement is what waits for announceSoon's timer.
type announcement uint8

const (
	noAnnouncement announcement = iota
	offersDue
	rosterDue // and the offers
)

// tellEveryone follows a change of who is here.
func (l *Lesson) tellEveryone() {
	l.sendRoster()
	l.sendOffers()
}

func (l *Lesson) sendRoster() { l.broadcast(l.rosterMessage()) }

func (l *Lesson) rosterMessage() protocol.Message {
	var people []protocol.Person
	for _, member := range l.record.Members {
		if s := l.sessionOf(member.ID); s != nil {
			person := protocol.Person{Member: member.ID, Name: member.Name, Role: string(member.Role)}
			person.State, person.Tracks = s.party.Describe(s.state)
			people = append(people, person)
		}
	}
	return protocol.Message{Type: protocol.TypeRoster, People: people}
}

func (l *Lesson) setState(s *Session, state protocol.State) {
	s.media.SetOff(negotiate.SwitchedOff(state))
	l.showState(s, state)
}

func (l *Lesson) showState(s *Session, state protocol.State) {
	if s.state != state {
		l.announceSoon()
		s.state, l.announcement = state, rosterDue
	}
}

// announceSoon passes what the clients have said on to the others, and to the standbys.
func (l *Lesson) announceSoon() {
	if l.announcement != noAnnouncement {
		return
	}
	l.announcement = offersDue
	l.after(announceEvery, func() {
		if l.announcement == rosterDue {
			l.sendRoster()
		}
		l.announcement = noAnnouncement
		for _, s := range l.sessions {
			if l.owned() || !s.mirrored() {
				s.party.SetScreen(s.party.Screen().After(s.state.Screen))
			}
		}
		l.sendOffers()
	})
}
