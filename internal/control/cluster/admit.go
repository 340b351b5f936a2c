package cluster

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// judgeWithin is enough for a verdict on a relay that was not being watched.
const judgeWithin = 2 * detect.DeadAfter

// spaceWaits lets a crowd that fits all in, within the time that a join may take. Each class that opens
// shows the capacity to be higher, and so does each moment without joins.
const spaceWaits = 6

var errStarting error = store.UnavailableError("this relay has not joined the cluster yet")

// Admit implements signal.Directory. It always asks the store, so a relay that
// has lost the room without knowing it lets nobody new in.
//
// Invariant: an owner stores a client before it lets that client in, so a successor knows whom to wait for.
func (c *Cluster) Admit(ctx context.Context, claims token.Claims, client string, seen protocol.Seen) (room.Room, protocol.Route, error) {
	if !c.hasJoined() {
		return room.Room{}, protocol.Route{}, errStarting
	}
	if seen.Epoch == 0 && ask(c, (*plan.Planner).Isolated) {
		if route := c.guessRoute(claims, client, func() room.Room { return c.peek(ctx, claims.Room) }); route.Owner.ID != "" {
			return room.Room{}, route, store.ErrUnavailable
		}
	}
	j := &joiner{claims: claims, client: client, seen: seen}
	if seen.Epoch == 0 && ask(c, func(p *plan.Planner, now time.Duration) bool { return p.PutsOff(now, claims.Room) }) {
		return c.admitBriefly(ctx, j)
	}
	return c.admit(ctx, j)
}

func (c *Cluster) admit(ctx context.Context, j *joiner) (room.Room, protocol.Route, error) {
	r, err := c.parties.join(j, func(party []*joiner) (room.Room, error) { return c.join(ctx, party, room.Room{}) })
	if err == nil && j.refusal == nil && c.orphaned(ctx, r) {
		c.count("orphans_claimed", 1)
		orphan := r
		if r, err = c.join(ctx, []*joiner{j}, orphan); err == nil && slices.Contains(orphan.Clients, j.client) { // or its lesson may be long over
			c.reportMove(r.ID, r.Owner, plan.Arrival{From: orphan.Owner, Cause: plan.Dead, Clients: orphan.Clients})
		}
	}
	switch {
	case j.refusal != nil:
		return r, protocol.Route{}, j.refusal
	case errors.Is(err, store.ErrNotFound):
		return r, protocol.Route{}, protocol.NewError(protocol.CodeNoRoom, "there is no such room")
	case errors.Is(err, plan.ErrFull):
		return r, protocol.Route{}, c.refuseAsFull()
	case err != nil:
		return r, protocol.Route{}, err
	}
	r, route := c.apply(r)
	if route.Owner.ID == "" {
		return r, route, errors.New("the room's owner is not known here yet")
	}
	return r, route, nil
}

func (c *Cluster) refuseAsFull() error {
	c.count("refused_full", 1)
	return protocol.NewError(protocol.CodeFull, plan.ErrFull.Error())
}

// peek seldom reads an empty room again, since no lesson can begin in an outage and a crowd may be waiting.
func (c *Cluster) peek(ctx context.Context, id string) room.Room {
	const emptyFor = 10 * time.Second // the member that said so may be behind
	if at, empty := c.emptyInOutage.Load(id); empty && c.now()-at.(time.Duration) < emptyFor {
		return room.Room{}
	}
	r, err := c.config.Store.Peek(ctx, id) // if it fails, the client's next dial tries again
	if err == nil && len(r.Clients) == 0 {
		c.emptyInOutage.Store(id, c.now())
	}
	return r
}

// join makes sure that a room has an owner, and stores the members' clients if that is this relay.
// Orphan, unless empty, is the room as it was when all of its relays were found dead.
func (c *Cluster) join(ctx context.Context, party []*joiner, orphan room.Room) (room.Room, error) {
	patient, full := true, false
	admit := func(r *room.Room) error {
		var clients []string
		outsideHours := lesson.OutsideHours(r.Rules, c.config.Clock.Now())
		for _, j := range party {
			if j.refusal = cmp.Or(lesson.Admissible(*r, j.claims, j.client, j.seen), outsideHours); j.refusal == nil {
				j.refusal = c.outrun(r, j.seen)
			}
			if j.refusal == nil {
				clients = append(clients, j.client)
			}
		}
		if len(clients) == 0 {
			return party[0].refusal
		}
		c.observeBeforeJoin(r)
		before := r.Clone()
		plan.ReleaseOrphan(r, orphan)
		err := ask(c, func(p *plan.Planner, now time.Duration) error {
			return p.Admit(now, c.config.Clock.Now(), r, clients, patient)
		})
		if started := r.Attendance.Started; r.Owner == c.name && started != 0 && started.Time().Before(c.stop.Resumed) {
			r.EndStoppedLesson(before, c.config.Hub.Presence(r.ID), clients, c.stop.Resumed)
		}
		if full = errors.Is(err, plan.ErrFull); full {
			return nil // the refusal is stored
		}
		return err
	}
	r, err := c.config.Store.UpdateFrom(ctx, c.ownedRecord(party[0].claims.Room), admit)
	// The wait is outside the write, where it holds up no other room's.
	for waits := 1; errors.Is(err, plan.ErrSpaceSoon) && wait.Sleep(ctx, plan.ReportLag); waits++ {
		patient = waits < spaceWaits
		r, err = c.config.Store.Update(ctx, party[0].claims.Room, admit)
	}
	if err == nil && full {
		err = plan.ErrFull
	}
	if r.Revision == 0 { // the store gave no record, so a refusal may rest on one that is out of date
		for _, j := range party {
			j.refusal = nil
		}
	}
	return r, err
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
