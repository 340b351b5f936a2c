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
		Client: s.client, Age: time.Since(s.began), Shown: s.hasShown(), Ended: s.ended, Left: s.switched == room.EveryEpoch, Found: s.found,
	}
}

// hasShown reports whether the client was still there after its dial had arrived.
func (s *session) hasShown() bool {
	return s.connected || s.answered || s.socket != nil && s.socket.answered.Load()
}

// setSocket keeps what the last one has shown. The new one may be nil.
func (s *session) setSocket(k *socket) { s.answered, s.socket = s.hasShown(), k }

// endedStay outlasts its session until the client is off the record's lists.
type endedStay struct {
	room.Stay
	member string
	began  time.Time
	tenure room.Tenure // in which the session began
}

func (e endedStay) stay() room.Stay {
	e.Age = time.Since(e.began)
	return e.Stay
}

// beginStay takes a session that is let in. No stay that has ended before may keep its client out any more.
func (l *lesson) beginStay(s *session) {
	s.found, s.tenure = l.record.Rivals(s.client), l.record.Tenure()
	for _, stays := range []map[string]endedStay{l.endedStays, l.lastStays} {
		for key, ended := range stays {
			if i := slices.Index(ended.Found, s.client); i >= 0 {
				ended.Found = slices.Concat(ended.Found[:i], ended.Found[i+1:]) // a copy, since a Presence may share it
				stays[key] = ended
			}
		}
	}
}

func (l *lesson) keepStay(s *session, reason *protocol.Error) {
	if l.endedStays == nil {
		l.endedStays, l.lastStays = map[string]endedStay{}, map[string]endedStay{}
	}
	ended := endedStay{s.stay(), s.claims.Member, s.began, s.tenure}
	switch earlier := l.endedStays[s.client]; {
	case reason == errReplaced: // it counts no more, or two that began close together could end each other
		ended.Shown = false
		delete(l.lastStays, ended.member)
	case ended.Shown:
		l.lastStays[ended.member] = ended
	case earlier.Shown: // this dial may have come late, so it says nothing of the client's age, or of whom it found
		earlier.Left = ended.Left
		ended = earlier
	}
	l.endedStays[s.client] = ended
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
		stays = append(stays, ended.stay())
	}
	return stays
}

// wasReplaced reports whether a younger client has been here while this one was away. The record may not say so yet,
// or ever: after all of a room's relays have died, only the client's own dial tells its age.
func (l *lesson) wasReplaced(s *session, age time.Duration) bool {
	if age < room.ClearlyOlder {
		return false // it is a new stay, whatever its ID
	}
	age = time.Since(s.began) // before the others' ages, so that a stall can only let it in
	stays := l.stays()
	// Under another owner, the client may have been let in since.
	if last, ok := l.lastStays[s.claims.Member]; ok && l.owned() && last.tenure == l.record.Tenure() {
		stays = append(stays, last.stay())
	}
	return l.record.IsReplaced(s.client) || slices.ContainsFunc(stays, func(stay room.Stay) bool { return l.record.Replaces(stay, s.client, age) })
}
