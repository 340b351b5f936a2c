package plan

import (
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
)

const (
	// isolatedAfter is a missed probe of the store. By then a standby may have taken over.
	isolatedAfter = 800 * time.Millisecond
	// A far or slow store gets longer, up to isolatedBy. The messages of a former owner count on that: see message.fixAfter.
	isolatedBy, probeSlack = 1500 * time.Millisecond, 100 * time.Millisecond
	// WarnEvery is how often an isolated relay tells its lessons so.
	WarnEvery = 500 * time.Millisecond
)

// StoreIsFar reports whether one sound read may outlast isolatedBy. Probes must then overlap.
func (p *Planner) StoreIsFar() bool {
	prompt, _ := p.ProbeWithin()
	return prompt+probeSlack > isolatedBy
}

// Isolated reports whether this relay cannot reach the store.
func (p *Planner) Isolated(now time.Duration) bool {
	prompt, _ := p.ProbeWithin() // also the time between two answers of a far store, less the slack
	if p.health.StoreBehind {    // or each client without a standby's socket would search, and keep the store so
		prompt = isolatedBy
	}
	return p.Storeless(now) > min(max(isolatedAfter, prompt+probeSlack), isolatedBy)
}

// ExpectsStore reports whether a dial does well to wait here: the store answers, or has just stopped for the peers too, as in an election.
func (p *Planner) ExpectsStore(now time.Duration) bool {
	if !p.Isolated(now) {
		return true
	}
	storeless := p.Storeless(now)
	hasStore := func(r detect.Report) bool { return r.Storeless+isolatedAfter < storeless }
	return storeless < storelessAfter && !p.anyPeer(now, hasStore) && (len(p.LivePeers(now)) > 0 || len(p.Peers.Watched()) == 0)
}

// HoldsCrowd is ExpectsStore for a node at which many wait. Turned away, they would dial again and again, and keep a
// slow store so. They stay unless this node has long lacked a store that most peers have, or hears few of them.
func (p *Planner) HoldsCrowd(now time.Duration) bool {
	live := p.LivePeers(now)
	if watched := len(p.Peers.Watched()); watched > 0 && 2*len(live) <= watched {
		return p.ExpectsStore(now)
	}
	withStore := keep(live, func(name string) bool { return p.Peers.LastReport(name).Storeless < isolatedAfter })
	return p.Storeless(now) < storelessAfter || 2*len(withStore) <= len(live)
}
