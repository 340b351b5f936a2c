package lesson

import (
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/message"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// clocksDiffer is the most by which two nodes' times of day do.
const clocksDiffer = 500 * time.Millisecond

// coming is when a member last joined, reloaded or was let in. Messages from before are not for them.
type coming struct {
	message.Coming
	client string
	joined time.Time // unless zero, when that client made its first join, at this relay
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// noteClient does nothing for a client that only connects again.
func (l *Lesson) noteClient(member, client string, came message.Coming) {
	if known := l.comings[member]; known.client != client {
		l.comings[member] = coming{message.Coming{Earliest: later(known.Earliest, came.Earliest), Latest: later(known.Latest, came.Latest)}, client, came.Earliest}
	}
}

// noteAdmissions follows a new record. An admission takes effect at the owner, and any other relay may hear of it late.
func (l *Lesson) noteAdmissions(old room.Room, wasOwned bool) {
	maps.DeleteFunc(l.comings, func(id string, _ coming) bool { _, exists := l.record.Member(id); return !exists })
	for _, member := range old.Members {
		if !member.Waiting || !l.record.HasLetIn(member.ID) {
			continue
		}
		c := l.comings[member.ID]
		if wasOwned && l.record.Epoch == old.Epoch {
			c.Earliest, c.Latest = l.now, l.now
		} else {
			c.Earliest = later(c.Earliest, l.stayBegan(member.ID).Add(-clocksDiffer))
		}
		l.comings[member.ID] = c
	}
}

// Reading is a time on the clock of one Run of a standby's lesson.
type Reading struct {
	Run uint64        `json:"run"`
	At  time.Duration `json:"at"`
}

// Comings tell a standby who has come lately, by its own clock, so that neither a slow call nor a wrong time of day dates them too late.
type Comings struct {
	// After is the standby's last Reading, plus the time since the owner got that.
	After Reading                  `json:"after"`
	Ages  map[string]time.Duration `json:"ages"` // by member, at that time
}

func (l *Lesson) reading() Reading { return Reading{l.mirroring.run, l.since(l.began)} }

// comingsFor leaves out those that no pending message can predate.
func (l *Lesson) comingsFor(s *standby) *Comings {
	ages := map[string]time.Duration{}
	for member, c := range l.comings {
		if age := l.since(c.Earliest); age < message.Lifetime {
			ages[member] = age
		}
	}
	if len(ages) == 0 || s.readAt.IsZero() {
		return nil
	}
	return &Comings{Reading{s.reading.Run, s.reading.At + l.since(s.readAt)}, ages}
}

func (l *Lesson) takeComings(told *Comings) {
	now := l.reading()
	if told == nil || told.After.Run != now.Run {
		return
	}
	made := l.began.Add(min(told.After.At, now.At)) // clocks drift
	for member, age := range told.Ages {
		c := l.comings[member]
		c.Earliest = later(c.Earliest, made.Add(-age))
		l.comings[member] = c
	}
}

// comingOf goes by the record for what this relay did not see as the owner.
func (l *Lesson) comingOf(member string) message.Coming {
	c := l.comings[member].Coming
	if began := l.stayBegan(member); began.Before(l.hearing.since) {
		if c.Latest = later(c.Latest, began); l.isFirstStay(member) {
			c.Earliest = later(c.Earliest, began.Add(-clocksDiffer))
		}
	}
	c.Latest = later(c.Latest, c.Earliest)
	return c
}

// isFirstStay reports whether the member has come once, and no message can still be waiting for them from before that.
func (l *Lesson) isFirstStay(member string) bool {
	a, comings := l.record.Attendance, l.comingStays(member)
	return len(comings) == 1 && !comings[0].Estimated && (a.Pages == 0 || l.config.TimeOfDay().Sub(a.Started.Time()) > awaitAtMost+message.Lifetime && a.Started != 0)
}

// stayBegan is when the member last came by the record, on this lesson's clock, or zero.
func (l *Lesson) stayBegan(member string) (began time.Time) {
	for _, s := range l.comingStays(member) {
		began = later(began, l.now.Add(-max(0, l.config.TimeOfDay().Sub(s.From.Time()))))
	}
	return began
}

// comingStays returns those of a member's stays with which they came. The others begin only because a bill cuts their time.
func (l *Lesson) comingStays(member string) (comings []room.Stay) {
	own := room.InOrder(slices.DeleteFunc(slices.Clone(l.record.Attendance.Stays), func(s room.Stay) bool { return s.Member != member }))
	for i, s := range own {
		if i == 0 || !adjoins(own[i-1], s) {
			comings = append(comings, s)
		}
	}
	return comings
}

// adjoins reports whether a member counted throughout two stays: one begins at the other's end, or their role changed between them.
func adjoins(last, next room.Stay) bool {
	newRole := last.Cut != 0 && last.Role != next.Role && next.From.Time().Sub(last.Cut.Time()) <= room.LeaveAfter
	return last.Back == 0 && (newRole || last.From < last.Until && next.From <= last.Until)
}
