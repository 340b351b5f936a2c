package plan

import (
	"cmp"
	"time"

	"github.com/brightbay/brightrelay/internal/token"
)

const (
	// CheckTokenKeysEvery is how often CheckTokenKeys should be called.
	CheckTokenKeysEvery = 500 * time.Millisecond
	// keysDisputedFor outlasts a few lost pongs, which change the count.
	keysDisputedFor = 2 * time.Second

	oddKeys = "its token.key is not the one that more of the other nodes have: copy theirs, and restart it"
)

// fitness is why this relay cannot carry lessons.
type fitness struct {
	portFault string
	keys      token.KeyIDs
	// signer is a peer whose keys more nodes share than this relay's, or empty.
	signer string
	// keysAgreedAt is when a count last bore that out.
	keysAgreedAt time.Duration
}

// Unfit says why this relay cannot carry lessons, if it cannot. It then drains.
func (p *Planner) Unfit() string {
	if p.fitness.signer != "" {
		return oddKeys
	}
	return p.fitness.portFault
}

// SetPortFault says why clients cannot reach this relay's media, or with "" that they can.
func (p *Planner) SetPortFault(fault string) { p.fitness.portFault = fault }

// SetTokenKeys names the keys that this relay has.
func (p *Planner) SetTokenKeys(keys token.KeyIDs) { p.fitness.keys = keys }

// Signer is the relay that should sign this one's tokens.
func (p *Planner) Signer(time.Duration) string { return cmp.Or(p.fitness.signer, p.self.Name) }

// LivePeers lists those in view that answer.
func (p *Planner) LivePeers(now time.Duration) []string {
	return keep(p.Peers.Watched(), func(name string) bool { _, isAlive := p.Peers.ReportOf(now, name); return isAlive })
}

// CheckTokenKeys compares this relay's keys with its peers'. The first count binds at once.
func (p *Planner) CheckTokenKeys(now time.Duration) {
	f, signer := &p.fitness, p.betterSigner(now)
	if (signer == "") == (f.signer == "") || now-f.keysAgreedAt > keysDisputedFor {
		f.signer, f.keysAgreedAt = signer, now
	}
}

// betterSigner returns a peer that cannot exchange tokens with this relay, and can with more nodes than this one can.
// So the nodes with the most widely shared keys never have one. An earlier release names no keys, and has no vote.
func (p *Planner) betterSigner(now time.Duration) (signer string) {
	holders, named := map[token.KeyIDs]int{p.fitness.keys: 1}, keep(p.LivePeers(now), func(name string) bool {
		r, _ := p.Peers.ReportOf(now, name)
		return r.TokenKeys != ""
	})
	keysOf := func(name string) token.KeyIDs { r, _ := p.Peers.ReportOf(now, name); return token.KeyIDs(r.TokenKeys) }
	for _, name := range named {
		holders[keysOf(name)]++
	}
	support := func(keys token.KeyIDs) (nodes int) {
		for others, count := range holders {
			if keys.Suit(others) {
				nodes += count
			}
		}
		return nodes
	}
	most := support(p.fitness.keys)
	for _, name := range named {
		if keys := keysOf(name); !keys.Suit(p.fitness.keys) && support(keys) > most {
			signer, most = name, support(keys)
		}
	}
	return signer
}
