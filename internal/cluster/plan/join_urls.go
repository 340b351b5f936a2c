package plan

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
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
	for _, name := range serving {
		offer(name, !p.silentPeer(now, name))
	}
	for _, lossy := range []bool{false, true} {
		for i := 0; i < len(all) && len(names) < maxJoinURLs; i++ {
			offer(all[i].Name, p.census.peers[all[i].Name].lossy == lossy && p.mayAccept(now, all[i].Name))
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
	for _, name := range names {
		relay, _ := p.ring.relay(name)
		urls = append(urls, relay.URL)
	}
	if len(urls) == 0 {
		urls = []string{p.self.URL}
	}
	return p.withEntrance(now, urls, all)
}

// withEntrance adds the cluster's URL, or else a member of the store. The first is the next best place, since a balancer
// knows who is ready today. A member comes last, or the few that there are would get every slow join's second dial.
func (p *Planner) withEntrance(now time.Duration, urls []string, relays []store.Relay) []string {
	if url := p.entrances.ClusterURL; url != "" {
		if slices.Contains(urls, url) {
			return urls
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
