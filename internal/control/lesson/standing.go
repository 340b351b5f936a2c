package lesson

import "time"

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

// standing is how rosters show a session's link.
type standing struct {
	quality string // see protocol.Person
	watched bool   // between upkeeps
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
	quality := s.level()
	if silence >= limit {
		quality = "lost"
	} else if quality != "fair" && quality != "poor" {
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
