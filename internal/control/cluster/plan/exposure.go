package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// exposedAfter is well past the time that a room takes to get new standbys, also in a crowd.
const exposedAfter = 5 * time.Second

// Exposure counts this relay's running rooms that its failure would hit harder than it should.
type Exposure struct {
	// NoStandby have none that answers. ColdStandby have one, but their clients are not all connected to any.
	NoStandby, ColdStandby int
}

// Exposure is as of the last Upkeep.
func (p *Planner) Exposure() Exposure { return p.exposure }

func (p *Planner) noteExposure(now time.Duration, owned []*held, presence map[string]room.Presence) {
	p.exposure = Exposure{}
	for _, h := range owned {
		alive := keep(h.Standbys(), func(name string) bool { return p.Peers.Verdict(now, name) == detect.Alive })
		warm := slices.ContainsFunc(alive, func(name string) bool { return !slices.Contains(presence[h.ID].Cold, name) })
		if warm || len(h.Clients) == 0 {
			h.exposedSince = 0
			continue
		}
		switch h.exposedSince = cmp.Or(h.exposedSince, now); {
		case now-h.exposedSince < exposedAfter:
		case len(alive) == 0:
			p.exposure.NoStandby++
		default:
			p.exposure.ColdStandby++
		}
	}
}

// ZoneWithTheStore names a zone whose loss would take the store's quorum, in a cluster that has others.
func (p *Planner) ZoneWithTheStore() string {
	members, zones := p.entrances.StoreMembers, map[string]int{}
	for _, relay := range p.ring.relays {
		held := zones[relay.Site()]
		if slices.Contains(members, relay.Name) {
			held++
		}
		zones[relay.Site()] = held
	}
	delete(zones, "")
	for zone, held := range zones {
		if 2*held > len(members) && len(zones) > 1 {
			return zone
		}
	}
	return ""
}
