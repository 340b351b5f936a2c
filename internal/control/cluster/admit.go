package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/line"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// judgeWithin is enough for a verdict on a relay that was not being watched.
const judgeWithin = 2 * detect.DeadAfter

// leastCrowd is a third of a second of a relay's share of the rush.
const leastCrowd = 16

var (
	errStarting error = store.UnavailableError("this relay has not joined the cluster yet")
	// errGuessed goes with a route that the store has not confirmed.
	errGuessed = fmt.Errorf("%w", store.ErrUnavailable)
)

// Admit implements signal.Directory. It lets nobody in without asking the store, since
// this relay may have lost the room without knowing it.
//
// Invariant: an owner stores a client before it lets that client in, so a successor knows whom to wait for.
func (c *Cluster) Admit(ctx context.Context, claims token.Claims, client string, seen protocol.Seen) (room.Room, protocol.Route, error) {
	return c.admit(ctx, &joiner{claims: claims, client: client, seen: seen, cameAt: time.Now()})
}

// Readmit implements signal.Directory. It is a standby's dial, which in a failover may meet the takeover.
func (c *Cluster) Readmit(ctx context.Context, claims token.Claims, client string, seen protocol.Seen) (room.Room, protocol.Route, error) {
	return c.admit(ctx, &joiner{claims: claims, client: client, seen: seen, cameAt: time.Now(), resumes: true})
}

func (c *Cluster) admit(ctx context.Context, j *joiner) (room.Room, protocol.Route, error) {
	if !c.hasJoined() {
		return room.Room{}, protocol.Route{}, errStarting
	}
	j.atDoor = line.SinceArrival(ctx)
	if c.guessRoutes(ctx, []*joiner{j}) {
		return room.Room{}, j.guess, errGuessed
	}
	if r, route, ok := c.repeatRoute(j); ok {
		return r, route, nil
	}
	rank := c.rank(j)
	r, err := c.lookUp(ctx, j, rank)
	if errors.Is(err, errForLine) {
		r, err = c.wait(ctx, j, rank)
	}
	if err == nil && c.orphaned(ctx, r) {
		c.count("orphans_claimed", 1)
		j.orphan = r
		if r, err = c.wait(ctx, j, line.Passing); err == nil && slices.Contains(j.orphan.Clients, j.client) { // or its lesson may be long over
			c.reportMove(r, r.Owner, plan.Arrival{From: j.orphan.Owner, Cause: plan.Dead, Clients: j.orphan.Clients})
		}
	}
	switch {
	case errors.Is(err, errGuessed):
		return r, j.guess, err
	case errors.Is(err, store.ErrNotFound):
		return r, protocol.Route{}, protocol.NewError(protocol.CodeNoRoom, "there is no such room")
	case errors.Is(err, plan.ErrFull):
		c.count("refused_full", 1)
		return r, protocol.Route{}, protocol.NewError(protocol.CodeFull, plan.ErrFull.Error())
	case err != nil:
		return r, protocol.Route{}, err
	}
	r, route := c.apply(r)
	if route.Owner.ID == "" {
		return r, route, errors.New("the room's owner is not known here yet")
	}
	return r, route, nil
}

// Holds implements signal.Directory. A client that is failing over must go on searching until it has
// found the owner, which one that names a connection does all the same.
func (c *Cluster) Holds(roomID string, join protocol.Join) bool {
	switch {
	case c.standsApart(roomID), c.readmitsTo(roomID):
		return false
	case c.hasCrowd():
		return (!join.Seen.Welcomed() || join.Connection != "" || c.owns(roomID)) && ask(c, (*plan.Planner).HoldsCrowd)
	}
	return !join.Seen.Welcomed() && ask(c, (*plan.Planner).ExpectsStore)
}

// readmitsTo reports whether a lesson runs here without the store. A dial that is not let in may be once it is made again.
func (c *Cluster) readmitsTo(roomID string) bool {
	return len(c.ownedRecord(roomID).Clients) > 0 && ask(c, (*plan.Planner).Storeless) > writeWithin
}

// hasCrowd reports whether so many wait here that refusing them would add to the cluster's trouble.
func (c *Cluster) hasCrowd() bool { return c.Waiting() >= leastCrowd }

// Waiting counts the dials that wait for the store.
func (c *Cluster) Waiting() int { return c.line.Len() + int(c.lookingUp.Load()) }

// guessRoutes gives each newcomer to a running lesson its route without the store, if that is away. It reports whether any has one.
func (c *Cluster) guessRoutes(ctx context.Context, party []*joiner) (found bool) {
	if ask(c, (*plan.Planner).ExpectsStore) {
		return false
	}
	read := sync.OnceValue(func() room.Room { return c.peek(ctx, party[0].claims.Room) })
	for _, j := range party {
		if j.seen.Epoch == 0 {
			j.guess = c.guessRoute(j.claims, j.client, read)
			found = found || j.guess.Owner.ID != ""
		}
	}
	return found
}

// peek seldom reads an empty room again, since no lesson can begin in an outage and a crowd may be waiting.
func (c *Cluster) peek(ctx context.Context, id string) room.Room {
	const emptyFor = 10 * time.Second // the member that said so may be behind
	if at, empty := c.emptyInOutage.Load(id); empty && c.now()-at.(time.Duration) < emptyFor {
		return room.Room{}
	}
	r, err := c.config.Store.Peek(ctx, id) // if it fails, so will the dial's call, and then it is tried again
	if err == nil && len(r.Clients) == 0 {
		c.emptyInOutage.Store(id, c.now())
	}
	return r
}

// outrun releases a room whose client has seen a route above its record, because the store went back.
// The client would ignore every route, so the room begins again at an epoch from the clock, as after a restore.
//
// Nodes restart when their store goes back. So it happens once in a node's run, and a liar gains no more than that.
// No refusal is final, since nothing here shows that a client lies.
func (c *Cluster) outrun(r *room.Room, seen protocol.Seen) *protocol.Error {
	if !seen.After(protocol.Route{Epoch: r.Epoch, Revision: r.Revision}) {
		return nil
	}
	now, uptime, released := c.config.Clock.Now(), c.now()-nowAtStart, r.Clone()
	released.Release()
	released.Epoch, released.Outran = max(released.Epoch, uint64(now.UnixMilli())), now.UTC()
	if seen.Epoch >= released.Epoch || now.Sub(r.Outran).Abs() < uptime {
		return protocol.NewError(protocol.CodeUnavailable, "the room cannot rise above the route in seen now: if this lasts, begin a new stay")
	}
	*r = released
	return nil
}

func (c *Cluster) orphaned(ctx context.Context, r room.Room) (isOrphan bool) {
	if r.Serves(c.name) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, judgeWithin)
	defer cancel()
	readAt := c.now()
	until(ctx, func() (known bool) {
		c.probe(append(r.Standbys(), r.Owner)...)
		c.with(func(p *plan.Planner, now time.Duration) { isOrphan, known = p.Orphaned(now, readAt, r) })
		return known
	})
	return isOrphan
}

// JoinURLs implements api.Cluster.
func (c *Cluster) JoinURLs(r room.Room) []string {
	return ask(c, func(p *plan.Planner, now time.Duration) []string { return p.JoinURLs(now, r) })
}
