package cluster

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/line"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Three kinds of dial stay out of the line, unless they turn out to need a write: a failover, a newcomer's repeated
// question, and any at a node that carries the store. See journal/waiting-is-free.md.

var errForLine = errors.New("the dial belongs in the line")

const errSentOn store.UnavailableError = "this node carries the store, and has enough joins waiting: dial another"

func (c *Cluster) owns(roomID string) bool { return c.ownedRecord(roomID).Owner == c.name }

// standsApart reports whether this node keeps its time for the store, and so holds no dial for a room.
func (c *Cluster) standsApart(roomID string) bool {
	return ask(c, (*plan.Planner).StandsApart) && !c.owns(roomID)
}

// repeatRoute is a standby's answer to a newcomer who has the route already, and finds the owner slow. It needs no read: the watch brings any move.
// The route raises no revision, so it changes nothing at the client.
func (c *Cluster) repeatRoute(j *joiner) (r room.Room, route protocol.Route, ok bool) {
	if j.resumes || j.seen.Welcomed() {
		return r, route, false
	}
	c.with(func(p *plan.Planner, now time.Duration) {
		r, _ = p.Room(j.claims.Room)
		ok = slices.Contains(r.Standbys(), c.name) && r.Epoch == j.seen.Epoch && r.Revision >= j.seen.Revision &&
			p.Peers.Verdict(now, r.Owner) == detect.Alive && !p.Isolated(now)
		route = p.Route(r)
	})
	route.Revision = j.seen.Revision
	return r, route, ok && route.Owner.ID != "" && lesson.Admissible(r, j.claims, j.client, j.seen) == nil
}

// lookUp judges a dial by a read that it shares with the node's others, or else gives errForLine.
func (c *Cluster) lookUp(ctx context.Context, j *joiner, rank line.Rank) (room.Room, error) {
	id := j.claims.Room
	apart := c.standsApart(id)
	if mayOnlyRead := j.resumes || !c.owns(id); !mayOnlyRead || rank != line.Passing && !apart {
		return room.Room{}, errForLine
	}
	c.lookingUp.Add(1)
	defer c.lookingUp.Add(-1)
	r, err := c.config.Store.Get(ctx, id)
	for store.IsPassing(err) && wait.Sleep(ctx, restAfterFailure) {
		r, err = c.config.Store.Get(ctx, id)
	}
	if err != nil {
		return r, err
	}
	isListed := j.resumes && slices.Contains(r.Clients, j.client)
	switch isHere := r.Owner == c.name; {
	case r.Owner == "" && apart && c.line.Len() >= leastCrowd && rank != line.Passing:
		return r, errSentOn
	case isHere && !isListed:
		c.apply(r) // the write starts from it
		return r, errForLine
	case r.Owner == "" || j.seen.After(protocol.Route{Epoch: r.Epoch, Revision: r.Revision}):
		return r, errForLine
	}
	return r, c.join(&line.Party[*joiner]{Dials: []*joiner{j}}, new(r.Clone()))
}
