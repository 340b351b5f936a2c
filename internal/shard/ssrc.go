package shard

import (
	"math/rand/v2"
	"slices"

	"github.com/brightbay/brightrelay/internal/wire"
)

// reservedSSRCs are the relay's own, and those that Chromium's receivers report from.
var reservedSSRCs = []uint32{wire.RelaySSRC, 1, 0xfa17fa17}

// ssrcRegistry keeps a room's SSRCs apart. One stays taken after its publisher
// has gone, for as long as any session from that time lives: a second stream
// under it would repeat SRTP indexes with that session's key.
type ssrcRegistry struct{ claims []ssrcClaim }

type ssrcClaim struct {
	ssrcs []uint32
	// Once the publisher has gone, the sessions that were open then take its place.
	publisher *Session
	witnesses []*Session
}

// claim takes a publisher's SSRCs, and picks one for RTX if it has none.
func (r *ssrcRegistry) claim(publisher *Session, tracks wire.Tracks) (wire.Tracks, error) {
	for tracks.Video != 0 && tracks.VideoRTX == 0 {
		if ssrc := rand.Uint32(); !r.taken(ssrc) && ssrc != tracks.Audio && ssrc != tracks.Video {
			tracks.VideoRTX = ssrc
		}
	}
	ssrcs := tracks.SSRCs()
	for i, ssrc := range ssrcs {
		if r.taken(ssrc) || slices.Contains(ssrcs[:i], ssrc) {
			return wire.Tracks{}, ErrSSRCConflict
		}
	}
	r.claims = append(r.claims, ssrcClaim{ssrcs: ssrcs, publisher: publisher})
	return tracks, nil
}

func (r *ssrcRegistry) taken(ssrc uint32) bool {
	return slices.Contains(reservedSSRCs, ssrc) ||
		slices.ContainsFunc(r.claims, func(c ssrcClaim) bool { return slices.Contains(c.ssrcs, ssrc) })
}

// update notes which publishers have gone, and frees the SSRCs that none of the
// present sessions can have seen.
func (r *ssrcRegistry) update(present []*Session) {
	ended := func(s *Session) bool { return s.ended.Load() }
	for i := range r.claims {
		c := &r.claims[i]
		if c.publisher != nil && ended(c.publisher) {
			c.publisher, c.witnesses = nil, slices.Clone(present)
		}
		c.witnesses = slices.DeleteFunc(c.witnesses, ended)
	}
	r.claims = slices.DeleteFunc(r.claims, func(c ssrcClaim) bool { return c.publisher == nil && len(c.witnesses) == 0 })
}
