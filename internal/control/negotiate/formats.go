package negotiate

import (
	"maps"
	"slices"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

// Formats is a set of those that not every client plays. The relay rewrites nothing,
// so publishers send one only while every member can play it.
type Formats struct {
	RED bool // redundant audio
	AV1 bool
}

// Allow says which they can, and reports whether that is a change.
func (r *Room) Allow(allowed Formats) (changed bool) {
	changed, r.allowed = allowed != r.allowed, allowed
	return changed
}

// KeepAV1 names, by member, the encodings that stay in AV1 while the room is not allowed it, since
// nobody who lacks it is sent them. It reports whether that is a change.
func (r *Room) KeepAV1(kept map[string]track.Needs) (changed bool) {
	changed, r.keptAV1 = !maps.Equal(kept, r.keptAV1), kept
	return changed
}

// SentFormats is the formats of one publisher's media.
type SentFormats struct {
	RED bool
	AV1 track.Needs // the encodings in that codec
}

// wantedAV1 returns the encodings that the party should send in AV1, and their m-lines.
func (p *Party) wantedAV1() (encodings track.Needs, mids []int) {
	features, sources := p.config.Features, p.config.Layout.Sources()
	for mid, source := range sources {
		rank := 0
		if slices.Contains(sources[:mid], source) {
			rank = 1
		}
		if features.AV1 && features.SendsAV1(source) && (p.room.allowed.AV1 || p.room.keptAV1[p.config.Member].Has(source, rank)) {
			encodings, mids = encodings.With(source, rank), append(mids, mid)
		}
	}
	return encodings, mids
}

// formatsDue reports whether the last offer says other than it should of a format.
func (p *Party) formatsDue() bool {
	av1, _ := p.wantedAV1()
	return p.last.Uses != p.wantedUses() || p.asked.AV1 != av1
}

// offerFormats puts them in the next offer. Until that is answered, the party may send both the old and the new.
func (p *Party) offerFormats() {
	p.last.Uses, p.asked.RED = p.wantedUses(), p.wantsRED()
	p.asked.AV1, p.last.AV1Mids = p.wantedAV1()
	p.sends = SentFormats{RED: p.sends.RED || p.asked.RED, AV1: p.sends.AV1 | p.asked.AV1}
}

// wantedUses is what the party's next offer should say of each format.
func (p *Party) wantedUses() transport.Uses {
	features := p.config.Features
	av1, _ := p.wantedAV1()
	return transport.Uses{
		RED: use(features.RED, p.wantsRED()),
		AV1: use(features.AV1, av1 != 0),

		SendsREDAsOpus: p.convertsRED() && p.wantsRED(),
	}
}

func (p *Party) wantsRED() bool {
	return p.room.allowed.RED && p.config.Features.Copies && p.config.Features.TakesRED()
}

func (p *Party) convertsRED() bool { return p.config.Features.StripsRED && !p.config.Features.RED }

func use(plays, sends bool) transport.Use {
	switch {
	case !plays:
		return transport.Unused
	case sends:
		return transport.Sent
	}
	return transport.Played
}

// Sends returns the formats that the party's media may have. The others' Views depend on it.
func (p *Party) Sends() SentFormats { return p.sends }

// DeclinedAV1 reports whether the party's first answer left that codec out, whatever its features say.
func (p *Party) DeclinedAV1() bool { return p.first != nil && !p.first.AV1 }

// takesAsOpus reports whether the party is offered a publisher's RED as Opus. Firefox takes only one
// payload type of Opus on an m-line, so its offer changes together with the publisher's.
func (p *Party) takesAsOpus(from *Party) bool {
	return p.convertsRED() && from.wantsRED()
}

// playable lowers a view to an encoding that the party can play. It holds a track back until its publisher has agreed
// to send one: pion gives up for good on a stream whose first packet has an unknown payload type.
func (p *Party) playable(offered protocol.Track, size track.Size) track.Size {
	from, features := p.room.partyOf(offered.Member), p.config.Features
	switch {
	case from == nil || size == track.Off:
	case !offered.ID.Video() && from.sends.RED && !features.TakesRED():
		return track.Off
	case features.AV1:
	case from.sends.AV1.Has(offered.ID, len(offered.Encodings)-1):
		return track.Off
	case from.sends.AV1.Has(offered.ID, 0) && (features.Adaptive || size == track.Small):
		return track.Small
	case from.sends.AV1.Has(offered.ID, 0):
		return track.Off
	}
	return size
}
