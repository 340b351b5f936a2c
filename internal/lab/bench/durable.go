package bench

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/report"
)

const (
	// watchEvery is how often some changed rooms are read back from every node.
	watchEvery = 500 * time.Millisecond
	// watchedAtOnce keeps those reads from being a load of their own.
	watchedAtOnce = 8
	// hauntEvery is how often a removed member tries their old token, and for how long.
	hauntEvery = time.Second
)

// watchRecords reads changed rooms back all through the run, from each node in
// turn, whatever state it is in: that is when a stale answer would be given.
func (r *run) watchRecords(ctx context.Context) {
	for turn := 0; sleepUntil(ctx, client.Now()+watchEvery); {
		changed := slices.DeleteFunc(slices.Clone(r.lessons), func(l *lesson) bool {
			changes, _ := l.record.state()
			return changes == 0
		})
		for range min(len(changed), watchedAtOnce) {
			// Each round of the rooms starts one node further on.
			l, node := changed[turn%len(changed)], r.relays.apis[(turn%len(changed)+turn/len(changed))%len(r.relays.apis)]
			turn++
			r.background.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
				defer cancel()
				l.record.verify(l.Name, func() (api.Room, error) { return node.Room(ctx, l.id) })
			})
		}
	}
}

// auditRecords reads every room back once more, after the last fault.
func (r *run) auditRecords(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, apiPatience)
	defer cancel()
	var unread atomic.Int64
	_ = inParallel(r.lessons, func(l *lesson) error {
		l.record.verify(l.Name, func() (api.Room, error) {
			room, err := ask(ctx, r.relays, func(ctx context.Context, c *api.Client) (api.Room, error) { return c.Room(ctx, l.id) })
			if err != nil && api.CodeOf(err) != api.CodeNotFound {
				unread.Add(1)
			}
			return room, err
		})
		return nil
	})
	if unread.Load() > 0 {
		r.log.note("%d rooms could not be read back at the end.", unread.Load())
	}
}

// haunt has a removed member try their old token at each node in turn. A relay
// that is cut off from the cluster may still let them in to an epoch that
// everyone has left, which is harmless as long as they get no media.
func (r *run) haunt(ctx context.Context, p *person, removedInEpoch uint64) {
	for turn := p.seat; ctx.Err() == nil; turn++ {
		var gotIn atomic.Bool
		attempt, cancel := context.WithTimeout(ctx, hauntEvery)
		ghost, err := client.Join(attempt, client.Config{
			URLs: []string{r.relays.apis[turn%len(r.relays.apis)].URL}, Token: p.token, TLS: r.options.Attach.tls(),
			OnPacket: func(*client.Packet) { gotIn.Store(true) },
			OnRelay: func(_ string, epoch uint64) {
				if epoch >= removedInEpoch {
					gotIn.Store(true)
				}
			},
		})
		<-attempt.Done()
		cancel()
		if err == nil {
			ghost.Close()
		}
		if _, refused := errors.AsType[*client.Error](err); refused || err == nil || gotIn.Load() {
			p.lesson.record.returnAttempted(p.String(), gotIn.Load())
		}
	}
}

// removal is how far a person's removal has come.
type removal struct {
	asked        bool
	acknowledged time.Duration
	// packets is kept only for witnesses. It has the last ones before the removal was asked for, and all since.
	packets []sentPacket
}

// judgeMembership checks that the relays treated the person as the API said they would.
func (p *person) judgeMembership(promise *report.Promise) {
	if at := p.removal.acknowledged; at != 0 {
		promise.Checked++
		r := p.lesson.worker.run
		late := p.lastMedia - at - r.options.Attach.transit()
		if r.witnessed() {
			late = p.removal.lastLeft() - at
		}
		if late > 0 {
			promise.Violate("%s was sent media %v after their removal was acknowledged", p, late)
		}
	}
	refusal, refused := errors.AsType[*client.Error](p.refusal)
	if refused && !p.removal.asked && (refusal.Code == client.CodeRemoved || refusal.Code == client.CodeNoRoom) {
		promise.Checked++
		promise.Violate("%s is a member, but was told %q", p, refusal)
	}
}
