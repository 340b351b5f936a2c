package negotiate

import (
	"slices"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/track"
)

// Screen is what a party's screen track has done. Most are never sent, and take no m-line of anyone's.
type Screen uint8

// What a screen track may have done.
const (
	NeverSent Screen = iota
	Sending
	Stopped
)

// After returns the Screen once its publisher has said whether it is sending.
func (s Screen) After(sending bool) Screen {
	switch {
	case sending:
		return Sending
	case s == Sending:
		return Stopped
	}
	return s
}

// Screen returns what SetScreen last set.
func (p *Party) Screen() Screen { return p.screen }

// SetScreen changes what the others should be offered.
func (p *Party) SetScreen(s Screen) { p.screen = s }

// publishes goes by the layout until the client has answered.
func (p *Party) publishes(source track.Source) bool {
	if p.first == nil {
		return slices.Contains(p.config.Layout.Sources(), source)
	}
	_, ok := track.Find(p.published, source)
	return ok
}

// Sending returns the tracks that a client publishes, and says are on.
func (p *Party) Sending(said protocol.State) (on track.SourceSet) {
	for _, source := range track.Publishable {
		if said.Sends(source) && p.publishes(source) {
			on |= track.SetOf(source)
		}
	}
	return on
}

// SwitchedOff lists the tracks that a roster shows as not sending.
func SwitchedOff(said protocol.State) []track.Source {
	return slices.DeleteFunc(slices.Clone(track.Publishable[:]), said.Sends)
}

// Describe turns what a client says of its tracks into a roster's State and Tracks.
func (p *Party) Describe(said protocol.State) (protocol.State, protocol.TrackStatuses) {
	camera := protocol.TrackStatus{ID: track.Camera, Source: track.Camera, Sending: !said.VideoMuted}
	if p.publishes(track.Screen) {
		said.VideoMuted = !said.Screen && (said.VideoMuted || !p.publishes(track.Camera))
	} else if said.VideoMuted = said.VideoMuted || !p.publishes(track.Camera); said.Screen {
		camera.Source = track.Screen
	}
	said.AudioMuted = said.AudioMuted || !p.publishes(track.Microphone)
	statuses := make([]protocol.TrackStatus, 0, len(track.Publishable))
	for _, source := range track.Publishable {
		switch publishes := p.publishes(source); {
		case publishes && source == track.Camera:
			statuses = append(statuses, camera)
		case publishes:
			statuses = append(statuses, protocol.TrackStatus{ID: source, Source: source, Sending: said.Sends(source)})
		case source.Further():
			said = said.Without(track.SetOf(source))
		}
	}
	return said, protocol.NewTrackStatuses(statuses...)
}
