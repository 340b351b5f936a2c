package recorders

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// claimLasts is a recorder's time to join. After it the lesson is offered again, and the later recorder replaces the earlier.
	claimLasts = 2 * time.Second
	// turn is two of a recorder's polls. Those that have had a lesson stand back by one each, so it goes round until one can record it.
	turn = 500 * time.Millisecond
	// maxTried bounds that wait.
	maxTried = 4
	// provenAfter is the time for which a lesson must have been recorded, for its failures to be forgotten.
	provenAfter = 10 * time.Second
)

// Lesson is one that this relay owns, and that is to be recorded.
type Lesson struct {
	Room          string
	Take          int64
	LacksRecorder bool
	// Stayed says that the recorder who asks is there for an earlier take, and so needs no further space for this one.
	Stayed bool
}

// Claims gives each lesson to one recorder at a time. The zero value is ready, and any goroutine may call it.
type Claims struct {
	mu      sync.Mutex
	lessons map[string]*claim
}

type claim struct {
	take            int64     // that its recorder was given
	givenAt, seenAt time.Time // to a recorder, and in a call
	offeredAt       time.Time // zero unless it waits for one
	tried           []string  // the recorders that it was given to, the latest last
}

// Claim returns the rooms of up to limit of the lessons, for a recorder. One whose name is empty never stands back.
func (c *Claims) Claim(recorder string, limit int, lessons []Lesson) (rooms []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if c.lessons == nil {
		c.lessons = map[string]*claim{}
	}
	for _, lesson := range lessons {
		if c.lessons[lesson.Room] == nil {
			c.lessons[lesson.Room] = &claim{take: lesson.Take}
		}
		if each := c.lessons[lesson.Room]; each.isOffered(now, lesson) && (len(rooms) < limit || lesson.Stayed) && each.give(now, recorder) {
			each.take, rooms = lesson.Take, append(rooms, lesson.Room)
		}
	}
	maps.DeleteFunc(c.lessons, func(_ string, each *claim) bool { return now.Sub(each.seenAt) > provenAfter })
	return rooms
}

// isOffered is also true of a new take that the last one's recorder has stayed for, since only a claim tells of it.
func (c *claim) isOffered(now time.Time, lesson Lesson) bool {
	c.seenAt = now
	if c.take != 0 && lesson.Take > c.take {
		c.tried = nil
		return true
	}
	if !lesson.LacksRecorder && now.Sub(c.givenAt) > provenAfter {
		c.tried = c.tried[max(0, len(c.tried)-1):]
	}
	if !lesson.LacksRecorder || now.Sub(c.givenAt) <= claimLasts {
		c.offeredAt = time.Time{}
	} else if c.offeredAt.IsZero() {
		c.offeredAt = now
	}
	return !c.offeredAt.IsZero()
}

func (c *claim) give(now time.Time, recorder string) bool {
	if now.Sub(c.offeredAt) < time.Duration(slices.Index(c.tried, recorder)+1)*turn {
		return false
	}
	if c.givenAt, c.offeredAt = now, (time.Time{}); recorder != "" {
		c.tried = append(slices.DeleteFunc(c.tried, func(name string) bool { return name == recorder }), recorder)
		c.tried = c.tried[max(0, len(c.tried)-maxTried):]
	}
	return true
}
