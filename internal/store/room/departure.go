package room

import (
	"math"
	"slices"
)

// EveryEpoch is the epoch below which a client that said "leave" has left.
const EveryEpoch = math.MaxUint64

// Departure is a client's word that it publishes to no epoch below one, and never will.
type Departure struct {
	Room string `json:"room"`
	// Identity is that of the record whose epochs are meant. A word on EveryEpoch needs none.
	Identity string `json:"identity,omitempty"`
	Client   string `json:"client"`
	Below    uint64 `json:"below"`
}

func (d Departure) ends(r Room, client string, epoch uint64) bool {
	return client == d.Client && epoch < d.Below && (d.Below == EveryEpoch || d.Identity == r.Identity)
}

// Matters reports whether a room waits for this word, or would after a takeover.
func (d Departure) Matters(r Room) bool {
	lists := func(clients []string, epoch uint64) bool {
		return slices.ContainsFunc(clients, func(client string) bool { return d.ends(r, client, epoch) })
	}
	return lists(r.Clients, r.Epoch) || slices.ContainsFunc(r.Former, func(f Former) bool { return lists(f.Clients, f.Epoch) })
}

// Apply takes the client off the lists of the former owners that it has left, and reports whether there were any.
func (d Departure) Apply(r *Room) bool {
	return r.DropFormerClients(func(client string, epoch uint64) bool { return d.ends(*r, client, epoch) })
}
