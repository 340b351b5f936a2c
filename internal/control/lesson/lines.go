package lesson

import (
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
)

// A client with a control channel writes its own offers. Each relay, a standby too, sends it only the m-lines that have changed, and needs
// neither a socket nor the owner for that. A new connection, a change of formats and a channel that does not reply still take a whole offer.

// appliedWithin spans a slow device's renegotiation, and a run of losses.
const appliedWithin = 2 * time.Second

// linesState says whether a session's next change may go as lines.
type linesState uint8

const (
	linesOff   linesState = iota // its channel has not spoken, or did not reply in time
	linesReady                   // it has
	linesSent                    // and its next reply is awaited
)

// SendLines queues the m-lines of an offer on a connection's control channel. Applied should follow.
type SendLines struct {
	Peer    Peer
	Version int
	Lines   []protocol.Line
}

func (SendLines) action() {}

// Applied takes the version of the offer that a client has. It says so when its channel opens, and after each SendLines.
func (l *Lesson) Applied(s *Session, version int, declined []uint32) {
	if s.stage == ended || s.prepared {
		return
	}
	if s.party.Applied(version, declined) {
		s.applyViews()
	} else if s.lines != linesOff {
		return // it may have crossed the lines on their way
	}
	if s.lines = linesReady; l.needsOffer(s) {
		l.sendOffers()
	}
}

// needsOffer brings a session up to date with lines if it can, and otherwise reports whether a whole offer is due.
func (l *Lesson) needsOffer(s *Session) bool {
	members := l.publishersFor(s)
	if s.lines == linesSent || !s.party.OfferDue(members) {
		return false
	}
	if s.party.Outgrown(members) {
		l.after(0, func() { l.end(s, errOutgrown) }) // the caller goes through the sessions
		return false
	}
	if s.lines == linesOff || s.role == Spare || !s.party.LinesSuffice() {
		return true
	}
	version, lines := s.party.Lines(members)
	s.lines, s.linesVersion = linesSent, version
	s.applyViews()
	l.emit(SendLines{s.media, version, lines})
	l.emit(countLines)
	l.after(appliedWithin, func() {
		if s.stage != ended && s.lines == linesSent && s.linesVersion == version {
			s.lines = linesOff
			l.emit(countLinesLate)
			l.sendOffers()
		}
	})
	return false
}

var errOutgrown = protocol.NewError(protocol.CodeReconnect, "this connection has used up its m-lines")
