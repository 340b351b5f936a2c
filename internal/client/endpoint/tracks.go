package endpoint

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/track"
)

// Stream names one encoding of one of a person's tracks. Encoding 0 is the largest.
type Stream struct {
	Track    track.Source
	Encoding int
}

// NewTracks returns the tracks of a layout, under consecutive SSRCs from first.
func NewTracks(layout track.Layout, first uint32) []track.Track {
	var encodings []track.Encoding
	var codecs []track.Codec
	for _, source := range layout.Sources() {
		if source.Video() {
			encodings, codecs = append(encodings, track.Encoding{SSRC: first, RTX: first + 1}), append(codecs, track.VP8)
			first += 2
		} else {
			encodings, codecs = append(encodings, track.Encoding{SSRC: first}), append(codecs, track.Opus)
			first++
		}
	}
	return layout.Tracks(encodings, codecs)
}

func (e *Endpoint) publish(t track.Track) {
	for i, encoding := range t.Encodings {
		first := e.firstSeq()
		o := &outgoing{stream: Stream{t.Source, i}, Encoding: encoding, codec: codec.Opus, oldest: first, unsent: first, next: first}
		if t.Source.Video() {
			o.codec, o.rtxIndex = codec.VP8, e.randomSeq()
			e.videos = append(e.videos, o)
		} else {
			o.copier = new(copier)
		}
		e.published = append(e.published, o)
	}
}

func (e *Endpoint) outgoingOf(stream Stream) *outgoing {
	for _, o := range e.published {
		if o.stream == stream {
			return o
		}
	}
	return nil
}

func (e *Endpoint) outgoingUnder(ssrc uint32) *outgoing {
	for _, o := range e.published {
		if o.SSRC == ssrc {
			return o
		}
	}
	return nil
}

// View delivers the encoding of another's track that suits a size. The packets of
// its other encodings are only reported as arrived. Repeating a view does nothing.
func (e *Endpoint) View(t track.Track, size track.Size, deliver func(now time.Duration, packet *Packet)) {
	for i, view := range t.Views(size) {
		if view.Size == track.Off {
			if s := e.stream(view.SSRC); s != nil {
				e.endCatchUp(s)
			}
			e.streams = slices.DeleteFunc(e.streams, func(s *incoming) bool { return s.ssrc == view.SSRC })
		} else if e.stream(view.SSRC) == nil {
			e.streams = append(e.streams, &incoming{
				name: Stream{t.Source, i}, ssrc: view.SSRC, rtx: t.Encodings[i].RTX, video: t.Source.Video(), deliver: deliver,
			})
		}
	}
}

// Forget stops delivering some tracks.
func (e *Endpoint) Forget(tracks ...track.Track) {
	for _, t := range tracks {
		e.View(t, track.Off, nil)
	}
}

func (e *Endpoint) stream(ssrc uint32) *incoming {
	for _, s := range e.streams {
		if s.ssrc == ssrc || s.rtx == ssrc && ssrc != 0 {
			return s
		}
	}
	return nil
}
