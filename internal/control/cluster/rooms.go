package cluster

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// applyAtOnce rooms are applied together, since each may wait for its shard's next turn.
const applyAtOnce = 128

// tendAtOnce rooms of one relay's upkeep are in the store together. No member refuses those, and when all lessons
// end at the same time every other call waits behind them.
const tendAtOnce = 50

// roomLocks keep a room's records from overtaking each other on the way to the hub.
// There are enough that rooms which are applied together seldom share one.
type roomLocks [32 * applyAtOnce]sync.Mutex

func (l *roomLocks) lock(id string) (unlock func()) {
	mu := &l[xxhash.Sum64String(id)%uint64(len(l))]
	mu.Lock()
	return mu.Unlock
}

// followRooms applies every change to the rooms that name this relay.
func (c *Cluster) followRooms(ctx context.Context, caughtUp func()) {
	c.config.Store.WatchAssigned(ctx, c.name, func(batch store.Batch[room.Room]) {
		c.applyBatch(batch)
		caughtUp()
	})
}

func (c *Cluster) applyBatch(batch store.Batch[room.Room]) {
	watched := func(revision int64) { c.with(func(p *plan.Planner, _ time.Duration) { p.Watched(revision) }) }
	if batch.Reset {
		watched(0) // it may bring a record that could not be read before
	}
	inParallel(batch.Put, c.applyStored)
	watched(batch.Revision) // first, so that no old record gets in behind a reset's search
	gone := batch.Gone
	if batch.Reset {
		given := map[string]bool{}
		for _, r := range batch.Put {
			given[r.ID] = true
		}
		gone = c.heldRooms(func(r *room.Room) bool { return !given[r.ID] })
	}
	inParallel(gone, func(id string) {
		defer c.applying.lock(id)()
		c.noteLoss(room.Room{ID: id})
		c.config.Hub.Drop(id, batch.Revision)
		c.with(func(p *plan.Planner, _ time.Duration) { p.Remove(id, batch.Revision) })
	})
}

func (c *Cluster) heldRooms(test func(*room.Room) bool) []string {
	return ask(c, func(p *plan.Planner, _ time.Duration) []string { return p.Rooms(test) })
}

// record is a stored room in a call. A room's own encoding omits its revision.
type record struct {
	Stored   room.Room `json:"stored"`
	Revision int64     `json:"revision"`
}

func (r record) room() room.Room {
	r.Stored.Revision = r.Revision
	return r.Stored
}

func (c *Cluster) applyStored(r room.Room) { c.apply(r) }

// apply makes this relay follow a record that the store has held, and returns the room as it is now
// served. It tells the planner last, so whatever that holds is in force.
func (c *Cluster) apply(r room.Room) (room.Room, protocol.Route) {
	defer c.applying.lock(r.ID)()
	var route protocol.Route
	var successor string
	var lost bool
	c.with(func(p *plan.Planner, _ time.Duration) {
		r = p.Latest(r)
		route, successor, lost = p.Route(r), p.Successor(r), p.Lost(r)
	})
	if lost {
		c.count("records_outdated", 1)
		return r, route
	}
	if successor != "" {
		go c.tellOnce(tell{addressee: addressee{successor}, Room: &r, Revision: r.Revision})
	}
	c.noteLoss(r)
	c.config.Hub.Apply(r, route)
	if r.Owner == c.name && c.config.OfferEvents != nil {
		c.config.OfferEvents(r)
	}
	var move plan.Arrival
	c.with(func(p *plan.Planner, now time.Duration) {
		if why := p.Put(now, r); why != "" {
			c.counters[takeoverCounter(why)]++
			move, _ = p.Arrival(r.ID)
		}
	})
	c.answerAsker(r)
	c.reportMove(r, c.name, move)
	return r, route
}

// ownedRecord is where a write starts. An owner's record is nearly always the stored one. Any other relay gets just the ID.
func (c *Cluster) ownedRecord(id string) room.Room {
	return ask(c, func(p *plan.Planner, _ time.Duration) room.Room {
		if r, _ := p.Room(id); r.Owner == c.name {
			return r
		}
		return room.Room{ID: id}
	})
}

// writeInTurn is write for chores. Once the store fails, it leaves the rest to the next round.
func (c *Cluster) writeInTurn(ctx context.Context, ids []string, change func(*room.Room)) {
	for some := range slices.Chunk(ids, tendAtOnce) {
		if c.write(ctx, some, change) == len(some) {
			return
		}
	}
}

// write changes rooms, applies what the store then holds, and returns how many failed.
func (c *Cluster) write(ctx context.Context, ids []string, change func(*room.Room)) (failed int) {
	if len(ids) == 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, writeWithin)
	defer cancel()
	rooms := make([]room.Room, len(ids))
	for i, id := range ids {
		rooms[i] = c.ownedRecord(id)
	}
	var failures atomic.Int64
	c.config.Store.UpdateKnown(ctx, rooms, func(r *room.Room) error {
		change(r)
		return nil
	}, func(results []store.Result) {
		inParallel(results, func(result store.Result) {
			if result.Err != nil {
				failures.Add(1)
			} else if c.applyStored(result.Room); result.Room.Owner != c.name { // its watch may have dropped the room first
				c.bills.Review(result.Room)
			}
		})
	})
	c.count("writes_failed", int(failures.Load()))
	return int(failures.Load())
}

func (c *Cluster) presenceOf(ids []string) map[string]room.Presence {
	presence := make(map[string]room.Presence, len(ids))
	for _, id := range ids {
		presence[id] = c.presence(id)
	}
	return presence
}

func inParallel[T any](items []T, do func(T)) {
	if len(items) == 1 {
		do(items[0])
		return
	}
	var group errgroup.Group
	group.SetLimit(applyAtOnce)
	for _, item := range items {
		group.Go(func() error { do(item); return nil })
	}
	_ = group.Wait()
}
