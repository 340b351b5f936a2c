package shard

import (
	"slices"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/track"
)

// AddTracks takes Connect's lists again, once more have been appended to them.
func (s *Session) AddTracks(published, offered []track.Track) {
	s.shard.call(func() {
		if s.phase == closed {
			return
		}
		for _, ssrc := range track.SSRCs(published[len(s.published):]) {
			if !slices.Contains(s.ssrcs, ssrc) {
				s.ssrcs = append(s.ssrcs, ssrc)
			}
			if s.receiver != nil {
				s.receiver.Expect(ssrc)
				s.claimSSRC(ssrc)
			}
		}
		if s.published, s.offered = published, offered; s.peer != nil {
			s.peer.AddTracks(udp.Now(), published, offered)
		}
	})
}
