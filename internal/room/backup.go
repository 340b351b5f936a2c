package room

import (
	"encoding/json"
	"maps"

	"github.com/brightbay/brightrelay/internal/unknown"
)

// originField is only in a backup's records. It is kept among the unknown fields, as earlier releases keep it.
const originField = "origin"

// Origin is what a room of a backup says of the store that it came from, or nil.
func (r Room) Origin() json.RawMessage {
	if r.unknown == nil {
		return nil
	}
	return r.unknown.room[originField]
}

// SetOrigin is for a room of a backup. Nil takes it off.
func (r *Room) SetOrigin(origin json.RawMessage) {
	if origin == nil && r.Origin() == nil {
		return
	}
	var own unknownFields // copies of the room share the present ones
	if r.unknown != nil {
		own = *r.unknown
	}
	fields := unknown.Fields{}
	maps.Copy(fields, own.room)
	if fields[originField] = origin; origin == nil {
		delete(fields, originField)
	}
	own.room, r.unknown = fields, &own
}
