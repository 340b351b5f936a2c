package plan

import (
	"slices"

	"github.com/brightbay/brightrelay/internal/store"
)

// Every join and failover waits for the store, and a rush fills the cores and the network of each relay. So in a large cluster
// its members carry only the lessons that fit nowhere else. See journal/store-apart.md.
const (
	// A region is large with this many other relays for each member in it, and with leastCarriers in all.
	// They then carry a fifth more at most, which is within the headroom of targetFill.
	carriersPerMember, leastCarriers = 5, 15
)

func isLarge(carriers, members int) bool {
	return carriers >= max(leastCarriers, carriersPerMember*members)
}

// noteStoreHosts sets apart the members that their regions can do without. Relays that are down or have just left
// still count, so that neither a lost zone nor an upgrade sends lessons to the store.
func (p *Planner) noteStoreHosts() {
	carriers, members, inZone := map[string]int{}, map[string]int{}, map[string]int{}
	count := func(r store.Relay) {
		if slices.Contains(p.entrances.StoreMembers, r.Name) {
			members[r.Region]++
		} else {
			carriers[r.Region]++
			inZone[r.Site()]++
		}
	}
	for _, r := range p.ring.relays {
		count(r)
	}
	for _, d := range p.census.departed {
		count(d.Relay)
	}
	apart := map[string]bool{}
	for _, name := range p.entrances.StoreMembers {
		if r, registered := p.ring.relay(name); registered && inZone[r.Site()] > 0 && isLarge(carriers[r.Region], members[r.Region]) {
			apart[name] = true
		}
	}
	p.ring.setApart(apart)
	p.sharers, p.neighbours = p.ring.sharers(p.self.Name), p.ring.neighboursOf(p.self.Name).all()
}

func (p *Planner) hostsStore(name string) bool { return p.ring.apart[name] }

// amongFellows reports whether this relay's slack for a lost zone is on the store's other hosts.
func (p *Planner) amongFellows() bool { return len(p.ring.neighboursOf(p.self.Name).fellows) > 0 }

// sparingStore leaves out each host of the store while a relay that is as near has space, or may have soon.
// It takes nothing beside full networks: the store then needs its own for the crowd that waits, and for every takeover.
func (p *Planner) sparingStore(candidates []candidate, cost int, patient bool) []candidate {
	filled := slices.ContainsFunc(candidates, func(c candidate) bool { return c.closed || c.strain >= spentStrain })
	return slices.DeleteFunc(slices.Clone(candidates), func(host candidate) bool {
		return p.hostsStore(host.name) && (filled || slices.ContainsFunc(candidates, func(c candidate) bool {
			return !p.hostsStore(c.name) && c.distance <= host.distance && (patient || c.reserved+p.placer.pending[c.name]+cost <= c.limit)
		}))
	})
}

// withStoreHosts adds this region's members to a number of relays, if that many would leave them to the store.
func (p *Planner) withStoreHosts(carriers int) int {
	members := len(keep(p.entrances.StoreMembers, func(name string) bool {
		r, _ := p.ring.relay(name)
		return r.Region == p.self.Region
	}))
	if isLarge(carriers, members) {
		return carriers + members
	}
	return carriers
}
