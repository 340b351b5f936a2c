package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/wait"
)

const (
	// storelessAfter is several elections. A relay without the store for longer
	// can admit nobody, so it gets no new duties.
	storelessAfter = 3 * time.Second
	// shunFor is how long a relay that was starved or unreachable is passed over.
	// It is empty by then, and would otherwise be the first choice for every new room.
	shunFor = time.Minute
	// maxJoinURLs gives a client the room's two relays, and two more for when both are gone.
	maxJoinURLs = 4
)

// errSpaceSoon rests on placements that no report shows yet, and that may never be stored.
var errSpaceSoon = fmt.Errorf("%w", api.ErrClusterFull)

// AwaitSpace implements api.Cluster. It waits outside the write, where it holds up no other.
func (c *Cluster) AwaitSpace(ctx context.Context, write func() (room.Room, error)) (room.Room, error) {
	r, err := write()
	if errors.Is(err, errSpaceSoon) && wait.Sleep(ctx, reportLag) {
		r, err = write()
	}
	if errors.Is(err, api.ErrClusterFull) {
		c.count("refused_full", 1)
	}
	return r, err
}

// place gives a room an owner, other than the relay that declined it, and a standby.
func (c *Cluster) place(r *room.Room, declined string) (err error) {
	r.Owner, r.Standby, err = c.chooseRelays(*r, declined, c.name)
	return err
}

func (c *Cluster) chooseRelays(r room.Room, declined, reached string) (owner, standby string, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	candidates := c.candidates()
	if len(candidates) == 0 {
		return "", "", fmt.Errorf("no relay takes new rooms now: %w", store.ErrUnavailable)
	}
	others := slices.DeleteFunc(candidates, func(c candidate) bool { return c.name == declined })
	for i := range others {
		others[i].reached = others[i].name == reached
	}
	switch owner, soon := c.placer.choose(c.now(), r.ID, cost(r), others); {
	case owner != "":
		return owner, pickStandby(r.ID, c.standbysOf(owner, c.mayAccept)), nil
	case soon:
		return "", "", errSpaceSoon
	}
	return "", "", api.ErrClusterFull
}

// candidates lists the relays in view that take new rooms. It needs mu held.
func (c *Cluster) candidates() (list []candidate) {
	if !c.draining() {
		self := c.report()
		list = append(list, candidate{name: c.name, reserved: self.Reserved, limit: self.Limit, shunned: self.Shunned})
	}
	for name, peer := range c.detector.peers {
		if c.accepts(name) {
			list = append(list, candidate{name: name, reserved: peer.report.Reserved, limit: peer.report.Limit, shunned: peer.report.Shunned})
		}
	}
	return list
}

// shunned reports whether a relay should be the last to get new duties. It needs mu held.
func (c *Cluster) shunned(name string) bool {
	if name == c.name {
		return c.now()-max(c.lastUnreached, c.starvation.starved) < shunFor
	}
	r, _ := c.detector.reportOf(c.now(), name)
	return r.Shunned
}

// standbysOf lists the usable relays that should stand by for an owner. It needs mu held.
func (c *Cluster) standbysOf(owner string, usable func(string) bool) []string {
	if names := c.ring.standbys(owner, func(name string) bool { return usable(name) && !c.shunned(name) }); len(names) > 0 {
		return names
	}
	return c.ring.standbys(owner, usable)
}

// accepts reports whether a peer is known to be fit for new duties. It needs mu held.
func (c *Cluster) accepts(name string) bool {
	r, isAlive := c.detector.reportOf(c.now(), name)
	entry, registered := c.ring.relay(name)
	return isAlive && registered && !entry.Draining && !r.Draining && r.Storeless < storelessAfter
}

// mayAccept is accepts with the benefit of the doubt for a relay out of view. If
// that was wrong, the owner replaces it. It needs mu held.
func (c *Cluster) mayAccept(name string) bool {
	if name == c.name {
		return !c.draining()
	}
	entry, _ := c.ring.relay(name)
	peer := c.detector.peers[name]
	unknown := peer == nil || peer.heard == 0 && c.detector.silence(c.now(), name) < doubtAfter
	return c.accepts(name) || unknown && !entry.Draining
}

// JoinURLs implements api.Cluster.
func (c *Cluster) JoinURLs(r room.Room) (urls []string) {
	owner, standby := c.Placement(r)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range slices.Concat([]string{owner, standby, c.name}, c.standbysOf(c.name, c.accepts)) {
		if relay, ok := c.ring.relay(name); ok && len(urls) < maxJoinURLs && !slices.Contains(urls, relay.URL) {
			urls = append(urls, relay.URL)
		}
	}
	if len(urls) == 0 {
		return []string{c.config.Self.URL}
	}
	return urls
}
