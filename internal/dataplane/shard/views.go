package shard

import (
	"slices"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/track"
)

// SetViews lists every encoding that the client has agreed to receive, without waiting.
// Each starts once its publisher carries media here.
func (s *Session) SetViews(views []track.View) {
	s.shard.commands.Defer(func() {
		now := udp.Now()
		for _, old := range s.views {
			if s.peer != nil && !slices.ContainsFunc(views, func(v track.View) bool { return v.SSRC == old.SSRC }) {
				s.peer.Withdraw(now, old.SSRC)
			}
		}
		s.views = views
		for _, publisher := range s.room.open {
			s.view(publisher)
		}
	})
}

// SetOff lists the client's own tracks that it has switched off, without waiting.
func (s *Session) SetOff(off []track.Source) {
	s.shard.commands.Defer(func() {
		if s.off = off; s.peer != nil {
			s.peer.SetOff(udp.Now(), off)
		}
	})
}

// view applies the views of one publisher's encodings.
func (s *Session) view(publisher *Session) {
	if s.peer != nil && publisher.peer != nil {
		s.peer.ViewEncodings(udp.Now(), publisher.peer, s.views)
	}
}
