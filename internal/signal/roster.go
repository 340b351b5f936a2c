package signal

import (
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/token"
)

// rosterEvery keeps one member's flood of changes from reaching the others.
const rosterEvery = 100 * time.Millisecond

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

func (l *lesson) sendRoster() { l.broadcast(l.rosterMessage()) }

func (l *lesson) rosterMessage() protocol.Message {
	var people []protocol.Person
	for _, member := range l.record.Members {
		if s := l.sessionOf(member.ID); s != nil {
			people = append(people, protocol.Person{Member: member.ID, Name: member.Name, Role: string(member.Role), State: s.state})
		}
	}
	return protocol.Message{Type: protocol.TypeRoster, People: people}
}

func (l *lesson) setState(s *session, state protocol.State) {
	if s.state == state {
		return
	}
	s.state = state
	if !l.rosterDue {
		l.rosterDue = true
		l.after(rosterEvery, func() {
			l.rosterDue = false
			l.sendRoster()
			l.mirrorAll()
		})
	}
}
