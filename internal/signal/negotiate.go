package signal

import (
	"errors"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/negotiate"
	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/shard"
)

// A client cannot see that its own half of a socket is deep in TCP's back-off. So a socket whose offer has no
// answer after answerWithin is closed, and the client attaches another. That doubles, in case it is only slow.
// A first offer starts at firstStalls: it is the most work for a slow device, and the client times that one itself.
const answerWithin, firstStalls, mostStalls = 3 * time.Second, 1, 3

// negotiation is a session's offers and answers on its present socket.
type negotiation struct {
	id      uint64 // of the last offer
	waiting bool   // for its answer
	stalls  int    // offers in a row that got no answer
	hasSDP  bool   // it was not only the standbys'
	// For each standby, what has yet to be passed on to it.
	answers map[string]string
	reopens map[string]bool
}

func newNegotiation(lastID uint64) negotiation {
	return negotiation{id: lastID, stalls: firstStalls, answers: map[string]string{}, reopens: map[string]bool{}}
}

func (l *lesson) memberIDs() []string {
	members := make([]string, len(l.record.Members))
	for i, member := range l.record.Members {
		members[i] = member.ID
	}
	return members
}

// sendOffers brings each session's streams up to date, unless it has yet to answer its last offer.
func (l *lesson) sendOffers() {
	members, due := l.memberIDs(), false
	for _, s := range l.sessions {
		switch {
		case s.mirrored:
			due = due || !l.owned() && s.party.OfferDue(members)
		case !s.negotiation.waiting:
			if offer, due := l.nextOffer(s); due {
				s.offer(offer)
			}
		}
	}
	if due {
		l.askOwner()
	}
	l.mirrorAll()
}

func (s *session) offer(m protocol.Message) {
	n := &s.negotiation
	n.id, n.waiting, n.hasSDP = n.id+1, true, m.SDP != ""
	m.Type, m.ID = protocol.TypeOffer, n.id
	s.send(m)
	if s.mirrored {
		s.awaitAnswer(answerWithin<<n.stalls, time.Now().Add(answerWithin<<mostStalls))
	}
}

// awaitAnswer closes the socket unless the last offer is answered in time. A client that
// pings meanwhile is only slow, and a new socket would bring it the same work again.
func (s *session) awaitAnswer(within time.Duration, latest time.Time) {
	n := &s.negotiation
	id, k := n.id, s.socket
	s.lesson.after(within, func() {
		if s.socket != k || n.id != id || !n.waiting || s.ended {
			return
		}
		if more := min(time.Until(k.pingedAt.Add(answerWithin)), time.Until(latest)); more > 0 {
			s.awaitAnswer(more, latest)
			return
		}
		n.stalls = min(n.stalls+1, mostStalls)
		s.dropSocket()
	})
}

// dropSocket closes a socket that seems stalled, and keeps the session for the next.
func (s *session) dropSocket() {
	s.lesson.hub.count("sockets_stalled")
	s.socket.hangUp(nil, 0)
	s.socket = nil
	s.socketless = time.Now()
}

// nextOffer returns the session's next offer, and whether one is due.
func (l *lesson) nextOffer(s *session) (offer protocol.Message, due bool) {
	members := l.memberIDs()
	if !s.party.OfferDue(members) {
		return offer, false
	}
	offer = s.party.Offer(members)
	s.applyViews()
	return offer, true
}

func (l *lesson) answer(s *session, m protocol.Message) *protocol.Error {
	n := &s.negotiation
	if !n.waiting || m.ID != n.id {
		return protocol.NewError(protocol.CodeBadMessage, "no offer with this id awaits an answer")
	}
	n.waiting, n.stalls = false, 0
	if n.hasSDP {
		if refusal := s.takeAnswer(m.SDP); refusal != nil {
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

func (s *session) takeAnswer(sdp string) *protocol.Error {
	_, expected := s.party.Describe(s.state)
	sent := s.party.Sends()
	first, err := s.party.Answer(sdp)
	if first != nil {
		published, offered := s.party.Tracks()
		err = s.media.Connect(first, published, offered)
	}
	switch {
	case errors.Is(err, negotiate.ErrSSRCConflict):
		return protocol.NewError(protocol.CodeSSRCConflict, err.Error())
	case errors.Is(err, shard.ErrClosed):
		return protocol.NewError(protocol.CodeReconnect, err.Error())
	case err != nil:
		return protocol.NewError(protocol.CodeBadMessage, "answer: "+err.Error())
	}
	for _, other := range s.lesson.sessions {
		if other == s || sent != s.party.Sends() {
			other.applyViews()
		}
	}
	if _, tracks := s.party.Describe(s.state); tracks != expected {
		s.lesson.sendRoster()
	}
	return nil
}

// reopen has a standby replace a client's connection. That costs as much as a join.
func (l *lesson) reopen(s *session, standby string) {
	if s.mirrored && slices.Contains(l.record.Standbys(), standby) && l.limitJoins(s.claims) == nil {
		s.negotiation.reopens[standby] = true
		l.mirrorAll()
	}
}
