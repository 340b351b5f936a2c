package room

import (
	"slices"
	"time"
)

// maxCalls keeps the record small. The oldest are forgotten first.
const maxCalls = 2 * MaxMembers

// Call is a recent call of the API that changed the room.
type Call struct {
	// ID is the same for all copies of one call.
	ID string `json:"id"`
	// Part is what it changed, such as one member. It is empty for the whole room.
	Part string    `json:"part,omitempty"`
	Sent time.Time `json:"sent"`
}

func (c Call) mayUndo(other Call) bool {
	return c.ID != other.ID && (c.Part == other.Part || c.Part == "" || other.Part == "")
}

// NoteCall remembers a call as the latest to have been stored.
func (r *Room) NoteCall(call Call, now time.Time) {
	call.Sent = call.Sent.UTC()
	r.Calls = slices.DeleteFunc(r.Calls, func(c Call) bool { return c.ID == call.ID || now.Sub(c.Sent) > keepRemovalsFor })
	r.Calls = append(r.Calls, call)
	r.Calls = r.Calls[max(0, len(r.Calls)-maxCalls):]
}

// ChangedBy reports whether a call with this ID is remembered.
func (r Room) ChangedBy(id string) bool {
	return slices.ContainsFunc(r.Calls, func(c Call) bool { return c.ID == id })
}

// RivalBetween reports whether a call that this one may undo was sent in that time.
func (r Room) RivalBetween(call Call, from, to time.Time) bool {
	return slices.ContainsFunc(r.Calls, func(c Call) bool { return call.mayUndo(c) && between(c.Sent, from, to) })
}

// CopyBetween reports whether a copy of this call was sent in that time, and one that it may undo was stored later.
func (r Room) CopyBetween(call Call, from, to time.Time) bool {
	i := slices.IndexFunc(r.Calls, func(c Call) bool { return c.ID == call.ID && between(c.Sent, from, to) })
	return i >= 0 && slices.ContainsFunc(r.Calls[i:], call.mayUndo)
}

func between(at, from, to time.Time) bool { return at.After(from) && at.Before(to) }
