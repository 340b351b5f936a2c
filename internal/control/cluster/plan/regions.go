package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// roundTripMemory is in pongs, of all of a region's relays.
	roundTripMemory = 32
	// Another region becomes the next one once its round trip is under this share of the present one's.
	nearerFrom = 0.8
	// longestRoundTrip is that to the far side of the world. More is a queue.
	longestRoundTrip = 400 * time.Millisecond
	// promptStore is far above a healthy read within a region, and below an election. A read through a follower takes readRoundTrips.
	promptStore, readRoundTrips = 400 * time.Millisecond, 4
)

// regions is what a relay knows of the distances between them.
type regions struct {
	roundTrips map[string]time.Duration // from here
	// next holds each region's nearest other one. It outlasts the region, whose lessons then go there.
	next map[string]string
}

func newRegions() regions {
	return regions{roundTrips: map[string]time.Duration{}, next: map[string]string{}}
}

// NoteRoundTrip takes that of a heartbeat.
func (p *Planner) NoteRoundTrip(peer string, took time.Duration) {
	if relay, known := p.ring.relay(peer); known && relay.Region != p.self.Region {
		mean := cmp.Or(p.regions.roundTrips[relay.Region], took)
		p.regions.roundTrips[relay.Region] = mean + (took-mean)/roundTripMemory
	}
}

// CallWithin adds the distance to a peer to the time that a call may take within a region. A long message takes TCP two round trips.
func (p *Planner) CallWithin(peer string, near time.Duration) time.Duration {
	relay, _ := p.ring.relay(peer)
	return near + 2*min(p.regions.roundTrips[relay.Region], longestRoundTrip)
}

// ProbeWithin returns the time in which a probe of the store is prompt, and that after which it is given up. Its members may be in any region.
func (p *Planner) ProbeWithin() (prompt, limit time.Duration) {
	var way time.Duration
	for _, roundTrip := range p.regions.roundTrips {
		way = max(way, readRoundTrips*min(roundTrip, longestRoundTrip))
	}
	return promptStore + way, max(time.Second, promptStore+way)
}

// noteNextRegions finds the nearest region that takes lessons, and learns the others' from their relays.
func (p *Planner) noteNextRegions(now time.Duration) {
	if !p.ring.inRegions {
		return
	}
	var nearest string
	var least float64
	for _, name := range p.Peers.Watched() {
		relay, _ := p.ring.relay(name)
		if relay.Region == p.self.Region || !p.accepts(now, name) {
			continue
		}
		p.regions.next[relay.Region] = cmp.Or(p.Peers.LastReport(name).NextRegion, p.regions.next[relay.Region])
		distance := float64(p.regions.roundTrips[relay.Region])
		if relay.Region == p.regions.next[p.self.Region] {
			distance *= nearerFrom
		}
		if least == 0 || distance < least {
			nearest, least = relay.Region, distance
		}
	}
	p.regions.next[p.self.Region] = nearest
}

// distance ranks a relay for the rooms of a region: that one, the next, this relay's own, and any other.
func (p *Planner) distance(region, name string) int {
	if !p.ring.inRegions {
		return 0
	}
	relay, _ := p.ring.relay(name)
	order := []string{region, cmp.Or(p.regions.next[region], region), p.self.Region, relay.Region}
	return slices.Index(order, relay.Region)
}

// regionOf is where a room should run. One that names none stays near the node that its first member has reached.
func (p *Planner) regionOf(r room.Room) string { return cmp.Or(r.Region, p.self.Region) }

// guardsOf lists the usable relays of the nearest other region, for an owner whose own has just one zone. One of them
// is each room's second standby, so that its lesson outlives the zone. The first stays near, for the death of one relay.
func (p *Planner) guardsOf(owner string, usable func(string) bool) []string {
	relay, _ := p.ring.relay(owner)
	n := p.ring.neighboursOf(owner)
	guards := keep(n.otherRegion, usable)
	if relay.Zone == "" || len(n.otherZone) > 0 || len(guards) == 0 {
		return nil
	}
	distance := func(name string) int { return p.distance(relay.Region, name) }
	least := distance(slices.MinFunc(guards, func(a, b string) int { return distance(a) - distance(b) }))
	return keep(guards, func(name string) bool { return distance(name) == least })
}

// secondFor returns the relay that a room with guards wants behind a first standby, which may be the one that it has.
// That is a guard, unless a near relay should pass through that place to become the first.
func (l *lineup) secondFor(h *held, first, second *standby) *standby {
	streams := cost(h.Room)
	if second != nil && second.near && better(second, first, streams, second.first+l.slack-first.first) {
		return second
	}
	spare := l.spareFor(h)
	if spare != nil && (first.space < streams || spare.near && better(spare, first, streams, spare.either+2*l.tolerance-first.either)) {
		return spare
	}
	if second != nil && !second.near && h.Survey == nil {
		return second
	}
	if guard := l.bestOf(l.guards, h); guard != nil {
		return guard
	}
	return cmp.Or(second, spare)
}
