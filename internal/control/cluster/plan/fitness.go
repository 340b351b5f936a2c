package plan

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/token"
)

const (
	// CheckTokenKeysEvery is how often CheckTokenKeys should be called.
	CheckTokenKeysEvery = 500 * time.Millisecond

	oddKeys = "its token.key is not the one that the cluster uses: copy that from a ready node, and restart it"
)

// fitness is why this relay cannot carry lessons.
type fitness struct {
	portFault string
	keys      token.KeyIDs
	// signer is a peer whose keys more nodes share than this relay's, or that wins a tie. Otherwise it is empty.
	signer string
	// peerKeys keeps a silent peer's vote while there is a signer, or its crash would make a tie of a majority.
	// Such a vote makes no relay unfit, since a newcomer cannot count it.
	peerKeys map[string]token.KeyIDs
	// outdatedSince is when the keys in use ceased to be among the most widely shared, or zero.
	outdatedSince time.Duration
}

// Unfit says why this relay cannot carry lessons, if it cannot. It then drains.
func (p *Planner) Unfit() string { return cmp.Or(p.fitness.fault(), p.reach.fault) }

// fault is what other nodes have found.
func (f *fitness) fault() string {
	if f.signer != "" {
		return oddKeys
	}
	return f.portFault
}

// SetPortFault says why clients cannot reach this relay's media, or with "" that they can.
func (p *Planner) SetPortFault(fault string) {
	if fault == "" || !p.late() {
		p.fitness.portFault = fault
	}
}

// SetTokenKeys names the keys that this relay has.
func (p *Planner) SetTokenKeys(keys token.KeyIDs) { p.fitness.keys = keys }

// Signer is the relay that should sign this one's tokens.
func (p *Planner) Signer(time.Duration) string { return cmp.Or(p.fitness.signer, p.self.Name) }

// LivePeers lists those in view that answer.
func (p *Planner) LivePeers(now time.Duration) []string {
	return keep(p.Peers.Watched(), func(name string) bool { _, isAlive := p.Peers.ReportOf(now, name); return isAlive })
}

// StayersFirst is LivePeers with those that are stopping last.
func (p *Planner) StayersFirst(now time.Duration) []string {
	live := p.LivePeers(now)
	stops := func(name string) bool { r, _ := p.Peers.ReportOf(now, name); return r.Stopping }
	return slices.Concat(slices.DeleteFunc(slices.Clone(live), stops), keep(live, stops))
}

// CheckTokenKeys compares this relay's keys with its peers'. While it hears none, its verdict stands until the signer is forgotten.
func (p *Planner) CheckTokenKeys(now time.Duration) {
	f, live := &p.fitness, p.LivePeers(now)
	if _, registered := p.Relay(f.signer); len(live) == 0 && registered {
		return
	}
	if f.peerKeys == nil {
		f.peerKeys = map[string]token.KeyIDs{}
	}
	for _, name := range live {
		r, _ := p.Peers.ReportOf(now, name)
		f.peerKeys[name] = token.KeyIDs(r.TokenKeys)
	}
	maps.DeleteFunc(f.peerKeys, func(name string, keys token.KeyIDs) bool { // an earlier release names no keys, and has no vote
		_, registered := p.Relay(name)
		return keys == "" || !registered || f.signer == "" && !slices.Contains(live, name)
	})
	if f.signer = f.betterSigner(live); f.signer == "" {
		f.signer = p.tieWinner(now, live)
	}
}

// support returns a count of the nodes that can exchange tokens with one that has some keys.
func (f *fitness) support() func(token.KeyIDs) int {
	holders := map[token.KeyIDs]int{f.keys: 1}
	for _, keys := range f.peerKeys {
		holders[keys]++
	}
	return func(keys token.KeyIDs) (nodes int) {
		for others, count := range holders {
			if keys.Suit(others) {
				nodes += count
			}
		}
		return nodes
	}
}

// betterSigner returns a peer that cannot exchange tokens with this relay, and can with more nodes than this one can.
// So the nodes with the most widely shared keys never have one.
func (f *fitness) betterSigner(live []string) (signer string) {
	support := f.support()
	most := support(f.keys)
	for _, name := range live {
		if keys, named := f.peerKeys[name]; named && !keys.Suit(f.keys) && support(keys) > most {
			signer, most = name, support(keys)
		}
	}
	return signer
}

// KeysDisputed reports whether a peer that takes lessons cannot exchange tokens with this relay.
func (p *Planner) KeysDisputed(now time.Duration) bool {
	return slices.ContainsFunc(p.LivePeers(now), func(name string) bool {
		r, _ := p.Peers.ReportOf(now, name)
		return r.Unfit == "" && !p.fitness.suits(r.TokenKeys)
	})
}

// KeysJudged reports whether enough peers have been heard to tell whether this relay's keys are the cluster's.
func (p *Planner) KeysJudged(now time.Duration) bool {
	live := p.LivePeers(now)
	return p.fitness.signer != "" || len(live) == len(p.Peers.Watched()) || slices.ContainsFunc(live, func(name string) bool {
		r, _ := p.Peers.ReportOf(now, name)
		return p.fitness.suits(r.TokenKeys)
	})
}

func (f *fitness) suits(reported string) bool {
	return reported == "" || f.keys.Suit(token.KeyIDs(reported))
}
