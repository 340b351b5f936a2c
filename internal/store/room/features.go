package room

import (
	"slices"

	"github.com/brightbay/brightrelay/internal/store/compat"
)

// feature is something in a room's record that an older relay would ignore or misread.
// A plain new field is none, since every node writes back those that it does not know.
type feature struct {
	compat.Feature
	usedBy func(Room) bool
}

// features lists them all. The store refuses a change that uses one before the cluster's version has it.
// A record that uses one is written in that version, so an older program can neither serve nor restore it.
// Those up to compat.Floor stay, since release 0.6 reads no room of a version above 2.
var features = []feature{
	{compat.Feature{Name: "a room's region", Since: 2}, func(r Room) bool { return r.Region != "" }},
	{compat.Feature{Name: "a member's may_publish or waiting", Since: 2}, anyMember(func(m Member) bool { return m.Denied != 0 || m.Waiting })},
	{compat.Feature{Name: "the role observer", Since: 2}, anyMember(func(m Member) bool { return m.Role == Observer })},
	{compat.Feature{Name: "a room's opens or closes", Since: 2}, func(r Room) bool { return !r.Opens.IsZero() || !r.Closes.IsZero() }},
	{compat.Feature{Name: "needs_tutor", Since: 2}, func(r Room) bool { return r.NeedsTutor }},
	{compat.Feature{Name: "recording", Since: 2}, func(r Room) bool { return r.Record }},
	{compat.Feature{Name: "a room's metadata", Since: 4}, func(r Room) bool { return r.Metadata != "" }},
	{compat.Feature{Name: "the role assistant", Since: 4}, anyMember(func(m Member) bool { return m.Role == Assistant })},
	{compat.Feature{Name: "a room's video", Since: 4}, func(r Room) bool { return r.Video != "" }},
	{compat.Feature{Name: "ending a lesson", Since: 4}, func(r Room) bool { return r.Ended != 0 }},
}

func anyMember(test func(Member) bool) func(Room) bool {
	return func(r Room) bool { return slices.ContainsFunc(r.Members, test) }
}

// Needs returns the newest feature that the room uses.
func (r Room) Needs() compat.Feature {
	needs := compat.Feature{Since: compat.Oldest}
	for _, f := range features {
		if f.Since > needs.Since && f.usedBy(r) {
			needs = f.Feature
		}
	}
	return needs
}

// newestRecord is the highest version in which this program writes a room.
func newestRecord() compat.Version {
	newest := compat.Oldest
	for _, f := range features {
		newest = max(newest, f.Since)
	}
	return newest
}
