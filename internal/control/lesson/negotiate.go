package lesson

import (
	"errors"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/negotiate"
	"github.com/brightbay/brightrelay/internal/control/protocol"
)

// A client cannot see that its own half of a channel is deep in TCP's back-off. So a channel whose offer has no
// answer after answerWithin is closed, and the client attaches another. That doubles, in case it is only slow.
// A first offer starts at firstStalls: it is the most work for a slow device, and the client times that one itself.
const answerWithin, firstStalls, mostStalls = 3 * time.Second, 1, 3

// negotiation is a session's offers and answers on its present channel.
type negotiation struct {
	id     uint64 // of the last offer
	awaits awaited
	stalls int // offers in a row that got no answer
	// For each standby, what has yet to be passed on to it.
	answers map[string]string
	reopens map[string]bool
}

// awaited is what the answer to the last offer must have.
type awaited uint8

const (
	nothing      awaited = iota // it has come
	standbysOnly                // the offer had only their parts
	ownSDP
)

func newNegotiation(lastID uint64) negotiation {
	return negotiation{id: lastID, stalls: firstStalls, answers: map[string]string{}, reopens: map[string]bool{}}
}

// sendOffers follows a change that the standbys must learn of too.
func (l *Lesson) sendOffers() {
	l.updateStreams()
	l.Remirror()
}

// updateStreams brings each session's streams up to date, unless it has yet to answer its last offer.
func (l *Lesson) updateStreams() {
	due := false
	for _, s := range l.sessions {
		switch {
		case s.mirrored():
			due = l.needsOffer(s) && (!l.owned() || s.negotiation.awaits == nothing) || due
		case s.negotiation.awaits == nothing:
			if offer, due := l.nextOffer(s); due {
				l.offer(s, offer)
			}
		}
	}
	if due { // a whole offer comes only with a round of mirroring
		l.askOwner()
		l.Remirror()
	}
}

func (l *Lesson) offer(s *Session, m protocol.Message) {
	n := &s.negotiation
	if n.id, n.awaits = n.id+1, ownSDP; m.SDP == "" {
		n.awaits = standbysOnly
	}
	m.Type, m.ID = protocol.TypeOffer, n.id
	l.send(s, m)
	if s.mirrored() {
		l.awaitAnswer(s, answerWithin<<n.stalls, l.now.Add(answerWithin<<mostStalls))
	}
}

// awaitAnswer closes the channel unless the last offer is answered in time. A client that
// pings meanwhile is only slow, and a new channel would bring it the same work again.
func (l *Lesson) awaitAnswer(s *Session, within time.Duration, latest time.Time) {
	n := &s.negotiation
	id, c := n.id, s.channel
	l.after(within, func() {
		if !c.attached() || n.id != id || n.awaits == nothing {
			return
		}
		if more := min(answerWithin-l.since(c.pingedAt), latest.Sub(l.now)); more > 0 {
			l.awaitAnswer(s, more, latest)
			return
		}
		n.stalls = min(n.stalls+1, mostStalls)
		l.dropStalled(s)
	})
}

// nextOffer returns the session's next offer, and whether one is due.
func (l *Lesson) nextOffer(s *Session) (offer protocol.Message, due bool) {
	if !l.needsOffer(s) {
		return offer, false
	}
	if offer = s.party.Offer(l.publishersFor(s)); s.party.AllowsICERestart() {
		offer.ICEServers = l.config.Credentials.ICEServers(s.id)
	}
	s.applyViews()
	return offer, true
}

func (l *Lesson) answer(s *Session, m protocol.Message) *protocol.Error {
	n := &s.negotiation
	if n.awaits == nothing || m.ID != n.id {
		return protocol.NewError(protocol.CodeBadMessage, "no offer with this id awaits an answer")
	}
	awaited := n.awaits
	if n.awaits, n.stalls = nothing, 0; awaited == ownSDP {
		if refusal := l.takeAnswer(s, m.SDP); refusal != nil {
			return refusal
		}
	}
	for _, part := range m.Standbys {
		if slices.Contains(l.record.Standbys(), part.Relay) {
			n.answers[part.Relay] = part.SDP
			delete(n.reopens, part.Relay) // it has had the connection since it asked for one
		}
	}
	l.sendOffers()
	return nil
}

func (l *Lesson) takeAnswer(s *Session, sdp string) *protocol.Error {
	_, expected := s.party.Describe(s.state)
	sent, restarts := s.party.Sends(), s.party.AllowsICERestart()
	before, _ := s.party.Tracks()
	first, err := s.party.Answer(sdp)
	published, offered := s.party.Tracks()
	switch {
	case errors.Is(err, negotiate.ErrSSRCConflict):
		return protocol.NewError(protocol.CodeSSRCConflict, err.Error())
	case err != nil:
		return protocol.NewError(protocol.CodeBadMessage, "answer: "+err.Error())
	case restarts:
		s.media.SetClientICE(s.party.ICE())
	case first != nil:
		if err := s.media.Connect(first, published, offered); err != nil {
			return protocol.NewError(protocol.CodeReconnect, err.Error())
		}
	}
	if first == nil && len(published) > len(before) {
		s.media.AddTracks(published, offered)
	}
	for _, other := range l.sessions {
		if other == s || sent != s.party.Sends() {
			other.applyViews()
		}
	}
	if _, tracks := s.party.Describe(s.state); tracks != expected {
		l.sendRoster()
	}
	return nil
}

// reopen has a standby replace a client's connection. That costs as much as a join.
func (l *Lesson) reopen(s *Session, standby string) {
	if s.mirrored() && slices.Contains(l.record.Standbys(), standby) && l.limitJoins(s.claims) == nil {
		s.negotiation.reopens[standby] = true
		l.Remirror()
	}
}
