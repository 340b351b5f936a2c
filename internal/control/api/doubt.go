package api

import (
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// A call with no deadline may have been held anywhere, for any time. Only a caller who is still there repeats a refused call.
//
// Invariant: such a call lifts a recent restriction only as the repeat of one that was refused after that was made.

const (
	// doubtFor is how long the refusal is held back. Tries that were held together arrive within it, and so are no repeats.
	doubtFor = 2 * room.MaxSkew
	// repeatWithin leaves a person time to run a command again.
	repeatWithin = time.Minute
)

var errMayPrecedeRestriction = &Error{
	Code:    CodeUnavailable,
	Message: "the call may have been sent before a removal, mute or other restriction that it would lift" + repeatIt,
}

// isDoubted reports whether a change would break the invariant, and notes its refusal in the room.
func (c *call) isDoubted(record *room.Room, edited room.Room, now time.Time) bool {
	if c.hasDeadline {
		return false
	}
	var restricted room.Millis
	for _, id := range room.Restrictions(edited, *record) {
		restricted = max(restricted, record.RestrictedAt(id, now))
	}
	this := room.Call{ID: digest(c.id, restricted.Time().String()), Part: c.part, Sent: c.noted(now).Sent, Refused: true}
	earlier, known := record.Calls.Find(this.ID)
	switch since := this.Sent.Sub(earlier.Sent); {
	case restricted == 0:
		return false
	case !known || since.Abs() > repeatWithin:
		record.Calls.Note(this, now)
	case since >= doubtFor-room.MaxSkew:
		return false
	}
	return true
}
