package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

// playEvents starts each event at its time. Those on links play by themselves.
func (r *run) playEvents(ctx context.Context, start time.Duration) {
	for _, e := range r.scenario.Events {
		if e.Kind.OnLink() {
			continue
		}
		var chosen []*person
		if e.Share > 0 {
			chosen = r.chosen(e)
		}
		if !sleepUntil(ctx, start+e.At) {
			return
		}
		play := func() {
			if err := r.playEvent(ctx, e, chosen); err != nil && ctx.Err() == nil {
				r.log.trouble(fmt.Errorf("the %s at %v failed: %w", e.Kind, e.At, err))
			}
		}
		if e.Kind == scenario.SetBudget || e.Kind == scenario.RemoveMember {
			r.changes.Add(1)
			r.background.Go(func() {
				defer r.changes.Done()
				play()
			})
		} else {
			r.background.Go(play)
		}
	}
}

// chosen lists those of this machine's people whom an event hits.
func (r *run) chosen(e scenario.Event) []*person {
	var people []*person
	for _, index := range r.scenario.Chosen(e) {
		if p := r.people[index]; p != nil {
			people = append(people, p)
		}
	}
	return people
}

func (r *run) playEvent(ctx context.Context, e scenario.Event, chosen []*person) error {
	switch e.Kind {
	case scenario.SetBudget:
		return r.setBudgets(ctx, e)
	case scenario.RemoveMember:
		return inParallel(chosen, func(p *person) error { return r.removeMember(ctx, p) })
	case scenario.Rebind:
		for _, p := range chosen {
			p.lesson.worker.mail.Post(p.rebind)
		}
	case scenario.MuteStudents:
		for _, p := range chosen {
			p.lesson.worker.mail.Post(func() { p.standin.Mute(p.lesson.worker.now, e.For) })
		}
	case scenario.SecondConnection:
		for _, p := range chosen {
			p.lesson.worker.mail.Post(p.connectAgain)
		}
	default:
		return r.playFault(ctx, e)
	}
	return nil
}
