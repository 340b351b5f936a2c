package bench

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/media"
)

const (
	// watchEvery is how often some changed rooms are read back from every node.
	watchEvery = 500 * time.Millisecond
	// watchedAtOnce keeps those reads from being a load of their own.
	watchedAtOnce = 8
	// hauntEvery is how often a removed member tries their old token, and for how long.
	hauntEvery = time.Second
)

// record is what the API has acknowledged of a room. Any goroutine may use it.
type record struct {
	changing sync.Mutex // held by a change of budget, so that they have an order

	mu      sync.Mutex
	members map[string]bool
	budget  media.Budget
	begun   int // changes
	pending int
	promise report.Promise
}

func (r *record) created(room api.Room) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.members, r.budget = membersOf(room), budgetOf(room.Budget)
	r.promise.Exercised = true
}

func membersOf(room api.Room) map[string]bool {
	members := map[string]bool{}
	for _, m := range room.Members {
		members[m.ID] = true
	}
	return members
}

// beginChange suspends the reading back until the acknowledgement. It returns the budget in force.
func (r *record) beginChange() media.Budget {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.begun++
	r.pending++
	return r.budget
}

func (r *record) budgetAcknowledged(name string, wanted, answered media.Budget) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.budget = wanted
	r.pending--
	if r.promise.Checked++; answered != wanted {
		r.promise.Violate("room %s: the API answered with the budget %+v, not %+v", name, answered, wanted)
	}
}

func (r *record) removalAcknowledged(member string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.members, member)
	r.pending--
}

// state counts the changes so far, and says whether all are acknowledged.
func (r *record) state() (changes int, settled bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.begun, r.pending == 0
}

// verify reads the room, and compares it with what was acknowledged before the
// read began. A node that does not answer breaks no promise; a wrong answer does.
func (r *record) verify(name string, read func() (api.Room, error)) {
	before, settled := r.state()
	if !settled {
		return
	}
	room, err := read()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.begun != before || err != nil && api.CodeOf(err) != api.CodeNotFound {
		return
	}
	switch r.promise.Checked++; {
	case err != nil:
		r.promise.Violate("room %s is gone", name)
	case !maps.Equal(membersOf(room), r.members):
		r.promise.Violate("room %s has the members %v, not %v",
			name, slices.Sorted(maps.Keys(membersOf(room))), slices.Sorted(maps.Keys(r.members)))
	case budgetOf(room.Budget) != r.budget:
		r.promise.Violate("room %s has the budget %+v, not %+v", name, budgetOf(room.Budget), r.budget)
	}
}

func (r *record) returnAttempted(who string, gotIn bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.promise.Checked++; gotIn {
		r.promise.Violate("%s came back on an old token after being removed", who)
	}
}

func (r *record) findings() report.Promise {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.promise
}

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
}

// judgeMembership checks that the relays treated the person as the API said they would.
func (p *person) judgeMembership(promise *report.Promise) {
	if at := p.removal.acknowledged; at != 0 {
		promise.Checked++
		if late := p.lastMedia - at - p.lesson.worker.run.options.Attach.transit(); late > 0 {
			promise.Violate("%s was sent media %v after their removal was acknowledged", p, late)
		}
	}
	refusal, refused := errors.AsType[*client.Error](p.refusal)
	if refused && !p.removal.asked && (refusal.Code == client.CodeRemoved || refusal.Code == client.CodeNoRoom) {
		promise.Checked++
		promise.Violate("%s is a member, but was told %q", p, refusal)
	}
}
