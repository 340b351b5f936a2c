// Package negotiate decides what each client of a room is offered, and reads its answers.
// It keeps the room's SSRCs apart, gives each encoding an m-line, and says which encodings
// are to be sent. It has no clock, socket or lock: its caller takes turns.
package negotiate

import (
	"errors"
	"maps"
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
	presets map[string]*preset // by member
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

// preset is the SSRCs that a room sets aside for one member. The others' offers name
// them ahead of time, so a member who adopts them plays with no further offer.
type preset struct {
	tracks []track.Track
	holder *Party // that has adopted them, and not left
}

// covers reports whether a publisher's tracks have these SSRCs. Its RTX may have any,
// since that ends at the relay.
func (p *preset) covers(tracks []track.Track) bool {
	return len(tracks) > 0 && !slices.ContainsFunc(tracks, func(t track.Track) bool {
		own, ok := track.Find(p.tracks, t.Source)
		return !ok || own.Encodings[0].SSRC != t.Encodings[0].SSRC
	})
}

func (r *Room) presetOf(member string) *preset {
	if r.presets == nil {
		r.presets = map[string]*preset{}
	}
	if r.presets[member] == nil {
		p := &preset{}
		r.presets[member] = p
		for _, source := range track.Plain.Sources() {
			p.tracks = append(p.tracks, track.Track{
				Source: source, Codec: codec.For(source).Name, Encodings: []track.Encoding{{SSRC: r.freeSSRC()}},
			})
		}
		r.addRTX(p.tracks)
	}
	return r.presets[member]
}

func (r *Room) keepPresetsOf(members []string) {
	maps.DeleteFunc(r.presets, func(member string, _ *preset) bool {
		return !slices.Contains(members, member) && r.partyOf(member) == nil
	})
}

// claim gives a party the SSRCs of its first answer, and settles how offers name them.
func (r *Room) claim(p *Party, tracks []track.Track) error {
	own := r.presets[p.config.Member]
	adopts := p.config.Layout == track.Plain && own != nil && own.holder == nil && own.covers(tracks)
	ssrcs := track.SSRCs(tracks)
	for i, ssrc := range ssrcs {
		granted := adopts && slices.Contains(track.SSRCs(own.tracks), ssrc)
		if !granted && r.taken(ssrc) || slices.Contains(ssrcs[:i], ssrc) {
			return ErrSSRCConflict
		}
	}
	p.published = tracks
	if adopts {
		own.holder, p.offered = p, own.tracks
		return nil
	}
	for _, t := range tracks {
		t.Encodings = slices.Clone(t.Encodings)
		p.offered = append(p.offered, t)
	}
	r.addRTX(p.offered)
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
	for _, p := range r.presets {
		if has(p.tracks) {
			return true
		}
	}
	return slices.Contains(reservedSSRCs, ssrc) || slices.ContainsFunc(r.parties, func(p *Party) bool {
		return p.seen[ssrc] || has(p.published) || has(p.offered)
	})
}
