package negotiate

import (
	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

// The relay rewrites nothing, so publishers send redundant audio only while every member can play it.

// AllowRED says whether they can, and reports whether that is a change.
func (r *Room) AllowRED(allowed bool) (changed bool) {
	changed, r.allowsRED = allowed != r.allowsRED, allowed
	return changed
}

func (p *Party) wantedRED() transport.RED {
	switch features := p.config.Features; {
	case !features.RED:
		return transport.NoRED
	case features.Copies && p.room.allowsRED:
		return transport.SendRED
	}
	return transport.PlayRED
}

// SendsRED reports whether the party's audio may be redundant. The others' Views depend on it.
func (p *Party) SendsRED() bool { return p.sendsRED }

// cannotPlay holds audio back until its publisher has agreed to stop sending RED:
// pion gives up for good on a stream whose first packet has an unknown payload type.
func (p *Party) cannotPlay(offered protocol.Track) bool {
	from := p.room.partyOf(offered.Member)
	return offered.ID == track.Microphone && !p.config.Features.RED && from != nil && from.sendsRED
}
