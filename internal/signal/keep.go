package signal

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/protocol"
)

// A new connection needs an offer and an answer over TCP, and then an offer to each partner. On a lossy link that
// takes seconds. So an owner that loses a room keeps the connections of the clients that keep theirs, and
// is warm as soon as it is a standby again. Meanwhile it carries nothing, like any standby.

// spareFor is how long those wait for the room to name this relay again. A client waits longer than this and readyFor together.
const spareFor = 6 * time.Second

// stepDown turns the owner's sessions into a standby's, and ends those that cannot be.
func (l *lesson) stepDown(reason *protocol.Error) {
	l.endEach(reason, func(s *session) bool { return !s.keepable() })
	if l.media == nil {
		return
	}
	l.media.Deactivate(l.ahead())
	for _, s := range l.sessions {
		if s.socket != nil {
			s.socket.hangUp(nil, 0) // an error would end the connection
		}
		s.socket = nil
		s.active, s.served = false, true
		s.negotiation = newNegotiation(s.negotiation.id)
		s.paused, s.needs, s.sampled = nil, nil, media.PeerStats{}
		s.media.SetLinks(s.uplinkBps, s.downlink)
		l.hub.setActive(s, false)
		l.setSpare(s, !l.record.Serves(l.hub.config.Relay))
		l.hub.count("sessions_kept")
	}
	epoch := l.record.Epoch
	l.steppedDown = epoch
	l.after(spareFor, func() {
		if l.steppedDown == epoch {
			l.endEach(nil, func(s *session) bool { return s.spare })
		}
	})
}

// keepable rules out a client on TURN: only the end of its allocation discards what waits there.
func (s *session) keepable() bool {
	contact, _ := s.media.Contact()
	return s.keeps && s.connected && !contact.Tunnelled && s.media.Silence() < readyFor && s.identity == s.lesson.record.Identity
}

func (l *lesson) setSpare(s *session, spare bool) {
	if s.spare == spare {
		return
	}
	if s.spare = spare; spare {
		l.hub.sessions.Add(-1) // no drain waits for it
	} else {
		l.hub.sessions.Add(1)
	}
}

// dismiss is for a room that does not name this relay.
func (l *lesson) dismiss() {
	l.endEach(errElsewhere, func(s *session) bool { return !s.spare })
}

// endEach ends sessions without a word to the others, as for a room that this relay does not carry.
func (l *lesson) endEach(reason *protocol.Error, ends func(*session) bool) {
	l.sessions = slices.DeleteFunc(l.sessions, func(s *session) bool {
		if ends(s) {
			l.close(s, reason)
		}
		return s.ended
	})
	l.closeMediaIfUnused()
}
