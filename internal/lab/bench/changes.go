package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/check"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

// setBudgets spreads an event's calls evenly over its time.
func (r *run) setBudgets(ctx context.Context, e scenario.Event) error {
	// A lesson's place among its kind is the same on every machine.
	place := func(l *lesson) int { return l.Index % l.Rooms.Count }
	lessons := slices.DeleteFunc(slices.Clone(r.lessons), func(l *lesson) bool { return l.Rooms.Name != e.Target })
	slices.SortFunc(lessons, func(a, b *lesson) int { return place(a) - place(b) })
	began := client.Now()
	return inParallel(lessons, func(l *lesson) error {
		step := e.Over / time.Duration(l.Rooms.Count)
		sleepUntil(ctx, began+step*time.Duration(place(l)))
		return r.setBudget(ctx, l, e.Budget)
	})
}

// setBudget changes a room's budget, and holds the relays to it from the acknowledgement on.
func (r *run) setBudget(ctx context.Context, l *lesson, change scenario.BudgetChange) error {
	l.record.changing.Lock()
	defer l.record.changing.Unlock()
	wanted := change.Apply(l.record.beginChange())
	l.worker.mail.Call(func() { l.checker.BudgetRequested(l.worker.now, check.Budget(wanted)) })
	asked := client.Now()
	answer, err := ask(ctx, r.relays, func(ctx context.Context, c *api.Client) (api.Budget, error) {
		return c.SetBudget(ctx, l.id, changeOf(change))
	})
	if err != nil {
		return fmt.Errorf("set the budget of %s: %w", l.Name, err)
	}
	acknowledged := client.Now()
	r.log.acknowledged(acknowledged - asked)
	l.worker.mail.Post(func() { l.checker.BudgetAcknowledged(acknowledged, check.Budget(wanted)) })
	l.record.budgetAcknowledged(l.Name, wanted, budgetOf(answer))
	return nil
}

// removeMember removes a person, who then keeps trying to come back.
func (r *run) removeMember(ctx context.Context, p *person) error {
	l := p.lesson
	l.record.beginChange()
	l.worker.mail.Call(func() {
		p.removal.asked = true
		p.fallSilent()
	})
	asked := client.Now()
	err := tell(ctx, r.relays, func(ctx context.Context, c *api.Client) error { return c.RemoveMember(ctx, l.id, p.member) })
	if err != nil {
		return fmt.Errorf("remove %s: %w", p, err)
	}
	acknowledged := client.Now()
	r.log.acknowledged(acknowledged - asked)
	l.record.removalAcknowledged(p.member)
	var epoch uint64
	l.worker.mail.Call(func() { p.removal.acknowledged, epoch = acknowledged, l.epoch })
	r.background.Go(func() { r.haunt(ctx, p, epoch) })
	return nil
}

// awaitChanges gives the calls that are still pending a last chance.
func (r *run) awaitChanges(ctx context.Context) {
	settled := make(chan struct{})
	go func() {
		r.changes.Wait()
		close(settled)
	}()
	select {
	case <-settled:
	case <-ctx.Done():
		r.log.note("Some changes were still pending %v after the end, so they were not checked.", settlePatience)
	}
}
