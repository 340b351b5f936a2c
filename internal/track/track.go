// Package track describes what a person publishes: each microphone, camera or screen is a track.
package track

import "slices"

// Source is what a track comes from. A person publishes at most one track of each, so it also names the track.
type Source string

// The sources.
const (
	Microphone Source = "microphone"
	Camera     Source = "camera"
	Screen     Source = "screen"
)

// Sources lists them all.
var Sources = []Source{Microphone, Camera, Screen}

// Video reports whether the source gives pictures.
func (s Source) Video() bool { return s != Microphone }

// Codec is the name of a payload format, as SDP has it but in lower case.
type Codec string

// The codecs.
const (
	Opus Codec = "opus"
	VP8  Codec = "vp8"
)

// Encoding is one RTP stream of a track. RTX is the SSRC of its retransmissions, or zero.
type Encoding struct{ SSRC, RTX uint32 }

// Track is one source as one connection carries it.
type Track struct {
	Source    Source
	Codec     Codec
	Encodings []Encoding // the largest first
}

// SSRCs lists those of some tracks, their retransmissions' too.
func SSRCs(tracks []Track) (ssrcs []uint32) {
	for _, t := range tracks {
		for _, e := range t.Encodings {
			ssrcs = append(ssrcs, e.SSRC, e.RTX)
		}
	}
	return slices.DeleteFunc(ssrcs, func(ssrc uint32) bool { return ssrc == 0 })
}

// Views gives a size to the encoding that suits it, which is the first or the last, and Off to any other.
func (t Track) Views(size Size) []View {
	views, chosen := make([]View, len(t.Encodings)), 0
	if size == Small {
		chosen = len(views) - 1
	}
	for i, e := range t.Encodings {
		if views[i] = (View{SSRC: e.SSRC, Size: Off}); i == chosen {
			views[i].Size = size
		}
	}
	return views
}

// Find returns the track with a source, and whether there is one.
func Find(tracks []Track, source Source) (Track, bool) {
	for _, t := range tracks {
		if t.Source == source {
			return t, true
		}
	}
	return Track{}, false
}

// View is one encoding that a viewer has agreed to receive, and how large it shows it now.
type View struct {
	SSRC uint32
	Size Size
}

// Size is how large a viewer shows a track. Audio is either Off or not.
type Size string

// A track that is Off is not sent to that viewer. One that the viewer has said nothing of is Large.
const (
	Off   Size = "off"
	Small Size = "small"
	Large Size = "large"
)
