package allocate

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
	"github.com/brightbay/brightrelay/internal/track"
)

const (
	// UsualVideo and usualAudio are the link rates of the service's usual media. They
	// stand in for a stream's own until it has been measured.
	UsualVideo = 1600 * unit.Kbps
	usualAudio = 90 * unit.Kbps
	// idleAfter is the silence that shows a stream to be turned off. A still screen sends a frame a second.
	idleAfter = 1500 * ms
	// recentSpans is how many upkeep intervals show a publisher's new rate.
	recentSpans = 3
)

// Source is what one published stream asks of its viewers' links.
type Source struct {
	video, screen, tutor bool
	sending              bool
	withheld             bool
	meter                meter.Rate
}

// NewSource returns one that has sent nothing, and so asks for nothing.
func NewSource(of track.Source, tutor bool) Source {
	return Source{video: of.Video(), screen: of == track.Screen, tutor: tutor}
}

// Tutor reports whether the stream goes before others.
func (s *Source) Tutor() bool { return s.tutor }

// SetTutor changes that.
func (s *Source) SetTutor(tutor bool) { s.tutor = tutor }

// Sending reports whether the stream is turned on.
func (s *Source) Sending() bool { return s.sending }

// Withheld reports whether the stream is kept from every viewer.
func (s *Source) Withheld() bool { return s.withheld }

// Withhold changes that. Each Claim on the source must then Follow.
func (s *Source) Withhold(withheld bool) {
	if s.withheld = withheld; !withheld {
		s.meter = meter.Rate{} // What it sent while it was slowed says nothing of what it will.
	}
}

// Add takes a packet's size on a link, and reports whether the stream has just been turned on.
func (s *Source) Add(linkBytes int) (woke bool) {
	if woke = !s.sending; woke {
		s.sending, s.meter = true, meter.Rate{}
	}
	s.meter.Add(linkBytes)
	return woke
}

// Upkeep takes the time since the stream's newest packet came.
func (s *Source) Upkeep(silent time.Duration) {
	s.meter.Roll()
	s.sending = s.sending && silent < idleAfter
}

// Rate is what the stream has lately sent.
func (s *Source) Rate() unit.Rate { return s.meter.Rate() }

// Demand is the rate that forwarding the stream takes.
func (s *Source) Demand() unit.Rate {
	switch {
	case !s.sending:
		return 0
	case s.meter.Rolled() >= meter.Spans/2:
		return s.meter.Rate()
	case s.video:
		return UsualVideo
	}
	return usualAudio
}

// demand is Demand, or sooner what it has fallen to if the publisher is being slowed.
func (s *Source) demand(slowed bool) unit.Rate {
	if s.video && slowed && s.meter.Rolled() >= meter.Spans {
		return min(s.Demand(), s.meter.Over(recentSpans)*resumeMargin)
	}
	return s.Demand()
}

// wantsLink reports whether the stream is a video that takes a share of its viewers' links.
func (s *Source) wantsLink() bool { return s.video && s.sending && !s.withheld }

func (s *Source) weight() unit.Rate {
	if s.tutor {
		return 2
	}
	return 1
}
