package plan

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/brightbay/brightrelay/internal/store"
)

// spread is how many peers share a dead relay's rooms. With 16, each takes on
// 6% more, and a relay's heartbeats do not grow with the cluster.
const spread = 16

// ring orders the registered relays. Their order does not change.
type ring struct {
	relays     []store.Relay
	index      map[string]int
	neighbours map[string]neighbours // a cache
	inRegions  bool                  // not all relays have the same
	absent     map[string]bool       // those that have long been silent
	apart      map[string]bool       // those that are left to the store
}

// neighbours are the relays that may stand by for one relay's rooms.
type neighbours struct {
	// Each is for when none of those before it is usable. All but the last are in its region.
	// Only a relay that is apart has fellows: those of other zones that are too, since the rest keep no slack for its zone's loss.
	fellows, otherZone, sameZone, otherRegion []string
}

func (n neighbours) tiers() [][]string {
	return [][]string{n.fellows, n.otherZone, n.sameZone, n.otherRegion}
}

func (n neighbours) all() []string { return slices.Concat(n.tiers()...) }

func newRing(relays []store.Relay) *ring {
	r := &ring{index: map[string]int{}, neighbours: map[string]neighbours{}}
	r.relays = interleave(relays)
	r.inRegions = slices.ContainsFunc(relays, func(relay store.Relay) bool { return relay.Region != relays[0].Region })
	for i, relay := range r.relays {
		r.index[relay.Name] = i
	}
	return r
}

// interleave orders each zone by the hash of its names, and spreads it evenly round the ring.
// By the hash alone, some relays would be a neighbour to twice as many of another zone's as others are.
func interleave(relays []store.Relay) []store.Relay {
	type seat struct {
		relay *store.Relay
		hash  uint64
		place float64
	}
	seats, sizes, seated := make([]seat, len(relays)), map[string]float64{}, map[string]float64{}
	for i, relay := range relays {
		seats[i] = seat{relay: &relays[i], hash: xxhash.Sum64String(relay.Name)}
		sizes[relay.Site()]++
	}
	slices.SortFunc(seats, func(a, b seat) int { return cmp.Compare(a.hash, b.hash) })
	for i, s := range seats {
		seated[s.relay.Site()]++
		seats[i].place = seated[s.relay.Site()] / sizes[s.relay.Site()]
	}
	slices.SortFunc(seats, func(a, b seat) int {
		return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(a.relay.Site(), b.relay.Site()))
	})
	ordered := make([]store.Relay, len(seats))
	for i, s := range seats {
		ordered[i] = *s.relay
	}
	return ordered
}

func (r *ring) relay(name string) (store.Relay, bool) {
	if i, ok := r.index[name]; ok {
		return r.relays[i], true
	}
	return store.Relay{}, false
}

func (r *ring) setAbsent(absent map[string]bool) {
	r.absent = absent
	clear(r.neighbours)
}

func (r *ring) setApart(apart map[string]bool) {
	r.apart = apart
	clear(r.neighbours)
}

// neighboursOf returns the relays that follow one on the ring, and a further one for each of them that is draining, absent or apart.
func (r *ring) neighboursOf(name string) neighbours {
	n, cached := r.neighbours[name]
	start, known := r.index[name]
	if cached || !known {
		return n
	}
	hasFellows := r.apart[name] && r.zonesApart(r.relays[start].Region) >= 3 // or else the store would not outlive the loss
	var fellows, otherZone, sameZone, otherRegion []store.Relay
	for _, next := range slices.Concat(r.relays[start+1:], r.relays[:start]) {
		switch own := r.relays[start]; {
		case next.Region != own.Region:
			otherRegion = append(otherRegion, next)
		case next.Zone == own.Zone:
			sameZone = append(sameZone, next)
		case hasFellows && r.apart[next.Name]:
			fellows = append(fellows, next)
		default:
			otherZone = append(otherZone, next)
		}
	}
	n = neighbours{r.nearest(fellows), r.nearest(otherZone), r.nearest(sameZone), r.nearest(otherRegion)}
	r.neighbours[name] = n
	return n
}

func (r *ring) zonesApart(region string) int {
	zones := map[string]bool{}
	for name := range r.apart {
		if relay, _ := r.relay(name); relay.Region == region {
			zones[relay.Zone] = true
		}
	}
	return len(zones)
}

func (r *ring) nearest(relays []store.Relay) (names []string) {
	for i, fit := 0, 0; i < len(relays) && fit < spread; i++ {
		isFit := !relays[i].Draining && !r.absent[relays[i].Name] && !r.apart[relays[i].Name]
		if isFit {
			fit++
		}
		if isFit || i < spread {
			names = append(names, relays[i].Name)
		}
	}
	return names
}

// standbys returns the usable relays over which an owner's first standbys are spread.
func (r *ring) standbys(owner string, usable func(string) bool) []string {
	n := r.neighboursOf(owner)
	for _, names := range n.tiers() {
		names = keep(names, usable)
		if carriers := keep(names, func(name string) bool { return !r.apart[name] }); len(carriers) > 0 {
			return carriers
		} else if len(names) > 0 {
			return names
		}
	}
	return nil
}

// sharers counts the relays that would share one's rooms. One that is down for now still counts,
// since the slack is there to be used then.
func (r *ring) sharers(owner string) int {
	n := r.neighboursOf(owner)
	for tier, names := range n.tiers() {
		count := 0
		for _, name := range names {
			if !r.relays[r.index[name]].Draining && (tier == 0 || !r.apart[name]) {
				count++
			}
		}
		if count > 0 {
			return min(count, spread)
		}
	}
	return 0
}

// from returns every relay, starting at a place that depends on the room alone.
func (r *ring) from(roomID string) []store.Relay {
	if len(r.relays) == 0 {
		return nil
	}
	start := xxhash.Sum64String("join "+roomID) % uint64(len(r.relays))
	return slices.Concat(r.relays[start:], r.relays[:start])
}

// keep returns a copy with the names that pass a test.
func keep(names []string, test func(string) bool) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !test(name) })
}
