package lesson

import (
	"github.com/brightbay/brightrelay/internal/control/protocol"
)

// Hello takes a session's first answer, by whichever way is ahead of its socket. A copy changes nothing.
func (l *Lesson) Hello(s *Session, hello protocol.Hello) {
	if s.stage == ended || !s.party.AwaitsFirstAnswer(max(hello.Version, 1)) || s.preparedAnswer != "" || !hello.Has(s.media.Transport().ICE.Password) {
		return
	}
	if s.prepared {
		s.preparedAnswer = hello.SDP
	} else {
		l.takeHello(s, hello.SDP)
	}
}

// HelloOf is Hello for one that came with a token, and not on its connection.
func (l *Lesson) HelloOf(member string, hello protocol.Hello) {
	if s := l.sessionOf(member); s != nil {
		l.Hello(s, hello)
	}
}

func (l *Lesson) takeHello(s *Session, sdp string) {
	if refusal := l.takeAnswer(s, sdp); refusal != nil {
		l.end(s, refusal)
		return
	}
	s.welcomed = true
	l.emit(countHellos)
	if s.negotiation.awaits == ownSDP {
		s.negotiation.awaits = standbysOnly
	}
	l.updateStreams() // the standbys have no news until the whole answer comes
}

// SendsHello reports whether the session's DTLS may begin before its answer has come.
func (s *Session) SendsHello() bool { return s.sendsHello }
