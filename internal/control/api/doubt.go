package api

import (
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// A call with no deadline may have been held anywhere, for any time. Only a caller who is still there repeats a refused call.
//
// Invariant: such a call adds someone who was lately removed only if one that would have has been refused since.

// doubtFor is how long the refusal is held back. Tries that were held together arrive within it, and so are no repeats.
const doubtFor = 2 * room.MaxSkew

var errMayBeHeld = &Error{
	Code:    CodeUnavailable,
	Message: "the call adds a member who was removed in the last hour, and may have been sent before that" + repeatIt,
}

// isDoubted reports whether a change would break the invariant, and notes its refusal in the room.
func (c *call) isDoubted(record *room.Room, edited room.Room, now time.Time) (doubted bool) {
	if c.hasDeadline {
		return false
	}
	sent := c.noted(now).Sent
	for _, id := range room.Dropped(edited, *record) {
		if first, ok := record.DoubtReturn(id, sent); ok && sent.Sub(first) < doubtFor-room.MaxSkew {
			doubted = true
		}
	}
	return doubted
}
