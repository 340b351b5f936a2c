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

// mostFailures of its own calls end a dial's wait, since a store that answers probes may still take no write.
// In a crowd it then rests for longer, and waits on.
const mostFailures, restAfterFailure, restInCrowd = 4, 100 * time.Millisecond, time.Second

// leastWait for space is left to a lesson, however long it has stood at the door.
const leastWait = 2 * time.Second

// rereadEvery is how long someone may wait for space, once a roommate has got in through another node.
const rereadEvery = time.Second

// joiner is a client that asks to be let into a room.
type joiner struct {
	claims token.Claims
	client string
	seen   protocol.Seen
	cameAt time.Time
	// atDoor is how long it had waited for a processor by then.
	atDoor time.Duration
	// resumes says that it has a session here already.
	resumes bool
	// orphan, unless empty, is the room as it was when all of its relays were found dead.
	orphan room.Room

	// These belong to the line's calls until the wait has ended well.
	failures int
	refusal  *protocol.Error // by the record as it was last read
	room     room.Room
	guess    protocol.Route // beside an err
	err      error
}

func (c *Cluster) rank(j *joiner) line.Rank {
	return ask(c, func(p *plan.Planner, now time.Duration) line.Rank {
		switch r, _ := p.Room(j.claims.Room); {
		case j.seen.Welcomed() && (r.Standby != c.name || p.Peers.Verdict(now, r.Owner) != detect.Alive):
			return line.Passing
		case r.Owner == c.name:
			return c.rankToWrite(r)
		}
		return line.Unread
	})
}

// rankToWrite is for a room that has no owner, or this one, or is about to lose its own.
func (c *Cluster) rankToWrite(r room.Room) line.Rank {
	switch {
	case len(r.Clients) > 0 || plan.HasBegun(r, c.config.Clock.Now()):
		return line.Running
	case r.Owner != "":
		return line.Owned
	}
	return line.Unplaced
}

// wait returns the room as the store has it once the joiner's turn has come.
func (c *Cluster) wait(ctx context.Context, j *joiner, rank line.Rank) (room.Room, error) {
	switch err := c.line.Wait(ctx, j.claims.Room, rank, j); {
	case errors.Is(err, line.ErrFull):
		return room.Room{}, err
	case err != nil:
		return room.Room{}, c.config.Store.WhyUnavailable()
	case j.guess.Owner.ID != "":
		return room.Room{}, errGuessed
	case j.refusal != nil && j.room.Revision != 0: // with no record from the store, it may rest on one that is out of date
		return j.room, j.refusal
	}
	return j.room, j.err
}

// admitParties is the line's call to the store. A write starts from the record that the read gave, so it needs no read of its own.
func (c *Cluster) admitParties(parties []*line.Party[*joiner]) (outcome line.Outcome) {
	type asked struct {
		*line.Party[*joiner]
		edited, full bool // by the latest try
	}
	var known []room.Room
	byRoom := map[string]*asked{}
	for _, party := range parties {
		known, byRoom[party.Room] = append(known, c.startOf(party)), &asked{Party: party}
	}
	var failures atomic.Int64
	var wrote, unplaced atomic.Bool
	update := c.config.Store.UpdateJoined
	if parties[0].Passes { // a member that is overloaded refuses the others
		update = c.config.Store.UpdateKnown
	}
	update(context.Background(), known, func(r *room.Room) error {
		a, used, refused := byRoom[r.ID], r.Used, r.Refused
		err := c.join(a.Party, r)
		if a.edited, a.full = !r.Used.Equal(used) || !r.Refused.Equal(refused), errors.Is(err, plan.ErrFull); a.full {
			return nil // the refusal is stored
		}
		return err
	}, func(results []store.Result) {
		for _, result := range results {
			a := byRoom[result.ID]
			if store.IsPassing(result.Err) {
				failures.Add(1)
			} else if result.Err == nil && a.edited {
				wrote.Store(true)
			}
			if result.Err == nil && a.full {
				result.Err = plan.ErrFull
			}
			if c.settle(a.Party, result) {
				unplaced.Store(true)
			}
		}
	})
	if unplaced.Load() {
		c.reviewSpace(context.Background())
	}
	switch {
	case 2*int(failures.Load()) >= len(parties):
		return line.Failed
	case wrote.Load():
		return line.Wrote
	}
	return line.Read
}

