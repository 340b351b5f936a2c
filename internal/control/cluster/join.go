package cluster

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/line"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// spaceAwaited lets a crowd that fits all in, within the time that a join may take. Each class that opens
	// shows the capacity to be higher, and so does each moment without joins.
	spaceAwaited = 6 * plan.ReportLag
	// mostFailures of its own calls end a dial's wait, since a store that answers probes may still take no write.
	// In a crowd it then rests for longer, and waits on.
	mostFailures, restAfterFailure, restInCrowd = 4, 100 * time.Millisecond, time.Second
)

// joiner is a client that asks to be let into a room.
type joiner struct {
	claims token.Claims
	client string
	seen   protocol.Seen
	cameAt time.Time
	// resumes says that it has a session here already.
	resumes bool
	// orphan, unless empty, is the room as it was when all of its relays were found dead.
	orphan room.Room

	// These belong to the line's calls until the wait has ended well.
	spaceSoonAt time.Time // when that was first the answer
	failures    int
	refusal     *protocol.Error // by the record as it was last read
	room        room.Room
	err         error
}

func (c *Cluster) rank(j *joiner) line.Rank {
	return ask(c, func(p *plan.Planner, now time.Duration) line.Rank {
		switch r, _ := p.Room(j.claims.Room); {
		case j.seen.Welcomed() && (r.Standby != c.name || p.Peers.Verdict(now, r.Owner) != detect.Alive):
			return line.Passing
		case r.Owner == c.name:
			return line.Owned
		case r.Owner != "" || j.seen.Epoch != 0:
			return line.Riding
		}
		return line.First
	})
}

// wait returns the room as the store has it once the joiner's turn has come.
func (c *Cluster) wait(ctx context.Context, j *joiner, rank line.Rank) (room.Room, error) {
	switch err := c.line.Wait(ctx, j.claims.Room, rank, j); {
	case errors.Is(err, line.ErrFull):
		return room.Room{}, err
	case err != nil:
		return room.Room{}, c.config.Store.WhyUnavailable()
	case j.refusal != nil && j.room.Revision != 0: // with no record from the store, it may rest on one that is out of date
		return j.room, j.refusal
	}
	return j.room, j.err
}

// admitParties is the line's call to the store.
func (c *Cluster) admitParties(parties []*line.Party[*joiner]) (answered bool) {
	var known []room.Room
	byRoom, full := map[string]*line.Party[*joiner]{}, map[string]*bool{}
	for _, party := range parties {
		known, byRoom[party.Room], full[party.Room] = append(known, c.ownedRecord(party.Room)), party, new(bool)
	}
	var failed atomic.Bool
	update := c.config.Store.UpdateJoined
	if parties[0].Passes { // a member that is overloaded refuses the others
		update = c.config.Store.UpdateKnown
	}
	update(context.Background(), known, func(r *room.Room) error {
		err := c.join(byRoom[r.ID].Dials, r)
		if *full[r.ID] = errors.Is(err, plan.ErrFull); *full[r.ID] {
			return nil // the refusal is stored
		}
		return err
	}, func(results []store.Result) {
		for _, result := range results {
			if result.Err == nil && *full[result.ID] {
				result.Err = plan.ErrFull
			} else if store.IsPassing(result.Err) {
				failed.Store(true)
			}
			c.settle(byRoom[result.ID], result)
		}
	})
	return !failed.Load()
}

func (c *Cluster) settle(party *line.Party[*joiner], result store.Result) {
	slowed := store.IsPassing(result.Err) || errors.Is(result.Err, plan.ErrNoRelay) && c.config.Store.Busy()
	switch oldest := party.Dials[0]; {
	case errors.Is(result.Err, plan.ErrSpaceSoon):
		since := cmp.Or(oldest.spaceSoonAt, time.Now())
		for _, j := range party.Dials {
			j.spaceSoonAt = since
		}
		party.Again(plan.ReportLag)
	case slowed && oldest.failures+1 < mostFailures:
		oldest.failures++
		party.Again(restAfterFailure)
	case (slowed || errors.Is(result.Err, plan.ErrNoRelay) || errors.Is(result.Err, plan.ErrUndecided)) && c.hasCrowd():
		party.Again(restInCrowd)
	default:
		for _, j := range party.Dials {
			j.room, j.err = result.Room, result.Err
		}
		party.Done()
	}
}

// join makes sure that a room has an owner, and lists the members' clients if that is this relay.
func (c *Cluster) join(party []*joiner, r *room.Room) error {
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
	needsWrite := func(j *joiner) bool { return j.refusal == nil && (!j.resumes || !slices.Contains(r.Clients, j.client)) }
	if r.Owner == c.name && !slices.ContainsFunc(party, needsWrite) {
		return nil
	}
	if len(r.Clients) == 0 && plan.WasRefused(*r, c.config.Clock.Now(), time.Since(party[0].cameAt)) {
		return plan.ErrFull
	}
	c.observeBeforeJoin(r)
	for _, j := range party {
		plan.ReleaseOrphan(r, j.orphan)
	}
	patient := party[0].spaceSoonAt.IsZero() || time.Since(party[0].spaceSoonAt) < spaceAwaited
	return ask(c, func(p *plan.Planner, now time.Duration) error {
		return p.Admit(now, c.config.Clock.Now(), r, clients, patient)
	})
}
