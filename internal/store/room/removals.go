package room

import (
	"maps"
	"time"
)

const (
	// AnyoneElse stands for every ID in a removal, as when a whole list of members is given.
	AnyoneElse = "*"
	// keepRemovalsFor is longer than a call can be under way on one connection.
	keepRemovalsFor = 5 * time.Minute
	// maxRemovals keeps the record small. More count as one removal of AnyoneElse.
	maxRemovals = 2 * MaxMembers
)

// NoteRemoval remembers that an ID was not to be a member, whether or not it was one.
func (r *Room) NoteRemoval(id string, now time.Time) {
	maps.DeleteFunc(r.Removed, func(_ string, at time.Time) bool { return now.Sub(at) > keepRemovalsFor })
	if len(r.Removed) >= maxRemovals {
		id = AnyoneElse
	}
	if r.Removed == nil || id == AnyoneElse {
		r.Removed = map[string]time.Time{}
	}
	r.Removed[id] = now.UTC()
}

// RemovedBetween reports whether an ID that is no member may have been removed in that time.
func (r Room) RemovedBetween(id string, from, to time.Time) bool {
	return r.indexOf(id) < 0 && (between(r.Removed[id], from, to) || between(r.Removed[AnyoneElse], from, to))
}
