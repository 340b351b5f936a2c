package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store"
)

// The registry remembers which token keys the cluster has been using, and they win a tie. Most valid tokens are theirs.

// usurpAfter is how long other keys must lead while a relay is silent, before they count as those in use. It outlasts a restart.
const usurpAfter = time.Minute

// keysInUse is the latest word on that in the registry.
func (p *Planner) keysInUse() (latest store.KeysInUse) {
	for _, relay := range p.ring.relays {
		if word := relay.KeysInUse; cmp.Or(cmp.Compare(word.Term, latest.Term), cmp.Compare(word.IDs, latest.IDs)) > 0 {
			latest = word
		}
	}
	return latest
}

// tieWinner returns a fit peer with the keys in use, if this relay has others, and no keys are more widely shared than either.
func (p *Planner) tieWinner(now time.Duration, live []string) string {
	f, inUse := &p.fitness, token.KeyIDs(p.keysInUse().IDs)
	leaders := p.keyLeaders(live)
	if f.keys.Suit(inUse) || !slices.Contains(leaders, p.self.Name) {
		return ""
	}
	for _, name := range leaders {
		if r, _ := p.reportOf(now, name); r.Unfit == "" && p.keysOf(name).Suit(inUse) && !p.keysOf(name).Suit(f.keys) {
			return name
		}
	}
	return ""
}

// keyLeaders lists those of the peers and this relay whose keys are the most widely shared, the longest running first.
func (p *Planner) keyLeaders(live []string) []string {
	names := append(keep(live, func(name string) bool { return p.keysOf(name) != "" }), p.self.Name)
	support, most := p.fitness.support(), 0
	for _, name := range names {
		most = max(most, support(p.keysOf(name)))
	}
	names = keep(names, func(name string) bool { return support(p.keysOf(name)) == most })
	slices.SortFunc(names, func(a, b string) int {
		first, _ := p.Relay(a)
		second, _ := p.Relay(b)
		return cmp.Or(first.Started.Compare(second.Started), cmp.Compare(a, b))
	})
	return names
}

func (p *Planner) keysOf(name string) token.KeyIDs {
	if name == p.self.Name {
		return p.fitness.keys
	}
	return p.fitness.peerKeys[name]
}

// NewKeysInUse returns what to note in this relay's entry, if the registry's word is out of date. Call it after CheckTokenKeys.
func (p *Planner) NewKeysInUse(now time.Duration) (word store.KeysInUse, due bool) {
	f, last := &p.fitness, p.keysInUse()
	inUse, leaders := token.KeyIDs(last.IDs), p.keyLeaders(p.LivePeers(now))
	if f.signer != "" || slices.ContainsFunc(leaders, func(name string) bool { return p.keysOf(name).Suit(inUse) }) {
		f.outdatedSince = 0
		return store.KeysInUse{IDs: string(f.keys), Term: last.Term + 1}, f.signer == "" && f.keys.Follow(inUse)
	}
	f.outdatedSince = cmp.Or(f.outdatedSince, now)
	allHeard := len(f.peerKeys) == len(p.ring.relays)-1
	return store.KeysInUse{IDs: string(p.keysOf(leaders[0])), Term: last.Term + 1}, allHeard || now-f.outdatedSince >= usurpAfter
}
