package negotiate

import (
	"slices"
	"strconv"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/track"
)

// message returns the last offer, with the lists that say what its m-lines are.
func (p *Party) message() protocol.Message {
	m := protocol.Message{SDP: p.last.Marshal()}
	if p.config.Layout != track.Plain {
		m.Publish, m.Tracks = p.publications(), p.offeredTracks()
		return m
	}
	for i, s := range p.seats {
		if mid := len(p.last.Publish) + len(s.lines)*i; s.holder != (holder{}) {
			m.Streams = append(m.Streams, protocol.Stream{
				Member: s.holder.member, AudioMid: strconv.Itoa(mid), VideoMid: strconv.Itoa(mid + 1),
				SSRCs: plainSSRCs(s.lines[0].Encoding, s.lines[1].Encoding),
			})
		}
	}
	return m
}

func plainSSRCs(audio, video track.Encoding) protocol.SSRCs {
	return protocol.SSRCs{Audio: audio.SSRC, Video: video.SSRC, VideoRTX: video.RTX}
}

func (p *Party) publications() (list []protocol.Publication) {
	for mid, source := range p.config.Layout.Sources() {
		at := slices.IndexFunc(list, func(other protocol.Publication) bool { return other.Source == source })
		if at < 0 {
			at, list = len(list), append(list, protocol.Publication{Source: source, Codec: p.last.Publish[mid], OnDemand: p.config.Features.Adaptive && source.Video()})
		}
		list[at].Encodings = append(list[at].Encodings, protocol.Encoding{Mid: strconv.Itoa(mid)})
	}
	sources, mids := p.ownLines()
	for i, source := range sources {
		list = append(list, protocol.Publication{Source: source, Codec: codec.For(source).Name, Encodings: []protocol.Encoding{{Mid: strconv.Itoa(mids[i])}}})
	}
	return list
}

// offeredTracks lists those of the last offer.
func (p *Party) offeredTracks() (list []protocol.Track) {
	mid := len(p.last.Publish) - 1
	for _, s := range p.seats {
		for _, l := range s.used() {
			if mid++; l.SSRC == 0 {
				continue
			}
			at := slices.IndexFunc(list, func(t protocol.Track) bool { return t.Member == s.holder.member && t.ID == l.id })
			if at < 0 {
				at, list = len(list), append(list, protocol.Track{Member: s.holder.member, ID: l.id, Codec: l.Codec})
			}
			t := &list[at]
			t.Encodings = append(t.Encodings, make([]protocol.Encoding, max(0, l.rank+1-len(t.Encodings)))...)
			t.Encodings[l.rank] = protocol.Encoding{Mid: strconv.Itoa(mid), SSRC: l.SSRC, RTX: l.RTX}
		}
	}
	return list
}
