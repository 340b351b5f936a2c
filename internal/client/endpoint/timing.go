package endpoint

import "github.com/brightbay/brightrelay/internal/track"

// Timing is what only a publisher can know, since the packets are the same either way.
type Timing struct {
	// ExactCamera says that the camera's timestamps are its device's capture times, however long its pictures take to be sent.
	ExactCamera bool
	// SteadySound says that the sound's timestamps never stand still, so sound that is late has waited in a queue.
	SteadySound bool
}

// FollowTiming has an assembled track dated by what its publisher last said.
func (e *Endpoint) FollowTiming(t track.Track, said func() Timing) {
	for _, encoding := range t.Encodings {
		if s := e.stream(encoding.SSRC); s != nil && s.frames != nil {
			s.frames.clock.said = said
		}
	}
}

func (e *Endpoint) takeTiming(c *captureClock) {
	if c.said != nil {
		said := c.said()
		c.exact = said.ExactCamera
		c.vouched.steady = said.SteadySound && !e.config.Records // the next report is surer
	}
}
