package media

import (
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/track"
)

// Access is what a peer may send and receive, whatever it asks for. The zero value allows everything.
type Access struct {
	// Denied are its own tracks that reach nobody.
	Denied track.SourceSet
	// Hidden has the IDs of the peers of whom it gets nothing.
	Hidden []string
	// Watcher says that no publisher adapts to its link: see watcher.go.
	Watcher bool
	// Recorder is a watcher whose wait for a keyframe is short, since what it misses is lost for good.
	Recorder bool
}

// Equal reports whether the two are the same.
func (a Access) Equal(b Access) bool {
	return a.Denied == b.Denied && a.Watcher == b.Watcher && a.Recorder == b.Recorder && slices.Equal(a.Hidden, b.Hidden)
}

// SetAccess binds at once, queued packets and resends included. A peer that is no longer hidden must be viewed again.
func (p *Peer) SetAccess(now time.Duration, access Access) {
	if p.room == nil {
		return
	}
	p.noteUnhidden(now, access)
	p.access = access
	p.applyOff(now)
	for _, s := range p.up.streams {
		for _, sub := range s.subscriptions {
			if access.Denied.Barred().Has(s.id) {
				sub.repair.Spoil(0, sub.repair.Next())
			}
		}
	}
	for _, c := range p.down.claims {
		for _, sub := range c.subscriptions {
			if !p.mayView(c.from) {
				c.withdraw(now, sub)
			}
		}
	}
}

// noteUnhidden keeps when each publisher became visible, for as long as a stream might start at a packet from before that.
func (p *Peer) noteUnhidden(now time.Duration, next Access) {
	maps.DeleteFunc(p.unhiddenAt, func(_ string, at time.Duration) bool { return now-at > freshKeyframe })
	for _, id := range p.access.Hidden {
		if slices.Contains(next.Hidden, id) {
			continue
		}
		if p.unhiddenAt == nil {
			p.unhiddenAt = map[string]time.Duration{}
		}
		p.unhiddenAt[id] = now
	}
}

func (p *Peer) mayView(from *Peer) bool { return !slices.Contains(p.access.Hidden, from.config.ID) }
