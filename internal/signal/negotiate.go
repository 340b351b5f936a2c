package signal

import (
	"errors"

	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/shard"
)

// offer sends a session the room's present streams, as soon as its last offer is answered.
func (l *lesson) offer(s *session) {
	if s.awaitsAnswer {
		s.offerDue = true
		return
	}
	publishers := make([]*shard.Session, len(l.sessions))
	for i, other := range l.sessions {
		publishers[i] = other.media
	}
	offer := s.media.Offer(publishers)
	s.offers++
	s.awaitsAnswer, s.offerDue = true, false
	m := protocol.Message{Type: protocol.TypeOffer, ID: s.offers, SDP: offer.SDP}
	for _, stream := range offer.Streams {
		m.Streams = append(m.Streams, protocol.Stream{
			Member: stream.ID, AudioMid: stream.AudioMid, VideoMid: stream.VideoMid,
			AudioSSRC: stream.Tracks.Audio, VideoSSRC: stream.Tracks.Video, VideoRTXSSRC: stream.Tracks.VideoRTX,
		})
	}
	s.out.Send(m)
}

func (l *lesson) offerToOthers(s *session) {
	for _, other := range l.sessions {
		if other != s {
			l.offer(other)
		}
	}
}

func (l *lesson) answer(s *session, id uint64, sdp string) *protocol.Error {
	if !s.awaitsAnswer || id != s.offers {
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
	s.awaitsAnswer = false
	if id == 1 {
		s.tracks, _ = s.media.Tracks()
		if s.publishes() {
			l.offerToOthers(s)
		}
	}
	if s.offerDue {
		l.offer(s)
	}
	return nil
}
