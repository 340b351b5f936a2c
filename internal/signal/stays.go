package signal

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/room"
)

// This file tells the record which clients have been here, so that one that was replaced in its absence stays out: see room.Absent.

func (s *session) stay() room.Stay {
	return room.Stay{
		Client: s.client, Age: time.Since(s.began), Ended: s.ended, Left: s.switched == room.EveryEpoch,
		Shown: s.connected || s.socket != nil && s.socket.answered.Load(),
	}
}

// endedStay outlasts its session until the client is off the record's lists.
type endedStay struct {
	room.Stay
	member string
	began  time.Time
}

func (l *lesson) keepStay(s *session, reason *protocol.Error) {
	if l.endedStays == nil {
		l.endedStays = map[string]endedStay{}
	}
	stay := s.stay()
	// One that was replaced counts no more, or two that began close together could end each other.
	stay.Shown = (stay.Shown || l.endedStays[s.client].Shown) && reason != errReplaced
	l.endedStays[s.client] = endedStay{stay, s.claims.Member, s.began}
}

// forgetStays spares those of a member who is dialling, since the owner has stored no verdict on that client.
func (l *lesson) forgetStays() {
	for client, ended := range l.endedStays {
		switch {
		case slices.Contains(l.record.Clients, client) || l.expects(ended.member):
		case slices.Contains(l.record.Listed(), client):
			ended.Shown = false
			l.endedStays[client] = ended
		default:
			delete(l.endedStays, client)
		}
	}
}

func (l *lesson) expects(member string) bool {
	for s := range l.expected {
		if s.claims.Member == member {
			return true
		}
	}
	return false
}

func (l *lesson) stays() (stays []room.Stay) {
	for _, s := range l.sessions {
		stays = append(stays, s.stay())
	}
	for _, ended := range l.endedStays {
		ended.Age = time.Since(ended.began)
		stays = append(stays, ended.Stay)
	}
	return stays
}

// wasReplaced reports whether a younger client has been here while this one was away. The record may not say so yet.
func (l *lesson) wasReplaced(s *session, age time.Duration) bool {
	if age < room.ClearlyOlder {
		return false // it is a new stay, whatever its ID
	}
	for _, ended := range l.endedStays {
		if ended.Shown && ended.member == s.claims.Member && ended.Client != s.client && ended.began.Sub(s.began) > room.ClearlyOlder {
			return true
		}
	}
	return l.record.IsReplaced(s.client)
}
