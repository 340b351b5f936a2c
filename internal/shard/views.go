package shard

import (
	"slices"

	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/udp"
	"github.com/brightbay/brightrelay/internal/wire"
)

// SetViews lists every encoding that the client has agreed to receive, without waiting.
// Each starts once its publisher carries media here.
func (s *Session) SetViews(views []track.View) {
	s.shard.commands.Post(func() {
		s.views = views
		for _, publisher := range s.room.open {
			s.view(publisher)
		}
	})
}

// view applies the views of one publisher's encodings.
func (s *Session) view(publisher *Session) {
	if s.peer == nil || publisher.peer == nil {
		return
	}
	for _, v := range s.views {
		if v.Size != track.Off && slices.Contains(publisher.ssrcs, v.SSRC) {
			s.peer.SubscribeTrack(udp.Now(), publisher.peer, v.SSRC)
		}
	}
}

func plainTracks(tracks []track.Track) (plain wire.Tracks) {
	if t, ok := track.Find(tracks, track.Microphone); ok {
		plain.Audio = t.Encodings[0].SSRC
	}
	if t, ok := track.Find(tracks, track.Camera); ok {
		plain.Video, plain.VideoRTX = t.Encodings[0].SSRC, t.Encodings[0].RTX
	}
	return plain
}
