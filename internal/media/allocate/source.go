package allocate

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
	"github.com/brightbay/brightrelay/internal/track"
)

const (
	// UsualVideo and the next three are the link rates of the service's usual media.
	// They stand in for a stream's own until it has been measured.
	UsualVideo  = 1600 * unit.Kbps
	usualSmall  = 120 * unit.Kbps
	usualScreen = 300 * unit.Kbps
	usualAudio  = 90 * unit.Kbps
	// idleAfter is the silence that shows a stream to be turned off. A still screen sends a frame a second.
	idleAfter = 1500 * ms
	// startsWithin is how long a publisher may take to start an encoding that it is asked for.
	startsWithin = time.Second
	// recentSpans is how many upkeep intervals show a publisher's new rate.
	recentSpans = 3
	// screenMemory evens out a screen's pages, each of which is a burst of up to 3 s and no evidence of a rate.
	screenMemory = 6 * time.Second
)

// Source is what one published encoding asks of its viewers' links.
type Source struct {
	video, screen, tutor bool
	small                bool
	sending              bool
	needed, rested       bool          // rested: it has ever been silent for not being needed
	excused              time.Duration // how much longer it may be silent without being taken for off
	ceiling              Rung
	limit                unit.Rate // that its publisher is told
	mean                 unit.Rate // over screenMemory
	meter                meter.Rate
}

// NewSource returns one that has sent nothing, and so asks for nothing. small says that the track has a larger encoding.
func NewSource(of track.Source, small, tutor bool) Source {
	return Source{video: of.Video(), screen: of == track.Screen, small: small, tutor: tutor, needed: true, ceiling: Top, limit: Unlimited}
}

// Tutor reports whether the stream goes before others.
func (s *Source) Tutor() bool { return s.tutor }

// SetTutor changes that.
func (s *Source) SetTutor(tutor bool) { s.tutor = tutor }

// Sending reports whether the stream is turned on.
func (s *Source) Sending() bool { return s.sending }

// SetNeeded says whether its publisher is asked for it. The silence of one that is not says nothing of its rate.
func (s *Source) SetNeeded(needed bool) {
	if s.needed = needed; !needed {
		s.excused = startsWithin
	}
}

// Ceiling is the highest rung that any viewer gets.
func (s *Source) Ceiling() Rung { return s.ceiling }

// Withheld reports whether the stream is kept from every viewer.
func (s *Source) Withheld() bool { return s.ceiling == Paused }

// SetCeiling changes the Ceiling. Each Claim on the source must then Follow.
func (s *Source) SetCeiling(ceiling Rung) {
	if s.Withheld() { // What it sent while it was slowed says nothing of what it will.
		s.meter, s.limit = meter.Rate{}, Unlimited
	}
	s.ceiling = ceiling
}

// Add takes a packet's size on a link, and reports whether the stream has just been turned on.
func (s *Source) Add(linkBytes int) (woke bool) {
	if woke = !s.sending; woke {
		s.sending, s.meter, s.mean = true, meter.Rate{}, usualScreen
	}
	s.meter.Add(linkBytes)
	return woke
}

// Upkeep takes the time since the stream's newest packet came.
func (s *Source) Upkeep(silent time.Duration) {
	s.meter.Roll()
	s.mean += (s.meter.Rate() - s.mean).Times(float64(unit.Upkeep) / float64(screenMemory))
	s.sending = s.sending && silent < idleAfter
	if s.needed {
		s.excused = max(0, s.excused-unit.Upkeep)
	}
	s.rested = s.rested || !s.sending && !s.needed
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
	}
	return s.expected()
}

// expected is the rate at which the stream would start.
func (s *Source) expected() unit.Rate {
	switch {
	case !s.video:
		return usualAudio
	case s.small:
		return usualSmall
	case s.rested: // Its publisher has had time to hear of its limit, which a newcomer has not.
		return min(UsualVideo, s.limit)
	}
	return UsualVideo
}

// demand is Demand, or sooner what it has fallen to if the publisher is being slowed.
func (s *Source) demand(slowed bool) unit.Rate {
	if s.video && slowed && s.meter.Rolled() >= meter.Spans {
		return min(s.Demand(), s.meter.Over(recentSpans)*resumeMargin)
	}
	return s.Demand()
}

// load is the room that the stream takes on a link in the long run.
func (s *Source) load(slowed bool) unit.Rate {
	if s.screen && s.sending {
		return s.mean
	}
	return s.demand(slowed)
}

// On reports whether the stream flows, or may if it is asked for.
func (s *Source) On() bool { return s.sending || s.excused > 0 }

// ShareOfUsual is the stream's mean rate over UsualVideo, up to 1.
func (s *Source) ShareOfUsual() float64 { return float64(min(1, s.mean/UsualVideo)) }

func (s *Source) weight() unit.Rate {
	if s.tutor {
		return 2
	}
	return 1
}
