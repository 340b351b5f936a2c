package lesson

import (
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
)

var errEnded = protocol.NewError(protocol.CodeClosed, "the lesson was ended")

// OutsideHours says why nobody may be in a room at a time of day, if that is so.
func OutsideHours(rules room.Rules, now time.Time) *protocol.Error {
	var refusal *protocol.Error
	switch {
	case rules.ClosedBy(now):
		refusal = protocol.NewError(protocol.CodeClosed, "the room closed at "+rules.Closes.Format(time.RFC3339))
		refusal.At = rules.Closes
	case rules.OpensAfter(now):
		refusal = protocol.NewError(protocol.CodeNotOpen, "the room opens at "+rules.Opens.Format(time.RFC3339))
		refusal.At = rules.Opens
	}
	return refusal
}

// outsideHours is only the owner's to say. A standby may have missed a change, and these errors are final.
func (l *Lesson) outsideHours() *protocol.Error {
	rules := l.record.Rules
	if !l.owned() || rules.Opens.IsZero() && rules.Closes.IsZero() {
		return nil
	}
	now := l.config.TimeOfDay()
	if !rules.ClosedBy(now) && !rules.OpensAfter(now.Add(room.MaxSkew)) { // its clients may have come by another node's clock
		return nil
	}
	return OutsideHours(rules, now)
}

// enforceHours ends the lesson on time, with no help from the store. It must follow each record and each upkeep.
func (l *Lesson) enforceHours() {
	if refusal := l.outsideHours(); refusal != nil {
		if l.shutAt = l.now; len(l.sessions) > 0 {
			l.EndAll(refusal)
			l.Remirror()
		}
	} else if l.owned() && !l.record.Closes.IsZero() {
		if left := l.record.Closes.Sub(l.config.TimeOfDay()); left <= upkeepEvery {
			l.after(max(left, time.Millisecond), l.enforceHours)
		}
	}
}
