// Package negotiate decides what each client of a room is offered, and reads its answers.
// It keeps the room's SSRCs apart, gives each encoding an m-line, and says which encodings
// are to be sent. It has no clock, socket or lock: its caller takes turns.
package negotiate

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

// Why an answer is refused, if it can be read.
var (
	ErrNoOffer       = errors.New("no offer is waiting for an answer")
	ErrSSRCConflict  = errors.New("an SSRC is in use in this room; connect again with new ones")
	ErrAnswerChanged = errors.New("the answer changes the connection's SSRCs, ICE credentials or certificate")
)

// reservedSSRCs are the relay's own, and those that Chromium's receivers report from.
var reservedSSRCs = []uint32{wire.RelaySSRC, 1, 0xfa17fa17}

// Room is the connections of one lesson with one relay. The zero Room is empty.
type Room struct {
	parties []*Party
	allowed Formats
	keptAV1 map[string]track.Needs
}

func (r *Room) partyOf(member string) *Party {
	for _, p := range r.parties {
		if p.config.Member == member {
			return p
		}
	}
	return nil
}

// claim gives a party the SSRCs of some tracks, and settles how offers name them.
func (r *Room) claim(p *Party, tracks []track.Track) error {
	ssrcs := track.SSRCs(tracks)
	for i, ssrc := range ssrcs {
		if r.taken(ssrc) || slices.Contains(ssrcs[:i], ssrc) {
			return ErrSSRCConflict
		}
	}
	// The packet path has the earlier lists.
	p.published, p.offered = slices.Concat(p.published, tracks), slices.Clone(p.offered)
	for _, t := range tracks {
		t.Encodings = slices.Clone(t.Encodings)
		p.offered = append(p.offered, t)
	}
	r.addRTX(p.offered[len(p.offered)-len(tracks):])
	p.offeredLines = linesOf(p.config.Member, p.offered)
	return nil
}

// addRTX gives an SSRC for resends to each encoding that needs one.
func (r *Room) addRTX(tracks []track.Track) {
	for _, t := range tracks {
		for i, e := range t.Encodings {
			if e.RTX == 0 && codec.Named(t.Codec).RTXPayloadType != 0 {
				t.Encodings[i].RTX = r.freeSSRC()
			}
		}
	}
}

func (r *Room) freeSSRC() uint32 {
	for {
		if ssrc := 1 + rand.Uint32N(math.MaxUint32); !r.taken(ssrc) {
			return ssrc
		}
	}
}

// taken holds after a publisher has gone, for as long as any party lives that was offered
// the SSRC: a second stream under it would repeat SRTP indexes with that party's key.
func (r *Room) taken(ssrc uint32) bool {
	has := func(tracks []track.Track) bool { return slices.Contains(track.SSRCs(tracks), ssrc) }
	return slices.Contains(reservedSSRCs, ssrc) || slices.ContainsFunc(r.parties, func(p *Party) bool {
		return p.seen[ssrc] || has(p.published) || has(p.offered)
	})
}
