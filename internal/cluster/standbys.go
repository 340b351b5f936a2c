package cluster

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/room"
)

const (
	// standbysPerRound bounds the handshakes that new standbys cause: 200 rooms a second.
	standbysPerRound = 50
	// settleFor keeps those handshakes away from the moment when everyone resumes.
	settleFor = time.Second
	// replaceStandbyAfter is unhurried, since a silent standby harms nobody yet.
	replaceStandbyAfter = 1500 * time.Millisecond
	// rebalanceAfter is how long the peers must have been steady before standbys are
	// evened out, one room a round. A room has no warm standby while it changes.
	rebalanceAfter = 30 * time.Second
)

// newStandbys chooses this round's changes of standby, by room.
func (c *Cluster) newStandbys(rooms []held) map[string]string {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	candidates := c.standbysOf(c.name, c.accepts)
	if !slices.Equal(candidates, c.standbys) {
		c.standbys, c.standbysSince = candidates, now
	}
	var settled []room.Room
	changes := map[string]string{}
	for _, r := range rooms {
		if r.Owner != c.name || now-r.since < settleFor {
			continue
		}
		settled = append(settled, r.Room)
		switch {
		case len(changes) == standbysPerRound:
		case c.needsStandby(r.Room, candidates):
			changes[r.ID] = pickStandby(r.ID, candidates)
		case c.draining() && len(r.Clients) > 0:
			if standby := roomier(r.Room, candidates, c.space); standby != "" {
				changes[r.ID] = standby
			}
		}
	}
	if len(changes) == 0 && now-c.standbysSince > rebalanceAfter && !c.config.Store.Busy() {
		if id, standby := rebalance(settled, candidates); id != "" {
			changes[id] = standby
		}
	}
	return changes
}

// needsStandby reports whether a room should get one of the candidates in place
// of its standby. Only a draining standby is worse than none. It needs mu held.
func (c *Cluster) needsStandby(r room.Room, candidates []string) bool {
	standby, isAlive := c.detector.reportOf(c.now(), r.Standby)
	useless := r.Standby == "" || c.detector.silence(c.now(), r.Standby) > replaceStandbyAfter ||
		isAlive && min(standby.Storeless, c.detector.storeSteadyFor()) > storelessAfter
	return standby.Draining || useless && len(candidates) > 0
}

// space is how many more streams a peer can carry, its slack included. It needs mu held.
func (c *Cluster) space(name string) int {
	entry, _ := c.ring.relay(name)
	r, _ := c.detector.reportOf(c.now(), name)
	return entry.Capacity - r.Reserved
}

// roomier returns another standby for a room that is being drained, if its own is
// too full to take it, as after a neighbour's death, and another is not.
func roomier(r room.Room, candidates []string, space func(string) int) string {
	full := func(name string) bool { return space(name) < cost(r) }
	if !full(r.Standby) {
		return ""
	}
	return pickStandby(r.ID, slices.DeleteFunc(slices.Clone(candidates), full))
}
