package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/signal"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/token"
)

const (
	// judgeWithin is enough for a verdict on a relay that was not being watched.
	judgeWithin = 2 * deadAfter
)

var errStarting = fmt.Errorf("this relay has not joined the cluster yet: %w", store.ErrUnavailable)

// Admit implements signal.Directory. It always asks the store, so a relay that
// has lost the room without knowing it lets nobody in.
func (c *Cluster) Admit(ctx context.Context, claims token.Claims, client string) (room.Room, protocol.Route, error) {
	if !c.hasJoined() {
		return room.Room{}, protocol.Route{}, errStarting
	}
	j := &joiner{claims: claims, client: client}
	r, err := c.parties.join(j, func(party []*joiner) (room.Room, error) { return c.join(ctx, party, room.Room{}) })
	if err == nil && j.refusal == nil && c.orphaned(ctx, r) {
		c.count("orphans_claimed", 1)
		r, err = c.join(ctx, []*joiner{j}, r)
	}
	switch {
	case j.refusal != nil:
		return r, protocol.Route{}, j.refusal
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

// join makes sure that a room has an owner, and stores the members' clients if that is this relay.
// Orphan, unless empty, is the room as it was when both of its relays were found dead.
func (c *Cluster) join(ctx context.Context, party []*joiner, orphan room.Room) (room.Room, error) {
	admit := func(r *room.Room) error {
		var clients []string
		for _, j := range party {
			if _, j.refusal = signal.Membership(*r, j.claims); j.refusal == nil {
				clients = append(clients, j.client)
			}
		}
		if len(clients) == 0 {
			return party[0].refusal
		}
		c.claimReservation(r)
		isOrphan := r.Epoch == orphan.Epoch && r.Owner == orphan.Owner && r.Standby == orphan.Standby
		var declined string
		if r.Owner == c.name && len(r.Clients) == 0 && !c.canStart(*r) {
			declined = c.name
		}
		if isOrphan || declined != "" {
			r.MoveTo("")
		}
		if r.Owner == "" {
			r.Used = c.config.Clock.Now().UTC()
			if err := c.place(r, declined); err != nil && !c.shelter(r) {
				return err
			}
		}
		if r.Owner == c.name {
			// Used makes this a write even for a client that is listed. That voids
			// any write in flight that would take the client off the list.
			r.Used = c.config.Clock.Now().UTC()
			for _, client := range clients {
				if !slices.Contains(r.Clients, client) {
					r.Clients = append(r.Clients, client)
				}
			}
		}
		return nil
	}
	return c.AwaitSpace(ctx, func() (room.Room, error) { return c.config.Store.Update(ctx, party[0].claims.Room, admit) })
}

// canStart is the owner's last word on capacity. A room may have grown since it
// was placed, and several nodes may have placed rooms here at once.
func (c *Cluster) canStart(r room.Room) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.draining() && (interrupted(r) || c.rooms.running+cost(r) <= c.limit)
}

// shelter takes a room for which no relay has space, if its lesson is under way.
// That is what the slack is for.
func (c *Cluster) shelter(r *room.Room) bool {
	if !interrupted(*r) || !c.canStart(*r) {
		return false
	}
	r.Owner = c.name
	return true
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
