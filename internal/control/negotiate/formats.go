package negotiate

import (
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

// wantedUses is what the party's next offer should say of each format.
func (p *Party) wantedUses() transport.Uses {
	features, allowed := p.config.Features, p.room.allowed
	return transport.Uses{
		RED: use(features.RED, features.Copies && allowed.RED),
		AV1: use(features.AV1, len(p.last.AV1Mids) > 0 && allowed.AV1),
	}
}

func use(plays, sends bool) transport.Use {
	switch {
	case !plays:
		return transport.Unused
	case sends:
		return transport.Sent
	}
	return transport.Played
}

// asked is the formats that the last offer asks the party to send.
func (p *Party) asked() Formats {
	return Formats{RED: p.last.RED == transport.Sent, AV1: p.last.AV1 == transport.Sent}
}

// Sends returns the formats that the party's media may have. The others' Views depend on it.
func (p *Party) Sends() Formats { return p.sends }

// DeclinedAV1 reports whether the party's first answer left that codec out, whatever its features say.
func (p *Party) DeclinedAV1() bool { return p.first != nil && !p.first.AV1 }

// takesAsOpus reports whether the party is offered a publisher's RED as Opus. Firefox takes only one
// payload type of Opus on an m-line, so its offer changes together with the publisher's.
func (p *Party) takesAsOpus(from *Party) bool {
	return p.config.Features.StripsRED && !p.config.Features.RED && from.wantedUses().RED == transport.Sent
}

// cannotPlay holds a track back until its publisher has agreed to stop sending such a format:
// pion gives up for good on a stream whose first packet has an unknown payload type.
func (p *Party) cannotPlay(offered protocol.Track) bool {
	from, features := p.room.partyOf(offered.Member), p.config.Features
	return from != nil && (offered.ID == track.Microphone && from.sends.RED && !features.TakesRED() ||
		from.config.Features.SendsAV1(offered.ID) && from.sends.AV1 && !features.AV1)
}
