package recording

import (
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/track"
)

// A recorder that dies leaves a guess at whether a camera's last frames stood in a queue, or their timestamps had leapt.
// Its successor dates the same timestamps, and so shows which it was.

const (
	// After datedAfterMS some frame has come quickly, so a new recorder's dates are no longer late.
	datedAfterMS = 1000
	// A leap is between these. Origins that are further apart are of another stream, or by another clock.
	leastLeapMS, mostLeapMS = 40, 300
	// succeededWithinMS is several times a takeover.
	succeededWithinMS = 15_000
)

// origin is the time at which a camera's timestamp was zero, by its latest frame.
type origin struct {
	ms, firstAt int64
	noted       bool
}

// noteOrigin stores a camera's once, as a correction that moves no frame.
func (s *session) noteOrigin(id trackID, o *origin, f *client.Frame) {
	if id.source != track.Camera {
		return
	}
	at := s.millis(f.Captured)
	if o.ms == 0 {
		o.firstAt = at
	}
	o.ms = at - int64(f.Timestamp)*time.Second.Milliseconds()/codec.VP8.ClockRate
	if !o.noted && at-o.firstAt >= datedAfterMS {
		o.noted, s.corrections = true, append(s.corrections, trackCorrection{id.member, id.source, Correction{Span: Span{at, at}}, o.ms})
	}
}

// settled returns a correction as a later session's origin shows it to be. Only a guess has an origin of its own.
func (c trackCorrection) settled(sessions []*stored) Correction {
	if c.Origin == 0 || c.LaterMS == 0 {
		return c.Correction
	}
	for _, s := range sessions {
		for _, next := range s.corrections {
			leap, after := next.Origin-c.Origin, next.From-c.Until
			if next.LaterMS != 0 || next.Member != c.Member || after <= 0 || after > succeededWithinMS || leap < -leastLeapMS || leap > mostLeapMS {
				continue
			}
			if leap <= leastLeapMS {
				leap = 0
			}
			return Correction{c.Span, leap}
		}
	}
	return c.Correction
}