// startOf is the record from which a party's call starts. With just an ID, that begins with a read.
func (c *Cluster) startOf(party *line.Party[*joiner]) room.Room {
	switch owned := c.ownedRecord(party.Room); {
	case party.Reads:
		return room.Room{ID: party.Room}
	case party.Record.Revision > owned.Revision:
		return party.Record
	default:
		return owned
	}
}

// settle ends a party's part in a call, and reports whether it now waits for space.
func (c *Cluster) settle(party *line.Party[*joiner], result store.Result) (unplaced bool) {
	switch err := result.Err; {
	case errors.Is(err, errForLine), errors.Is(err, plan.ErrNotNow):
		rank := line.Unplaced
		if errors.Is(err, errForLine) {
			rank = c.rankToWrite(result.Room)
		}
		if rank == line.Unplaced && party.Record.ID == "" && c.line.Len() > line.MaxDials {
			finish(party, store.Result{Err: line.ErrFull})
			return false
		}
		if party.Record = result.Room; rank == line.Unplaced && result.Room.Owner == c.name && result.Room.Revision != 0 {
			c.apply(result.Room) // it can be passed on only once the planner has had it for a while
		}
		if rank == line.Unplaced { // the door said "not now" too, but a lesson still gets a moment for space to show
			party.Waited = max(party.Waited, min(party.Dials[0].atDoor, plan.SpaceWithin-leastWait))
		}
		party.Next(rank)
		return rank == line.Unplaced
	case store.IsPassing(err):
		go c.retry(party, result)
	default:
		finish(party, result)
	}
	return false
}

// retry is for a party whose call has failed. Those of a running lesson do not wait for the store, but are sent to where it was last known to be.
func (c *Cluster) retry(party *line.Party[*joiner], result store.Result) {
	switch oldest := party.Dials[0]; {
	case c.guessRoutes(context.Background(), party.Dials):
		finish(party, result)
	case oldest.failures+1 < mostFailures:
		oldest.failures++
		party.Again(restAfterFailure)
	case c.hasCrowd():
		party.Again(restInCrowd)
	default:
		finish(party, result)
	}
}

func finish(party *line.Party[*joiner], result store.Result) {
	for _, j := range party.Dials {
		j.room, j.err = result.Room, result.Err
	}
	party.Done()
}

// reviewSpace lets the lessons go on for which there is an answer by now, the oldest first.
func (c *Cluster) reviewSpace(context.Context) {
	c.reviewing.Lock()
	defer c.reviewing.Unlock()
	type kind struct {
		region, owner    string
		seated, watchers int
	}
	unanswered := map[kind]time.Duration{} // the longest wait of each. A longer line then costs no more.
	c.line.Review(func(m line.Memory) bool {
		k := kind{region: m.Record.Region, owner: m.Record.Owner}
		k.seated, k.watchers = m.Record.Headcount()
		return ask(c, func(p *plan.Planner, now time.Duration) bool {
			if held, _ := p.Room(m.Record.ID); held.Revision > m.Record.Revision && held.Owner != m.Record.Owner {
				return true // a roommate has had it placed through another node
			} else if longest, tried := unanswered[k]; tried && m.Waited <= longest {
				return false
			} else if p.Answers(now, m.Record, m.Waited) {
				return true
			}
			unanswered[k] = m.Waited
			return false
		})
	})
}

// join makes sure that a room has an owner, and lists the members' clients if that is this relay.
// For a party that only Reads, it gives errForLine if that takes a write.
func (c *Cluster) join(whole *line.Party[*joiner], r *room.Room) error {
	party := whole.Dials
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
	if len(r.Clients) == 0 && plan.WasRefused(*r, c.config.Clock.Now(), party[0].atDoor+time.Since(party[0].cameAt)) {
		return plan.ErrFull
	}
	if whole.Reads && (r.Owner == "" || r.Owner == c.name) {
		return errForLine
	}
	c.observeBeforeJoin(r)
	for _, j := range party {
		plan.ReleaseOrphan(r, j.orphan)
	}
	if r.Owner == c.name { // passing a lesson on gives it no new bound
		whole.Waited = max(whole.Waited, time.Duration(r.WaitedMS)*time.Millisecond)
	}
	return ask(c, func(p *plan.Planner, now time.Duration) error {
		return p.AdmitOrRefuse(now, c.config.Clock.Now(), r, clients, whole.Waited)
	})
}
