package plan

import (
	"maps"
	"slices"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// Invariant: a relay serves a room only by a record that the store has held. So any relay that may carry its
// media by a record from before a change is named in the changed record, as the owner or as a former one.

// Latest returns what this relay should serve, given a stored record that may have been overtaken. Put it once
// it is in force. The two calls must not overlap with those for another record of the same room.
func (p *Planner) Latest(r room.Room) room.Room {
	if h := p.rooms.held[r.ID]; h != nil && h.Revision >= r.Revision {
		return h.Room
	}
	return r
}

// Watched notes that the watch has put every room that named this relay at a revision, and will remove the others.
func (p *Planner) Watched(revision int64) {
	p.rooms.watched = revision
	maps.DeleteFunc(p.rooms.gone, func(_ string, at int64) bool { return at <= revision })
}

// Lost reports whether a record names this relay, which has lost the room since. It must not be served.
//
// Invariant: a room is taken up only by a record that is ahead of the watch, so the watch will also bring its end.
func (p *Planner) Lost(r room.Room) bool {
	hs := p.rooms
	return hs.held[r.ID] == nil && r.Revision <= max(hs.watched, hs.gone[r.ID]) && slices.Contains(r.Relays(), hs.relay)
}

// Confirms reports whether a revision of a room is in force here.
func (p *Planner) Confirms(id string, revision int64) bool {
	h := p.rooms.held[id]
	return h != nil && h.Revision >= revision
}

// Unconfirmed lists the relays whose word a change still needs, by the room as the store has it then or later.
//
// Invariant: a change waits for every former owner, and for the owner if it may have clients, however long that
// takes. Standbys confirm nothing, since they cannot serve without writing a later record.
func Unconfirmed(r room.Room, confirmed func(relay string) bool) []string {
	var names []string
	if len(r.Clients) > 0 {
		names = append(names, r.Owner)
	}
	for _, former := range r.Former {
		names = append(names, former.Relay)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), confirmed)
}

// Awaits reports whether a change to a room would wait for a relay.
func Awaits(r room.Room, relay string) bool {
	return len(Unconfirmed(r, func(name string) bool { return name != relay })) > 0
}
