package track

import (
	"fmt"
	"slices"
	"strings"
)

// Layout lists a client's publishing m-lines in order, as their sources with commas between.
// A source that is repeated has a further, smaller encoding.
type Layout string

const (
	// Plain is the layout of a client that names none. It receives one video of each member.
	Plain Layout = ""
	// None publishes nothing.
	None Layout = "none"
)

// MaxEncodings is how many a video may have: one for a large tile, and one for a small one.
const MaxEncodings = 2

// MaxStreams is the most encodings of one person: a microphone, a camera, and a screen with its sound.
const MaxStreams = 2 + 2*MaxEncodings

// NewLayout returns the layout with these m-lines.
func NewLayout(sources ...Source) Layout {
	if len(sources) == 0 {
		return None
	}
	names := make([]string, len(sources))
	for i, source := range sources {
		names[i] = string(source)
	}
	return Layout(strings.Join(names, ","))
}

// Sources returns the source of each m-line.
func (l Layout) Sources() (sources []Source) {
	switch l {
	case Plain:
		return []Source{Microphone, Camera}
	case None:
		return nil
	}
	for name := range strings.SplitSeq(string(l), ",") {
		sources = append(sources, Source(name))
	}
	return sources
}

// Check says what is wrong with a layout, if anything.
func (l Layout) Check() error {
	encodings := map[Source]int{}
	for _, source := range l.Sources() {
		switch encodings[source]++; {
		case !source.Known():
			return fmt.Errorf("%.20q is not one of %q", source, Publishable)
		case !source.Video() && encodings[source] > 1:
			return fmt.Errorf("a %s has only one encoding", source)
		case encodings[source] > MaxEncodings:
			return fmt.Errorf("a %s has at most %d encodings", source, MaxEncodings)
		}
	}
	return nil
}

// Tracks groups the m-lines' encodings, given in step with their codecs. A zero one is not sent.
func (l Layout) Tracks(encodings []Encoding, codecs []Codec) (tracks []Track) {
	for i, source := range l.Sources() {
		if encodings[i].SSRC == 0 {
			continue
		}
		at := slices.IndexFunc(tracks, func(t Track) bool { return t.Source == source })
		if at < 0 {
			at, tracks = len(tracks), append(tracks, Track{Source: source, Codec: codecs[i]})
		}
		tracks[at].Encodings = append(tracks[at].Encodings, encodings[i])
	}
	return tracks
}
