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
}

// Without returns the state with some tracks off.
func (s State) Without(off track.SourceSet) State {
	s.AudioMuted = s.AudioMuted || off.Has(track.Microphone)
	s.VideoMuted = s.VideoMuted || off.Has(track.Camera)
	s.Screen = s.Screen && !off.Has(track.Screen)
	return s
}
