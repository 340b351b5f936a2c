package api

import (
	"slices"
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

// mayBeDoubted is false if the call need not be tried to know that noteDoubts would note nothing.
func (c *call) mayBeDoubted(record room.Room, adds []MemberChange) bool {
	return !c.hasDeadline && slices.ContainsFunc(adds, func(m MemberChange) bool { return record.Rulings[m.ID].Gone != 0 })
}

// noteDoubts notes in the record each try to add a removed member, and reports whether the change must be refused for one.
func (c *call) noteDoubts(record *room.Room, edited room.Room, now time.Time) (doubted bool) {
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
