package signal

import (
	"errors"

	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/shard"
)

// sendOffers brings each session's streams up to date, unless it has yet to answer its last offer.
func (l *lesson) sendOffers() {
	members := make([]string, len(l.record.Members))
	for i, member := range l.record.Members {
		members[i] = member.ID
	}
	for _, s := range l.sessions {
		if s.media.OfferDue(members) {
			s.offers++
			s.out.Send(offerMessage(s.offers, s.media.Offer(members)))
		}
	}
}

func offerMessage(id uint64, offer shard.Offer) protocol.Message {
	m := protocol.Message{Type: protocol.TypeOffer, ID: id, SDP: offer.SDP, Preset: protocol.SSRCs(offer.Preset)}
	for _, stream := range offer.Streams {
		m.Streams = append(m.Streams, protocol.Stream{
			Member: stream.ID, AudioMid: stream.AudioMid, VideoMid: stream.VideoMid,
			SSRCs: protocol.SSRCs(stream.Tracks),
		})
	}
	return m
}

func (l *lesson) answer(s *session, id uint64, sdp string) *protocol.Error {
	if id != s.offers {
		return protocol.NewError(protocol.CodeBadMessage, "no offer with this id awaits an answer")
	}
	switch err := s.media.Answer(sdp); {
	case errors.Is(err, shard.ErrSSRCConflict):
		return protocol.NewError(protocol.CodeSSRCConflict, err.Error())
	case errors.Is(err, shard.ErrClosed):
		return protocol.NewError(protocol.CodeReconnect, err.Error())
	case err != nil:
		return protocol.NewError(protocol.CodeBadMessage, "answer: "+err.Error())
	}
	l.sendOffers()
	return nil
}
