// Package track describes what a person publishes: each source, such as a camera, is a track.
package track

import (
	"slices"
	"time"
)

// Source is what a track comes from. A person publishes at most one track of each, so it also names the track.
type Source string

// The sources.
const (
	Microphone Source = "microphone"
	Camera     Source = "camera"
	Screen     Source = "screen"
	// ScreenAudio is the sound of what a screen shows.
	ScreenAudio Source = "screen_audio"
)

// Sources lists those that have a permission of their own.
var Sources = []Source{Microphone, Camera, Screen}

// Publishable lists them all. Sets have a bit for each in this order, so a new one goes last.
var Publishable = [...]Source{Microphone, Camera, Screen, ScreenAudio}

// Known reports whether the source is Publishable.
func (s Source) Known() bool { return slices.Contains(Publishable[:], s) }

// Video reports whether the source gives pictures.
func (s Source) Video() bool { return s != Microphone && s != ScreenAudio }

// Further reports whether the source is beyond the three that every client knows. A connection
// gets an m-line for it when it is first sent, and only clients that ask are told of it.
func (s Source) Further() bool { return s != Microphone && s != Camera && s != Screen }

// Codec is the name of a payload format, as SDP has it but in lower case.
type Codec string

// The codecs.
const (
	Opus Codec = "opus"
	VP8  Codec = "vp8"
	AV1  Codec = "av1"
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
// Covered makes the first Large, and the other Covered.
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
	if size == Covered && len(views) > 0 {
		views[len(views)-1].Size = Covered
		views[0].Size = Large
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
	// Adaptive says that the viewer shows whichever of the track's encodings has the newest frame, so the
	// relay may send this one though its Size is Off. It is false for a track that is off altogether.
	Adaptive bool
	// Early says that the viewer has yet to accept the encoding. A video is asked for, and waits. Audio starts at once.
	Early bool
	// PlayoutDelay, unless zero, is how long the viewer is to hold a video's frames.
	PlayoutDelay time.Duration
}

// Size is how large a viewer shows a track. Audio is either Off or not.
type Size string

// A track that is Off is not sent to that viewer. One that the viewer has said nothing of is Large.
const (
	Off   Size = "off"
	Small Size = "small"
	Large Size = "large"
	// Covered is Large, with the small encoding beside it to show while the large one stalls.
	Covered Size = "covered"
)

// Needs is a set of one publisher's encodings: those that some viewer is sent, or waits for.
type Needs uint16

// CoverOnly is in a set whose small camera nobody watches but in a stall of the large one.
const CoverOnly Needs = 1 << 15

// With adds an encoding, by its place among the track's.
func (n Needs) With(source Source, rank int) Needs {
	return n | 1<<(slices.Index(Publishable[:], source)*MaxEncodings+rank)
}

// Has reports whether an encoding is in the set.
func (n Needs) Has(source Source, rank int) bool { return n == n.With(source, rank) }
