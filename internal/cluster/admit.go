package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/signal"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/token"
)

const (
	// storelessAfter is several elections. A relay without the store for longer
	// can admit nobody, so it gets no new duties.
	storelessAfter = 3 * time.Second
	// judgeWithin is enough for a verdict on a relay that was not being watched.
	judgeWithin = 2 * deadAfter
	// maxJoinURLs gives a client the room's two relays, and two more for when both are gone.
	maxJoinURLs = 4
)

var errStarting = fmt.Errorf("this relay has not joined the cluster yet: %w", store.ErrUnavailable)

// Admit implements signal.Directory. It always asks the store, so a relay that
// has lost the room without knowing it lets nobody in.
func (c *Cluster) Admit(ctx context.Context, claims token.Claims, client string) (room.Room, protocol.Route, error) {
	if !c.hasJoined() {
		return room.Room{}, protocol.Route{}, errStarting
	}
	r, err := c.join(ctx, claims, client, room.Room{})
	if err == nil && c.orphaned(ctx, r) {
		c.count("orphans_claimed", 1)
		r, err = c.join(ctx, claims, client, r)
	}
	switch {
	case errors.Is(err, store.ErrNotFound):
		return r, protocol.Route{}, protocol.NewError(protocol.CodeNoRoom, "there is no such room")
	case errors.Is(err, api.ErrClusterFull):
		return r, protocol.Route{}, protocol.NewError(protocol.CodeFull, err.Error())
	case err != nil:
		return r, protocol.Route{}, err
	}
	c.apply(r)
	route := c.route(r)
	if route.Owner.ID == "" {
		return r, route, errors.New("the room's owner is not known here yet")
	}
	return r, route, nil
}

// join makes sure that a room has an owner, and stores the client if that is this relay.
// Orphan, unless empty, is the room as it was when both of its relays were found dead.
func (c *Cluster) join(ctx context.Context, claims token.Claims, client string, orphan room.Room) (room.Room, error) {
	return c.config.Store.Update(ctx, claims.Room, func(r *room.Room) error {
		if _, refusal := signal.Membership(*r, claims); refusal != nil {
			return refusal
		}
		isOrphan := r.Epoch == orphan.Epoch && r.Owner == orphan.Owner && r.Standby == orphan.Standby
		var declined string
		if r.Owner == c.name && len(r.Clients) == 0 && !c.canStart(*r) {
			declined = c.name
		}
		if isOrphan || declined != "" {
			r.MoveTo("")
		}
		if r.Owner == "" {
			r.Used = time.Now().UTC()
			if err := c.place(r, declined); err != nil {
				return err
			}
		}
		if r.Owner == c.name {
			// Used makes this a write even for a client that is listed. That voids
			// any write in flight that would take the client off the list.
			r.Used = time.Now().UTC()
			if !slices.Contains(r.Clients, client) {
				r.Clients = append(r.Clients, client)
			}
		}
		return nil
	})
}

// canStart is the owner's last word on capacity. A room may have grown since it
// was placed, and several nodes may have placed rooms here at once.
func (c *Cluster) canStart(r room.Room) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	// A room that was moved here in mid-lesson may use the slack.
	limit := c.limit
	if len(r.Former) > 0 {
		limit = c.config.Self.Capacity
	}
	return !c.draining() && c.rooms.running+cost(r) <= limit
}

// orphaned reports whether a room's owner and standby are both dead.
func (c *Cluster) orphaned(ctx context.Context, r room.Room) (isOrphan bool) {
	if r.Owner == c.name || r.Standby == c.name {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, judgeWithin)
	defer cancel()
	until(ctx, func() bool {
		c.probe(r.Owner, r.Standby)
		c.mu.Lock()
		defer c.mu.Unlock()
		owner, standby := c.detector.verdict(c.now(), r.Owner), c.detector.verdict(c.now(), r.Standby)
		isOrphan = owner == dead && (standby == dead || r.Standby == "")
		return isOrphan || owner == alive || standby == alive
	})
	return isOrphan
}

// Place implements api.Cluster.
func (c *Cluster) Place(r *room.Room) error {
	if r.Owner != "" || !c.hasJoined() {
		return nil // the first join places it
	}
	return c.place(r, "")
}

// place gives a room an owner, other than the relay that declined it, and a standby.
func (c *Cluster) place(r *room.Room, declined string) error {
	for waited := false; ; waited = true {
		c.mu.Lock()
		candidates := c.candidates()
		others := slices.DeleteFunc(slices.Clone(candidates), func(c candidate) bool { return c.name == declined })
		owner, soon := c.placer.choose(c.now(), r.ID, cost(*r), others)
		standby := pickStandby(r.ID, c.ring.standbys(owner, c.mayAccept))
		c.mu.Unlock()
		switch {
		case owner != "":
			r.Owner, r.Standby = owner, standby
			return nil
		case len(candidates) == 0:
			return fmt.Errorf("no relay takes new rooms now: %w", store.ErrUnavailable)
		case !soon || waited:
			c.count("refused_full", 1)
			return api.ErrClusterFull
		}
		time.Sleep(reportLag)
	}
}

// candidates lists the relays in view that take new rooms. It needs mu held.
func (c *Cluster) candidates() (list []candidate) {
	if !c.draining() {
		list = append(list, candidate{c.name, c.rooms.reserved, c.limit})
	}
	for name, peer := range c.detector.peers {
		if c.accepts(name) {
			list = append(list, candidate{name, peer.report.Reserved, peer.report.Limit})
		}
	}
	return list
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
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range slices.Concat([]string{r.Owner, r.Standby, c.name}, c.ring.standbys(c.name, c.accepts)) {
		if relay, ok := c.ring.relay(name); ok && len(urls) < maxJoinURLs && !slices.Contains(urls, relay.URL) {
			urls = append(urls, relay.URL)
		}
	}
	if len(urls) == 0 {
		return []string{c.config.Self.URL}
	}
	return urls
}
