package protocol

import (
	"net/url"
	"slices"
	"strings"

	"github.com/brightbay/brightrelay/internal/track"
)

// Features are what a client with tracks can do beyond the least.
type Features struct {
	// Adaptive says that it shows whichever encoding of a video has the newest frame, and sends only what is needed.
	Adaptive bool `json:"adaptive,omitempty"`
	// RED says that it plays redundant audio (RFC 2198).
	RED bool `json:"red,omitempty"`
	// Copies says that it sends RED, with no redundancy until a path loses packets.
	Copies bool `json:"copies,omitempty"`
	// StripsRED says that its codec lacks RED, but that it converts what is offered to it as Opus under RED's payload type.
	StripsRED bool `json:"strips_red,omitempty"`
	// Reports says that it sends a transport-wide report at once when a packet asks for one.
	Reports bool `json:"reports,omitempty"`
	// SaysAll says that it sends its state and its views after each welcome, also if they are empty.
	SaysAll bool `json:"says_all,omitempty"`
	// Messages says that it takes the application's messages, and confirms them.
	Messages bool `json:"messages,omitempty"`
	// Denials says that its state has those of the roster.
	Denials bool `json:"denials,omitempty"`
	// AV1 says that it plays that codec. The next two say that it also sends its screen or its camera in it, if asked.
	AV1       bool `json:"av1,omitempty"`
	AV1Screen bool `json:"av1_screen,omitempty"`
	AV1Camera bool `json:"av1_camera,omitempty"`
	// MoreSources says that it knows the further sources, and ignores any that it does not.
	MoreSources bool `json:"more_sources,omitempty"`
	// AESCM says that it may lack AES-GCM.
	AESCM bool `json:"aes_cm,omitempty"`
	// PlayoutDelay says that only the relay can set how long it holds a video's frames: see View.BufferMS.
	PlayoutDelay bool `json:"playout_delay,omitempty"`
	// FreshLines says that it hands its receivers' tracks to a program, so an m-line must never carry a second encoding.
	FreshLines bool `json:"fresh_lines,omitempty"`
	// Channel says that it wants a control channel. It has no name in a dial, but follows from Join.Socket, for a plain client too.
	Channel bool `json:"channel,omitempty"`
}

// SendsAV1 reports whether the client sends a source in that codec, if asked.
func (f Features) SendsAV1(source track.Source) bool {
	return source == track.Screen && f.AV1Screen || source == track.Camera && f.AV1Camera
}

// TakesRED reports whether the client can hear a publisher who sends it.
func (f Features) TakesRED() bool { return f.RED || f.StripsRED }

func (f *Features) byName() map[string]*bool {
	return map[string]*bool{
		"adaptive": &f.Adaptive, "red": &f.RED, "copies": &f.Copies, "strips_red": &f.StripsRED,
		"reports": &f.Reports, "av1": &f.AV1, "av1_screen": &f.AV1Screen, "av1_camera": &f.AV1Camera,
		"says_all": &f.SaysAll, "messages": &f.Messages, "denials": &f.Denials,
		"more_sources": &f.MoreSources, "aes_cm": &f.AESCM, "playout_delay": &f.PlayoutDelay, "fresh_lines": &f.FreshLines,
	}
}

// plays is the part that a plain client may have too: what it receives, and copies of its sound.
func (f Features) plays() Features {
	return Features{RED: f.RED, Copies: f.Copies, AV1: f.AV1, Messages: f.Messages, Denials: f.Denials}
}

func (f Features) addTo(query url.Values, parameter string) {
	var names []string
	for name, has := range f.byName() {
		if *has {
			names = append(names, name)
		}
	}
	if slices.Sort(names); len(names) > 0 {
		query.Set(parameter, strings.Join(names, ","))
	}
}

// parseFeatures ignores those that only a newer relay knows.
func parseFeatures(list string) (f Features) {
	names := strings.Split(list, ",")
	for name, has := range f.byName() {
		*has = slices.Contains(names, name)
	}
	return f
}
