package cluster

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
)

// spread is how many peers share a dead relay's rooms. With 16, each takes on
// 6% more, and a relay's heartbeats do not grow with the cluster.
const spread = 16

// ring orders the registered relays by the hash of their names. It does not change.
type ring struct {
	relays     []store.Relay
	index      map[string]int
	neighbours map[string]neighbours // a cache
}

// neighbours are the relays that may stand by for one relay's rooms.
type neighbours struct {
	otherZone []string
	sameZone  []string // for when none of the others is usable
}

func newRing(relays []store.Relay) *ring {
	r := &ring{index: map[string]int{}, neighbours: map[string]neighbours{}}
	r.relays = slices.SortedFunc(slices.Values(relays), func(a, b store.Relay) int {
		return cmp.Compare(xxhash.Sum64String(a.Name), xxhash.Sum64String(b.Name))
	})
	for i, relay := range r.relays {
		r.index[relay.Name] = i
	}
	return r
}

func (r *ring) relay(name string) (store.Relay, bool) {
	if i, ok := r.index[name]; ok {
		return r.relays[i], true
	}
	return store.Relay{}, false
}

// neighboursOf returns the relays that follow one on the ring.
func (r *ring) neighboursOf(name string) neighbours {
	n, cached := r.neighbours[name]
	start, known := r.index[name]
	if cached || !known {
		return n
	}
	for step := 1; step < len(r.relays); step++ {
		next, list := r.relays[(start+step)%len(r.relays)], &n.otherZone
		if next.Zone == r.relays[start].Zone {
			list = &n.sameZone
		}
		if len(*list) < spread {
			*list = append(*list, next.Name)
		}
	}
	r.neighbours[name] = n
	return n
}

// standbys returns the usable relays over which an owner's standbys are spread.
func (r *ring) standbys(owner string, usable func(string) bool) []string {
	n := r.neighboursOf(owner)
	for _, names := range [][]string{n.otherZone, n.sameZone} {
		if names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !usable(name) }); len(names) > 0 {
			return names
		}
	}
	return nil
}

// pickStandby spreads rooms evenly over the candidates, and needs no state for it.
func pickStandby(roomID string, candidates []string) string {
	if len(candidates) == 0 {
		return ""
	}
	return candidates[xxhash.Sum64String(roomID)%uint64(len(candidates))]
}

// rebalance returns one room whose standby should change, if any should. The slack
// covers a relay's death only while its rooms are spread evenly over the candidates.
func rebalance(rooms []room.Room, candidates []string) (roomID, standby string) {
	if len(candidates) == 0 {
		return "", ""
	}
	load, total := map[string]int{}, 0
	for _, r := range rooms {
		load[r.Standby] += cost(r)
		total += cost(r)
	}
	least := slices.MinFunc(candidates, func(a, b string) int { return cmp.Compare(load[a], load[b]) })
	fair := total / len(candidates)
	for _, r := range rooms {
		crowded := load[r.Standby]-cost(r) > fair+fair/4
		if crowded || !slices.Contains(candidates, r.Standby) {
			return r.ID, least
		}
	}
	return "", ""
}
