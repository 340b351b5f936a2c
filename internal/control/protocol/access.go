package protocol

import (
	"time"

	"github.com/brightbay/brightrelay/internal/track"
)

// LessonState is the part of a roster that is the whole lesson's.
type LessonState struct {
	Recording bool `json:"recording,omitempty"`
	// AwaitsTutor says that the room needs a tutor and has none, so students get nothing from each other.
	AwaitsTutor bool `json:"awaits_tutor,omitempty"`
	// Closes, unless zero, is when the lesson ends.
	Closes time.Time `json:"closes,omitzero"`
	// Video is the room's setting: "best", "thrifty", or empty for "balanced".
	Video string `json:"video,omitempty"`
}

// Without returns the state with some tracks off.
func (s State) Without(off track.SourceSet) State {
	s.AudioMuted = s.AudioMuted || off.Has(track.Microphone)
	s.VideoMuted = s.VideoMuted || off.Has(track.Camera)
	s.Screen = s.Screen && !off.Has(track.Screen)
	s.ScreenAudio = s.ScreenAudio && !off.Has(track.ScreenAudio)
	return s
}

// Sends reports whether the state has a source on.
func (s State) Sends(source track.Source) bool {
	switch source {
	case track.Microphone:
		return !s.AudioMuted
	case track.Camera:
		return !s.VideoMuted
	case track.Screen:
		return s.Screen
	}
	return source == track.ScreenAudio && s.ScreenAudio
}
