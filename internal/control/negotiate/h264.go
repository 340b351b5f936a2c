package negotiate

import (
	"slices"

	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

// Our clients are offered no H.264 until someone has come who may send it. A camera that has the choice sends
// only its large encoding in it, so that everyone can play the small one. See journal/h264.md.

// BarH264 names the members whose cameras must do without it, and reports whether that is a change.
func (r *Room) BarH264(members []string) (changed bool) {
	changed, r.barredH264 = !slices.Equal(members, r.barredH264), members
	return changed
}

// LacksH264 reports whether the party cannot play it, by its features or by an answer.
func (p *Party) LacksH264() bool { return !p.config.Features.H264 || p.declinedH264 }

// Unplayable reports whether a publisher's track is in no format that the party plays, and never will be.
func (p *Party) Unplayable(from *Party, source track.Source) bool {
	return from.config.Features.H264Only && source.Video() && from != p && p.LacksH264()
}

// wantsH264 reports whether the party should send its large camera in it. AV1 is sharper, and comes first.
func (p *Party) wantsH264(av1 track.Needs) bool {
	return p.config.Features.H264Camera && !av1.Has(track.Camera, 0) && !slices.Contains(p.room.barredH264, p.config.Member)
}

// useOfH264 lists it from the start for a client with no channel, which is not one of ours: pion takes no codec that an m-line gains later.
func (p *Party) useOfH264(av1 track.Needs) transport.Use {
	features := p.config.Features
	return use(features.H264 && (p.room.hasH264 || !features.Channel), p.wantsH264(av1))
}
