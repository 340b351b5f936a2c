package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// maxJoinURLs gives a client the room's relays, and one more for when all are gone.
const maxJoinURLs = 2 + room.MaxStandbys

// Entrances are the ways into a cluster that stay while its relays are replaced.
type Entrances struct {
	// ClusterURL leads to any node that is ready. It may be empty.
	ClusterURL string
	// StoreMembers keep their names for as long as the store lives.
	StoreMembers []string
}

// SetEntrances is called once.
func (p *Planner) SetEntrances(e Entrances) { p.entrances = e }

// StandsApart reports whether this node is a member that a large cluster leaves to the store.
func (p *Planner) StandsApart(time.Duration) bool { return p.hostsStore(p.self.Name) }

// JoinURLs lists where a room's members can join, the best first. For a room that is not running, all
// nodes name the same relay, so that its members meet there and are admitted or refused together.
//
// A token outlasts what is known now. So the list is filled up with silent relays, and has one that is known to run.
// It may also outlast every one of those, so the list has an entrance as well.
func (p *Planner) JoinURLs(now time.Duration, r room.Room) (urls []string) {
	var names []string
	offer := func(name string, fit bool) {
		if _, registered := p.ring.relay(name); registered && fit && len(names) < maxJoinURLs && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	serving, all := append([]string{r.Owner}, r.Standbys()...), p.ring.from(r.ID)
	owner, _ := p.ring.relay(r.Owner)
	region := cmp.Or(owner.Region, r.Region)
	if region != "" {
		slices.SortStableFunc(all, func(a, b store.Relay) int { return p.distance(region, a.Name) - p.distance(region, b.Name) })
	}
	for _, name := range serving {
		offer(name, !p.silentPeer(now, name))
	}
	for _, lossy := range []bool{false, true} {
		for i := 0; i < len(all) && len(names) < maxJoinURLs; i++ {
			offer(all[i].Name, p.census.peers[all[i].Name].lossy == lossy && !p.hostsStore(all[i].Name) && p.mayAccept(now, all[i].Name))
		}
	}
	if !slices.ContainsFunc(names, func(name string) bool { _, isAlive := p.reportOf(now, name); return isAlive }) {
		names = names[:min(len(names), maxJoinURLs-1)]
		offer(p.self.Name, true)
	}
	for _, name := range serving {
		offer(name, true)
	}
	for _, relay := range all {
		offer(relay.Name, !relay.Draining)
	}
	// Whoever reaches a relay of another region once this one is lost has the room placed again.
	abroad := func(name string) bool { return region != "" && p.distance(region, name) > 0 }
	if i := slices.IndexFunc(all, func(r store.Relay) bool { return abroad(r.Name) && p.mayAccept(now, r.Name) }); i >= 0 && !slices.ContainsFunc(names, abroad) {
		names = append(names, all[i].Name)
	}
	for _, name := range names {
		relay, _ := p.ring.relay(name)
		urls = append(urls, relay.URL)
	}
	if len(urls) == 0 {
		urls = []string{p.self.URL}
	}
	return p.withEntrance(now, urls, all, region == "" && p.ring.inRegions)
}

// withEntrance adds the cluster's URL, or else a member of the store. The first is the next best place, since a balancer
// knows who is ready today. A member comes last, or the few that there are would get every slow join's second dial.
//
// For a room that may go anywhere, the cluster's URL comes first. A balancer that knows where people are then chooses its region.
func (p *Planner) withEntrance(now time.Duration, urls []string, relays []store.Relay, anywhere bool) []string {
	if url := p.entrances.ClusterURL; url != "" {
		if slices.Contains(urls, url) {
			return urls
		}
		if anywhere {
			return slices.Insert(urls, 0, url)
		}
		return slices.Insert(urls, 1, url)
	}
	var best store.Relay
	for _, relay := range relays {
		switch {
		case !slices.Contains(p.entrances.StoreMembers, relay.Name):
		case slices.Contains(urls, relay.URL):
			return urls
		case best.Name == "" || p.silentPeer(now, best.Name) && !p.silentPeer(now, relay.Name):
			best = relay
		}
	}
	if best.Name == "" {
		return urls
	}
	return append(urls, best.URL)
}
