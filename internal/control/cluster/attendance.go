package cluster

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/bills"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// staysWithin is how long a call of the API waits for an owner's word on attendance.
const staysWithin = time.Second

func (c *Cluster) newKeeper() *bills.Keeper {
	return bills.New(bills.Config{
		Relay: c.name, Process: rand.Text(), Dir: c.config.DataDir, Store: c.config.Store, Log: c.config.Log, Sweeps: c.Sweeps,
		Now: c.config.Clock.Now, Heard: c.config.Hub.Heard,
		Doubted:  func(e room.Entry) { c.count("doubtful_visits", len(e.Spans)) },
		HasStore: func() bool { return ask(c, (*plan.Planner).Storeless) <= writeWithin },
		Relays:   func() int { return ask(c, func(p *plan.Planner, _ time.Duration) int { return len(p.Relays()) }) },
		Alive: func(ctx context.Context, relays []string) []string {
			if !c.hasJoined() { // a start must not wait for the dead
				return ask(c, (*plan.Planner).LivePeers)
			}
			return slices.Collect(maps.Keys(c.reports(ctx, relays...)))
		},
		Rooms: func() (held []room.Room) {
			c.heldRooms(func(r *room.Room) bool { held = append(held, *r); return false })
			return held
		},
	})
}

// NoteBill is bills.Keeper's.
func (c *Cluster) NoteBill(ctx context.Context, bill room.Batch) { c.bills.NoteBill(ctx, bill) }

func (c *Cluster) presence(id string) room.Presence { return c.config.Hub.Presence(id) }

// noteLoss comes before a record is applied.
func (c *Cluster) noteLoss(next room.Room) {
	if owned := c.ownedRecord(next.ID); owned.Owner != "" && (owned.Tenure() != next.Tenure() || !owned.IsSame(next)) {
		c.bills.Lose(owned, next)
	}
}

// observes reports whether a presence speaks for a record. An owner with no lesson has the zero presence, and nobody there.
func (c *Cluster) observes(r *room.Room, present room.Presence) bool {
	return r.Owner == c.name && (present.Hearing.Life == r.Life() && present.Epoch == r.Epoch || present.Epoch == 0)
}

// observeBeforeJoin lets a join go on with a stay that an outage of the store has kept out of the record.
func (c *Cluster) observeBeforeJoin(r *room.Room) {
	if c.bills.BeforeJoin(r); r.Owner != c.name || r.Attendance.Started == 0 && len(r.Clients) == 0 {
		return
	}
	now := c.config.Clock.Now()
	if present := c.presence(r.ID); c.observes(r, present) {
		r.Observe(c.bills.Complete(*r, present), now)
	}
}

// toObserve lists the rooms whose attendance needs a write, apart from those that get one anyway.
func (c *Cluster) toObserve(presence map[string]room.Presence, written []string) []string {
	now := c.config.Clock.Now()
	return c.heldRooms(func(r *room.Room) bool {
		present, seen := presence[r.ID]
		return (seen || len(r.Clients) == 0) && c.observes(r, present) && !slices.Contains(written, r.ID) && r.NeedsObserving(present, now)
	})
}

// RoomsWithEvents returns this relay's rooms whose outboxes are not empty.
func (c *Cluster) RoomsWithEvents() (rooms []room.Room) {
	for _, id := range c.heldRooms(func(r *room.Room) bool { return r.Owner == c.name && len(r.Outbox.Events) > 0 }) {
		rooms = append(rooms, c.ownedRecord(id))
	}
	return rooms
}

// staysRequest asks a room's owner for its stays up to now.
type staysRequest struct {
	addressee
	Room record `json:"room"`
}

// Stays implements api.Cluster. Only the owner knows them, so it goes by the books only once all of the room's relays are dead.
func (c *Cluster) Stays(ctx context.Context, r room.Room) ([]room.Stay, error) {
	if !c.bills.HasCompared() { // or the caller would take a snapshot's visits for all
		return nil, api.ErrStaysUnknown
	}
	request := staysRequest{addressee{r.Owner}, record{r, r.Revision}}
	if r.Owner == c.name {
		return c.onStays(request)
	}
	if len(r.Clients) > 0 {
		asking, cancel := context.WithTimeout(ctx, staysWithin)
		defer cancel()
		if stays, err := call[[]room.Stay](asking, c, staysPath, request); err == nil {
			return stays, nil
		}
		if !c.hasJoined() || !c.orphaned(ctx, r) {
			return nil, api.ErrStaysUnknown
		}
	}
	return c.staysAt(ctx, r, room.Presence{}, c.config.Clock.Now())
}

func (c *Cluster) onStays(request staysRequest) ([]room.Stay, error) {
	if !c.hasJoined() {
		return nil, errStarting
	}
	r := request.Room.room()
	if own, _ := c.apply(r); own.Attendance.Pages == r.Attendance.Pages && own.Created.Equal(r.Created) {
		r = own
	}
	now := c.config.Clock.Now()
	present := c.presence(r.ID)
	if len(r.Clients) > 0 && (!c.observes(&r, present) || c.ownedRecord(r.ID).Tenure() != r.Tenure()) {
		return nil, api.ErrStaysUnknown
	}
	ctx, cancel := context.WithTimeout(context.Background(), staysWithin)
	defer cancel()
	return c.staysAt(ctx, r, c.bills.Complete(r, present), now)
}

func (c *Cluster) staysAt(ctx context.Context, r room.Room, present room.Presence, at time.Time) ([]room.Stay, error) {
	failed := c.config.Store.Consult(ctx, &r)
	stays := r.StaysAt(present, at)
	return stays, failed()
}

// awaitBill gives the owner of a deleted room time to end its stays, and then removes the record as that would.
// A room that is made again sooner must go by its book, and takes over its identity.
func (c *Cluster) awaitBill(ctx context.Context, r room.Room) {
	if !r.Closed || !r.Attendance.AnyoneThere() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, staysWithin)
	defer cancel()
	for r.Closed && r.Attendance.AnyoneThere() && wait.Sleep(ctx, checkAgainAfter) {
		r, _ = c.config.Store.Get(ctx, r.ID) // the deletion stands, so an error only ends the wait
	}
	if r.Closed {
		_ = c.config.Store.Delete(ctx, r.ID, func(r room.Room) bool { return r.Closed && len(r.Carriers()) == 0 })
	}
}

// endStranded ends the lessons among some rooms that no owner will end. Dead remembers the verdicts on relays.
func (c *Cluster) endStranded(ctx context.Context, rooms []room.Room, dead map[string]bool) {
	c.bills.Resume(ctx, rooms)
	isAlive := func(relay string) bool {
		if _, judged := dead[relay]; !judged {
			dead[relay] = c.orphaned(ctx, room.Room{Owner: relay})
		}
		return !dead[relay]
	}
	stranded := slices.DeleteFunc(slices.Clone(rooms), func(r room.Room) bool {
		settled := r.Attendance.Started == 0 && len(r.Outbox.Events) == 0
		return settled || r.Owner != "" && (isAlive(r.Owner) || slices.ContainsFunc(r.Standbys(), isAlive))
	})
	inParallel(stranded, func(seen room.Room) {
		_, err := c.config.Store.Update(ctx, seen.ID, func(r *room.Room) error {
			if r.Revision == seen.Revision {
				r.NoteStranded(c.config.Clock.Now())
			}
			return nil
		})
		if err != nil {
			c.count("writes_failed", 1)
		}
	})
}
