package shard

import (
	"maps"
	"slices"

	"github.com/brightbay/brightrelay/internal/wire"
)

// This file keeps a room's SSRCs apart. Its methods need the room's mu held.

// reservedSSRCs are the relay's own, and those that Chromium's receivers report from.
var reservedSSRCs = []uint32{wire.RelaySSRC, 1, 0xfa17fa17}

// preset is the SSRCs that a room sets aside for one member. The others' offers name
// them ahead of time, so a member who adopts them plays with no further offer.
type preset struct {
	tracks wire.Tracks
	holder *Session // the last that adopted them
}

func (p *preset) held() bool { return p.holder != nil && !p.holder.ended.Load() }

// spent reports whether packets may have left under the SSRCs. A standby's have not,
// so a member who connects to it again costs the others nothing.
func (p *preset) spent() bool { return p.holder != nil && !p.held() && p.holder.carried.Load() }

// covers reports whether a publisher's audio and video have these SSRCs. Its RTX may
// have any, since that ends at the relay.
func (p *preset) covers(t wire.Tracks) bool {
	return t != wire.Tracks{} && sameOrAbsent(p.tracks.Audio, t.Audio) && sameOrAbsent(p.tracks.Video, t.Video)
}

func sameOrAbsent(expected, ssrc uint32) bool { return ssrc == 0 || ssrc == expected }

func (r *Room) presetOf(member string) *preset {
	if p := r.presets[member]; p != nil && !p.spent() {
		return p
	}
	r.presets[member] = &preset{tracks: r.freeTracks()}
	return r.presets[member]
}

func (r *Room) keepPresetsOf(members []string) {
	maps.DeleteFunc(r.presets, func(member string, _ *preset) bool {
		return !slices.Contains(members, member) && r.sessionOf(member) == nil
	})
}

// claim gives a session the SSRCs of its first answer, and settles how offers name them.
func (r *Room) claim(s *Session, tracks wire.Tracks) error {
	p := r.presetOf(s.config.ID)
	adopts := !p.held() && p.covers(tracks)
	ssrcs := tracks.SSRCs()
	for i, ssrc := range ssrcs {
		granted := adopts && slices.Contains(p.tracks.SSRCs(), ssrc)
		if !granted && r.taken(ssrc) || slices.Contains(ssrcs[:i], ssrc) {
			return ErrSSRCConflict
		}
	}
	s.tracks = tracks
	if adopts {
		p.holder, tracks = s, p.tracks
	} else if tracks.Video != 0 && tracks.VideoRTX == 0 {
		tracks.VideoRTX = r.freeTracks().VideoRTX
	}
	if len(ssrcs) > 0 {
		s.source = source{ID: s.config.ID, Tracks: tracks}
	}
	return nil
}

func (r *Room) freeTracks() wire.Tracks {
	for {
		if tracks := wire.RandomTracks(); !slices.ContainsFunc(tracks.SSRCs(), r.taken) {
			return tracks
		}
	}
}

// taken holds after a publisher has gone, for as long as any session lives that was
// offered the SSRC: a second stream under it would repeat SRTP indexes with that session's key.
func (r *Room) taken(ssrc uint32) bool {
	has := func(t wire.Tracks) bool { return t.Audio == ssrc || t.Video == ssrc || t.VideoRTX == ssrc }
	for _, p := range r.presets {
		if has(p.tracks) {
			return true
		}
	}
	return slices.Contains(reservedSSRCs, ssrc) || slices.ContainsFunc(r.sessions, func(s *Session) bool {
		return !s.ended.Load() && (has(s.tracks) || has(s.source.Tracks) || slices.ContainsFunc(s.offered, has))
	})
}
