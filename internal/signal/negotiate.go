package signal

import (
	"errors"
	"slices"

	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/shard"
)

// negotiation is a session's offers and answers on its present socket.
type negotiation struct {
	id      uint64 // of the last offer
	waiting bool   // for its answer
	hasSDP  bool   // it was not only the standbys'
	// For each standby, what has yet to be passed on to it.
	answers map[string]string
	reopens map[string]bool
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
			due = due || !l.owned() && s.media.OfferDue(members)
		case !s.negotiation.waiting && s.media.OfferDue(members):
			s.offer(offerMessage(s.media.Offer(members)))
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
}

func offerMessage(offer shard.Offer) protocol.Message {
	m := protocol.Message{SDP: offer.SDP, Preset: protocol.SSRCs(offer.Preset)}
	for _, stream := range offer.Streams {
		m.Streams = append(m.Streams, protocol.Stream{
			Member: stream.ID, AudioMid: stream.AudioMid, VideoMid: stream.VideoMid,
			SSRCs: protocol.SSRCs(stream.Tracks),
		})
	}
	return m
}

func (l *lesson) answer(s *session, m protocol.Message) *protocol.Error {
	n := &s.negotiation
	if !n.waiting || m.ID != n.id {
		return protocol.NewError(protocol.CodeBadMessage, "no offer with this id awaits an answer")
	}
	n.waiting = false
	if n.hasSDP {
		if refusal := s.takeAnswer(m.SDP); refusal != nil {
			return refusal
		}
	}
	for _, part := range m.Standbys {
		if slices.Contains(l.record.Standbys(), part.Relay) {
			n.answers[part.Relay] = part.SDP
		}
	}
	l.sendOffers()
	return nil
}

func (s *session) takeAnswer(sdp string) *protocol.Error {
	switch err := s.media.Answer(sdp); {
	case errors.Is(err, shard.ErrSSRCConflict):
		return protocol.NewError(protocol.CodeSSRCConflict, err.Error())
	case errors.Is(err, shard.ErrClosed):
		return protocol.NewError(protocol.CodeReconnect, err.Error())
	case err != nil:
		return protocol.NewError(protocol.CodeBadMessage, "answer: "+err.Error())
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
