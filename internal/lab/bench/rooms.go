package bench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// apiCallers is how many API calls an event has in flight, as a busy application would.
	apiCallers = 32
	// apiPatience is how long a call that no fault stands in the way of may go on failing.
	apiPatience = 30 * time.Second
)

// inParallel does a piece of work for each item, and returns the first error.
func inParallel[T any](items []T, work func(T) error) error {
	var group errgroup.Group
	group.SetLimit(apiCallers)
	for _, item := range items {
		group.Go(func() error { return work(item) })
	}
	return group.Wait()
}

func budgetOf(b api.Budget) media.Budget {
	return media.Budget{Ratio: b.Ratio, BurstBytes: b.BurstBytes, MaxAge: time.Duration(b.MaxAgeMS) * time.Millisecond}
}

func changeOf(c scenario.BudgetChange) api.BudgetChange {
	change := api.BudgetChange{Ratio: c.Ratio, BurstBytes: c.BurstBytes}
	if c.MaxAge != nil {
		change.MaxAgeMS = new(int(c.MaxAge.Milliseconds()))
	}
	return change
}

func (r *run) createRooms(ctx context.Context) error {
	r.say("making %d rooms", len(r.lessons))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return inParallel(r.lessons, func(l *lesson) error {
		err := r.createRoom(ctx, l)
		if err != nil {
			defer cancel()
			return fmt.Errorf("make room %s: %w", l.Name, err)
		}
		return nil
	})
}

func (r *run) createRoom(ctx context.Context, l *lesson) error {
	ctx, cancel := context.WithTimeout(ctx, apiPatience)
	defer cancel()
	change := api.RoomChange{Budget: changeOf(l.Rooms.Budget)}
	for seat, p := range l.people {
		member := api.Member{ID: p.member, Name: p.member, Role: room.Student}
		if l.People[seat].Tutor {
			member.Role = room.Tutor
		}
		change.Members = append(change.Members, member)
	}
	created, err := ask(ctx, r.relays, func(ctx context.Context, c *api.Client) (api.Room, error) { return c.PutRoom(ctx, l.id, change) })
	if err != nil {
		return err
	}
	for _, p := range l.people {
		token, err := ask(ctx, r.relays, func(ctx context.Context, c *api.Client) (api.Token, error) {
			return c.Token(ctx, l.id, p.member, 0)
		})
		if err != nil {
			return err
		}
		p.token, p.urls = token.Token, token.URLs
	}
	l.record.created(created)
	l.worker.mail.Post(func() { l.created(budgetOf(created.Budget)) })
	return nil
}

// deleteRooms leaves someone else's cluster as it was found.
func (r *run) deleteRooms(ctx context.Context) {
	if r.options.Attach == nil {
		return
	}
	r.eachWorker((*worker).finish)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), settlePatience)
	defer cancel()
	err := inParallel(r.lessons, func(l *lesson) error {
		return tell(ctx, r.relays, func(ctx context.Context, c *api.Client) error { return c.DeleteRoom(ctx, l.id) })
	})
	if err != nil {
		r.say("some rooms are left to expire: %v", err)
	}
}
