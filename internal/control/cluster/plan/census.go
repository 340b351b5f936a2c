package plan

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// leastZoneShare is what a cluster of two admits. A zone with more than half of the relays cannot be made up for.
	leastZoneShare = 0.5
	// expectedBackFor outlasts a deploy. A relay that has left the registry counts as down until then, and not as gone.
	expectedBackFor = 10 * time.Minute
	// targetFill leaves space for the lessons that begin while a new machine starts.
	targetFill = 0.8
)

// census is what a relay remembers of the whole cluster. It pings most peers only now and then.
type census struct {
	peers    map[string]counted
	departed map[string]departure
	// zoneShare is the part of its capacity that a relay may fill, so that the others can take the largest zone's lessons.
	zoneShare float64
	// stretch is how much more each open relay must admit for those that are down. It is 1 without zones.
	stretch float64
}

type counted struct {
	cores, fill     float64
	draining, lossy bool
}

type departure struct {
	store.Relay
	at        time.Duration
	neighbour bool
}

func newCensus() census {
	return census{peers: map[string]counted{}, departed: map[string]departure{}, zoneShare: 1, stretch: 1}
}

// noteDepartures compares the ring with an earlier one.
func (p *Planner) noteDepartures(earlier *ring) {
	for _, was := range earlier.relays {
		if _, registered := p.ring.relay(was.Name); !registered {
			p.census.departed[was.Name] = departure{was, p.chosenAt, slices.Contains(p.neighbours, was.Name)}
			delete(p.census.peers, was.Name)
		}
	}
	maps.DeleteFunc(p.census.departed, func(name string, _ departure) bool { _, back := p.ring.relay(name); return back })
}

// Expects reports whether a relay is in the registry, or has left it within the last minutes, and no operator has forgotten it.
func (p *Planner) Expects(name string) bool {
	entry, registered := p.ring.relay(name)
	if d, departed := p.census.departed[name]; departed {
		entry, registered = d.Relay, true
	}
	return registered && entry.Forgetting == ""
}

// callsToDeparted goes on pinging the neighbours that have left. One that comes back without its
// list of the store's members would found a store of its own, and only a call tells it otherwise.
func (p *Planner) callsToDeparted() (pings []Ping) {
	for _, name := range slices.Sorted(maps.Keys(p.census.departed)) {
		if p.census.departed[name].neighbour && p.Expects(name) {
			pings = append(pings, Ping{Ping: detect.Ping{To: name}})
		}
	}
	return pings
}

func (p *Planner) takeCensus(now time.Duration) {
	c := &p.census
	for _, name := range append(p.Peers.Watched(), p.self.Name) {
		if r, isAlive := p.reportOf(now, name); isAlive {
			// Members who have not come yet are booked against the whole capacity.
			fill := max(r.Fill, float64(r.Reserved)/float64(max(r.Capacity, 1)))
			c.peers[name] = counted{cores: r.Cores, fill: fill, draining: r.Draining, lossy: r.Lossy}
		}
	}
	expected := len(c.departed)
	if maps.DeleteFunc(c.departed, func(_ string, d departure) bool { return now-d.at > expectedBackFor }); len(c.departed) < expected {
		p.noteStoreHosts()
	}
	c.zoneShare, c.stretch = p.zoneShare()
}

func (p *Planner) inRegion() []store.Relay {
	if !p.ring.inRegions {
		return p.ring.relays
	}
	return slices.DeleteFunc(slices.Clone(p.ring.relays), func(r store.Relay) bool { return r.Region != p.self.Region })
}

// zoneSize is in cores. Open are those of relays that take lessons.
type zoneSize struct{ all, open float64 }

// zoneSizes covers this relay's region. It has the relays without a zone under "".
func (p *Planner) zoneSizes() map[string]zoneSize {
	sizes, own := map[string]zoneSize{}, cmp.Or(p.census.peers[p.self.Name].cores, 1)
	amongFellows := p.amongFellows()
	for _, relay := range p.inRegion() {
		if p.hostsStore(relay.Name) != amongFellows {
			continue
		}
		peer, size := p.census.peers[relay.Name], sizes[relay.Zone]
		cores := cmp.Or(peer.cores, own)
		if size.all += cores; !relay.Draining && !peer.draining && !peer.lossy && p.silentSince[relay.Name] == 0 {
			size.open += cores
		}
		sizes[relay.Zone] = size
	}
	for _, d := range p.census.departed {
		if d.Region == p.self.Region && !amongFellows {
			sizes[d.Zone] = zoneSize{sizes[d.Zone].all + own, sizes[d.Zone].open}
		}
	}
	return sizes
}

// zoneShare lets the cluster admit what it could carry without its largest zone. Relays that are down already count
// as a part of that loss, since the slack is there to be used then. But no zone is taken to be larger than
// the largest is now, or machines that were replaced and never forgotten would use the slack up.
func (p *Planner) zoneShare() (share, stretch float64) {
	sizes := p.zoneSizes()
	var largest, open float64
	for zone, size := range sizes {
		if zone != "" {
			largest = max(largest, size.open)
		}
	}
	if len(sizes) < 2 || largest == 0 {
		return 1, 1
	}
	whole := sizes[""].open
	for _, zone := range slices.Sorted(maps.Keys(sizes)) { // a sum of floats depends on its order
		if open += sizes[zone].open; zone != "" {
			whole += min(sizes[zone].all, largest)
		}
	}
	return min(max((whole-largest)/open, leastZoneShare), 1), whole / open
}

// RelaysNeeded is how many relays like the present ones would carry this region's lessons at targetFill, with the slack
// for a failure. It does not depend on how many there are, so an autoscaler that follows it does not oscillate.
func (p *Planner) RelaysNeeded() int {
	var fill float64
	zones := map[string]bool{}
	for _, relay := range p.inRegion() {
		if zones[relay.Zone] = true; p.silentSince[relay.Name] == 0 {
			fill += p.census.peers[relay.Name].fill
		}
	}
	delete(zones, "")
	carriers := fill / targetFill
	needed := carriers + max(1, carriers/spread)
	if n := float64(len(zones)); n > 1 {
		// A zone's loss may fill the others further than one relay's does.
		carriers *= float64(max(p.survivable(), 1)) / float64(max(p.fullLoad(), 1))
		needed = max(needed, math.Ceil(carriers)+math.Ceil(carriers/(n-1)))
	}
	return max(p.withStoreHosts(int(math.Ceil(needed))), 1+room.MaxStandbys, len(p.entrances.StoreMembers))
}
