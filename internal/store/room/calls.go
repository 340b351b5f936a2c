package room

import (
	"slices"
	"time"
)

const (
	// maxCalls changes, and as many refusals, keep the record small. The oldest are forgotten first.
	maxCalls = 2 * MaxMembers
	// MaxSkew is how far the nodes' clocks differ. A date further ahead went by a clock that has been corrected.
	MaxSkew = 500 * time.Millisecond
	// SurelyKeptFor is under the time for which the store keeps a deleted room's calls.
	SurelyKeptFor = 150 * time.Second
	// newFor spans a first try's way to its node.
	newFor = 2 * time.Second
)

// Call is a recent call of the API that was to change a room or a relay.
type Call struct {
	// ID is the same for all copies of one call.
	ID string `json:"id"`
	// Part is what it changed, such as one member. It is empty for the whole room.
	Part string    `json:"part,omitempty"`
	Sent time.Time `json:"sent"`
	// Refused says that it changed nothing. Its caller was told so, and no copy of it may.
	Refused bool `json:"refused,omitempty"`
}

func (c Call) changed() bool { return !c.Refused }

func (c Call) mayUndo(other Call) bool {
	return c.ID != other.ID && !other.Refused && (c.Part == other.Part || c.Part == "" || other.Part == "")
}

// Calls holds the latest calls on a room or a relay, in the order in which they were stored.
type Calls []Call

// Note remembers a call as the latest to have been stored. It keeps the latest date of all its copies.
func (calls *Calls) Note(call Call, now time.Time) {
	if i := slices.IndexFunc(*calls, func(c Call) bool { return c.ID == call.ID }); i >= 0 && between((*calls)[i].Sent, call.Sent, now.Add(MaxSkew)) {
		call.Sent = (*calls)[i].Sent
	}
	call.Sent = call.Sent.UTC()
	forgotten := calls.forgottenUntil()
	kept := append(slices.DeleteFunc(*calls, func(c Call) bool { return c.ID == call.ID || now.Sub(c.Sent) > keepRemovalsFor }), call)
	alike := func(c Call) bool { return c.Refused == call.Refused }
	if len(slices.DeleteFunc(slices.Clone(kept), func(c Call) bool { return !alike(c) })) > maxCalls {
		oldest := slices.IndexFunc(kept, alike)
		kept = slices.Delete(kept, oldest, oldest+1)
	}
	// Changes are not always stored in the order of their dates, and the oldest must stand for all that went before it.
	if i := slices.IndexFunc(kept, Call.changed); i >= 0 && between(forgotten, kept[i].Sent, now.Add(MaxSkew)) {
		kept[i].Sent = forgotten
	}
	*calls = kept
}

// forgottenUntil is the latest date that a change which was pushed out can have had. It is zero while the list has room.
func (calls Calls) forgottenUntil() time.Time {
	changes := slices.DeleteFunc(slices.Clone(calls), func(c Call) bool { return c.Refused })
	if len(changes) < maxCalls {
		return time.Time{}
	}
	return changes[0].Sent
}

// Has reports whether a call with this ID is remembered.
func (calls Calls) Has(id string) bool {
	_, known := calls.Find(id)
	return known
}

// Find returns the call with this ID, if it is remembered.
func (calls Calls) Find(id string) (Call, bool) {
	if i := slices.IndexFunc(calls, func(c Call) bool { return c.ID == id }); i >= 0 {
		return calls[i], true
	}
	return Call{}, false
}

// MayHaveForgotten reports whether a change of that date or later may be missing.
func (calls Calls) MayHaveForgotten(since, now time.Time) bool {
	until := calls.forgottenUntil()
	if until.After(now.Add(MaxSkew)) { // that date says nothing, and only a new call can push it out
		until = now.Add(-newFor)
	}
	return !until.Before(since) || now.Sub(since) > SurelyKeptFor
}

// RivalBetween reports whether a call that this one may undo was sent in that time. Any forgotten change may have been one.
func (calls Calls) RivalBetween(call Call, from, to time.Time) bool {
	return between(calls.forgottenUntil(), from, to) ||
		slices.ContainsFunc(calls, func(c Call) bool { return call.mayUndo(c) && between(c.Sent, from, to) })
}

// CopyBetween reports whether a copy of this call was sent in that time, and was either
// refused or followed by one that it may undo.
func (calls Calls) CopyBetween(call Call, from, to time.Time) bool {
	i := slices.IndexFunc(calls, func(c Call) bool { return c.ID == call.ID && between(c.Sent, from, to) })
	return i >= 0 && (calls[i].Refused || slices.ContainsFunc(calls[i:], call.mayUndo))
}

func between(at, from, to time.Time) bool { return at.After(from) && at.Before(to) }
