package endpoint

import (
	"bytes"
	"slices"
	"time"
)

// A program that passes on a source's media, as the WHIP gateway does, may fall seconds behind and then catch up.
// By arrival its frames would overlap, so a recorder goes by its reports. See journal/bugs/source-that-fell-behind.md.

const (
	// mostBehind is as long as a WHIP source may be silent.
	mostBehind = 10 * time.Second
	// correctedWithin is time for a source to report that its timestamps stood still after all, and for the relay to pass that on.
	correctedWithin = 2500 * time.Millisecond
)

// behind is a stream whose packets come over plausibleLag after their reported times.
type behind struct {
	until    time.Duration // it waits for another report; zero unless it is behind
	pictures []Frame
}

// believesReports reports whether a stream is dated by its reports through seconds of lag. Its newest packet is then so late by them.
func (e *Endpoint) believesReports(s *incoming, lag time.Duration) (late time.Duration, believes bool) {
	c := &s.frames.clock
	if !e.config.Records || c.rate == 0 || !c.offset.known {
		return 0, false
	}
	late = lag + s.lastPacketAt - c.arrival(c.timestamp) - s.frames.path.held
	return late, late > -plausibleLag && late < mostBehind && slices.ContainsFunc(e.streams, func(other *incoming) bool {
		return !other.video && sharesClock(s, other) && lateByItself(other)
	})
}

// awaitsReport reports whether a stream has just fallen behind, so that its frames must wait.
func (e *Endpoint) awaitsReport(now time.Duration, s *incoming) bool {
	b := &s.frames.behind
	if !e.config.Records {
		return false
	}
	if late, believes := e.believesReports(s, e.reportedLag(s)); !believes || late < plausibleLag {
		b.until = 0
	} else if b.until == 0 {
		b.until = now + correctedWithin
	}
	return now < b.until
}

// queuePicture delivers the picture that has been built, unless it must wait.
func (e *Endpoint) queuePicture(s *incoming) {
	f := s.frames
	if e.releasePictures(s.lastPacketAt, s); !e.awaitsReport(s.lastPacketAt, s) {
		e.deliverFrame(s, &f.next)
	} else {
		picture := f.next
		picture.Data = bytes.Clone(picture.Data)
		f.behind.pictures = append(f.behind.pictures, picture)
	}
	f.next.Follows = true
}

func (e *Endpoint) releasePictures(now time.Duration, s *incoming) {
	if b := &s.frames.behind; len(b.pictures) > 0 && !e.awaitsReport(now, s) {
		pictures := b.pictures
		b.pictures = nil
		for i := range pictures {
			e.deliverFrame(s, &pictures[i])
		}
	}
}
