package lesson

import (
	"slices"
	"time"
)

const (
	// lostAfter is longer than the gaps of a mobile link. A client that has nothing to report is probed several times in it.
	lostAfter = 1500 * time.Millisecond
	// doubtAfter is longer than the time between two such probes. A shorter silence can wait for the next upkeep, and still show within 3 s.
	doubtAfter = 600 * time.Millisecond
	// doubtEvery is how often a doubtful or lost link is looked at.
	doubtEvery = 250 * time.Millisecond
	// connectsWithin is how long a new connection is given.
	connectsWithin = 2 * time.Second
)

// levels are from the best to the worst.
var levels = []string{"good", "unknown", "fair", "poor"}

// standing is how rosters show a session's link.
type standing struct {
	quality string // see protocol.Person
	watched bool   // between upkeeps
	sampled bool
	recent  [3]int // the last samples' places in levels
	settled int    // likewise
}

// note takes a sample's level. A link stops being good at once. Any other change needs all recent samples, since loss comes in bursts.
func (s *standing) note(level string) {
	place := slices.Index(levels, level)
	if !s.sampled {
		s.sampled, s.recent = true, [3]int{place, place, place}
	}
	s.recent = [3]int{s.recent[1], s.recent[2], place}
	if s.settled == 0 {
		s.settled = place
	} else {
		s.settled = min(max(s.settled, slices.Min(s.recent[:])), slices.Max(s.recent[:]))
	}
}

// reviewStanding follows each sample. A good link costs neither a timer nor a byte.
func (l *Lesson) reviewStanding(s *Session) {
	if s.role != Active || s.stage == ended {
		s.standing.quality = ""
		return
	}
	silence, limit := s.media.SinceMedia(), connectsWithin
	if contact, carried := s.media.Contact(); carried {
		silence, limit = contact.SinceAny, lostAfter
	}
	quality := levels[s.standing.settled]
	if silence >= limit {
		quality = "lost"
	} else if quality == "good" {
		quality = ""
	}
	if quality != s.standing.quality {
		s.standing.quality = quality
		l.announceSoon(rosterDue)
	}
	if silence >= doubtAfter && !s.standing.watched {
		s.standing.watched = true
		l.after(doubtEvery, func() {
			s.standing.watched = false
			l.reviewStanding(s)
		})
	}
}
