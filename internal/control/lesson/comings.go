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
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// noteClient does nothing for a client that only connects again.
func (l *Lesson) noteClient(member, client string, came message.Coming) {
	if known := l.comings[member]; known.client != client {
		l.comings[member] = coming{message.Coming{Earliest: later(known.Earliest, came.Earliest), Latest: later(known.Latest, came.Latest)}, client}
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

// comingOf goes by the record for what this relay did not see as the owner.
func (l *Lesson) comingOf(member string) message.Coming {
	c := l.comings[member].Coming
	if began := l.stayBegan(member); began.Before(l.hearing.since) {
		c.Latest = later(c.Latest, began)
	}
	return c
}

// stayBegan is when the member's last stay did, on this lesson's clock, or zero.
func (l *Lesson) stayBegan(member string) (began time.Time) {
	for _, s := range l.record.Attendance.Stays {
		if s.Member == member {
			began = later(began, l.now.Add(-max(0, l.config.TimeOfDay().Sub(s.From.Time()))))
		}
	}
	return began
}
