package signal

import (
	"time"

	"github.com/brightbay/brightrelay/internal/negotiate"
	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/token"
)

const (
	// announceEvery keeps one member's flood of changes from reaching the others.
	announceEvery = 100 * time.Millisecond
	// sayWithin is a welcome's round trip on a poor link. A client that is slower is set right by its message.
	sayWithin = time.Second
)

// Membership returns the member that a token names, or why they are not let in.
func Membership(record room.Room, claims token.Claims) (room.Member, *protocol.Error) {
	if record.Closed {
		return room.Member{}, protocol.NewError(protocol.CodeNoRoom, "the room was deleted")
	}
	member, ok := record.Admit(claims.Member, claims.Incarnation)
	if !ok {
		return member, protocol.NewError(protocol.CodeRemoved, "this member was removed from the room")
	}
	return member, nil
}

// Admissible says why a client may neither join nor be sent a route, if that is so.
func Admissible(record room.Room, claims token.Claims, client string, seen protocol.Seen) *protocol.Error {
	_, refusal := Membership(record, claims)
	if refusal == nil && record.IsReplaced(client, seen.Revision) {
		return errReplaced
	}
	return refusal
}

func (l *lesson) sendRoster() { l.broadcast(l.rosterMessage()) }

func (l *lesson) rosterMessage() protocol.Message {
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

func (l *lesson) setState(s *session, state protocol.State) {
	s.media.SetOff(negotiate.SwitchedOff(state))
	l.showState(s, state)
}

func (l *lesson) showState(s *session, state protocol.State) {
	if s.state != state {
		s.state, l.rosterDue = state, true
		l.announceSoon()
	}
}

// forgetUnsaid drops what a client said on an earlier socket and has not said again,
// since it leaves out a state or a list of views that is empty.
func (l *lesson) forgetUnsaid(s *session, k *socket) {
	if s.ended || s.socket != k || s.features.SaysAll {
		return
	}
	if !k.saidState && !s.said.state.After(s.said.welcome) {
		s.said.state = time.Now()
		// The welcome may have been lost, so silence must not stop a screen.
		s.media.SetOff(negotiate.SwitchedOff(protocol.State{Screen: s.state.Screen}))
		l.showState(s, protocol.State{})
	}
	if !k.saidViews && !s.said.views.After(s.said.welcome) {
		s.said.views = time.Now()
		l.setViews(s, nil)
	}
}

// announceSoon passes what the clients have said on to the others, and to the standbys.
func (l *lesson) announceSoon() {
	if l.announcing {
		return
	}
	l.announcing = true
	l.after(announceEvery, func() {
		if l.rosterDue {
			l.sendRoster()
		}
		l.announcing, l.rosterDue = false, false
		for _, s := range l.sessions {
			if l.owned() || !s.mirrored {
				s.party.SetScreen(s.party.Screen().After(s.state.Screen))
			}
		}
		l.sendOffers()
	})
}
