package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

var (
	firstLessons = flag.Int("lessons", 400, "lessons a second in the first step of BenchmarkLessons")
	lessonSteps  = flag.Int("steps", 20, "the most steps in BenchmarkLessons")
	// The cluster's simulator gives the default: see journal/rush.md.
	standbyChanges = flag.Int("standby-changes", 1, "lessons in 100 whose standbys change in BenchmarkLessons")
)

// changeWithin is the target for 99 changes in 100.
const changeWithin = 100 * time.Millisecond

// BenchmarkLessons finds how many whole lessons a second a full store carries. Each step offers a seventh more, until two in a row miss the target.
func BenchmarkLessons(b *testing.B) {
	r, ctx := connectRelays(b), b.Context()
	checked := time.After(70 * time.Second) // each member checks its disk in its first minute, and then rests a hundred times as long
	repeat(b, "fill the store", 1, func(int) error { return r.fill(ctx) })
	r.watch(b, 10)
	r.turnOnEvents(b)
	<-checked
	go drainBacklog(ctx, r.stores[0])
	carried, next := 0, *rooms
	for step, perSecond, misses := 0, *firstLessons, 0; step < *lessonSteps && misses < 2; step, perSecond = step+1, perSecond*8/7 {
		l, used := &lessons{simulatedRelays: r}, r.membersCPU()
		n := int(cmp.Or(*duration, 5*time.Second).Seconds()) * perSecond
		var running sync.WaitGroup
		for i, began := 0, time.Now(); i < n; i++ {
			due := began.Add(time.Duration(i) * time.Second / time.Duration(perSecond))
			time.Sleep(time.Until(due))
			running.Go(func() { l.run(ctx, next+i, due) })
		}
		running.Wait()
		next += n
		failures := l.changes.failures + l.others.failures
		fmt.Printf("%5d lessons a second: changes p50 %v p99 %v, other calls p99 %v, %d failed, members' CPU %v a lesson\n",
			perSecond, l.changes.at(0.5), l.changes.at(0.99), l.others.at(0.99), failures, ((r.membersCPU() - used) / time.Duration(n)).Round(10*time.Microsecond))
		if l.wrong.Load() > 0 {
			b.Fatalf("%d lessons got a wrong record", l.wrong.Load())
		}
		if misses++; failures == 0 && l.changes.at(0.99) <= changeWithin {
			carried, misses = perSecond, 0
		}
	}
	fmt.Println("carried", carried, "lessons a second")
	b.ReportMetric(float64(carried), "lessons/s")
}

// lessons are those of one step.
type lessons struct {
	*simulatedRelays
	changes, others timings // the API's writes, and all other calls
	wrong           atomic.Int64
}

// run makes the calls of one lesson, as the API and the relays do, from its creation to its deletion.
func (l *lessons) run(ctx context.Context, i int, due time.Time) {
	id, members := lessonID(i), class(i)
	node, owner := l.stores[i*7%*relays], l.stores[i%*relays]
	var record room.Room
	var err error
	step := func(times *timings, call func() (room.Room, error)) {
		if err == nil {
			record, err = call()
			times.add(time.Since(due), err)
			due = time.Now()
		}
	}
	change := func(edit func(*room.Room) error) (room.Room, error) {
		changed, err := node.Upsert(ctx, id, func(r *room.Room) error {
			r.Used = time.Now().UTC()
			r.Calls.Note(room.Call{ID: rand.Text()[:12], Sent: r.Used}, r.Used)
			return edit(r)
		})
		_, waitsErr := node.WaitsSince(ctx, changed.Revision)
		return changed, cmp.Or(err, waitsErr)
	}
	tend := func(edit func(*room.Room)) {
		step(&l.others, func() (tended room.Room, err error) {
			owner.UpdateKnown(ctx, []room.Room{record}, func(r *room.Room) error { edit(r); return nil },
				func(results []store.Result) {
					for _, result := range results {
						tended, err = result.Room, result.Err
					}
				})
			return tended, err
		})
	}

	step(&l.changes, func() (room.Room, error) {
		return change(func(r *room.Room) (err error) {
			for _, m := range members {
				err = cmp.Or(err, r.SetMember(m.ID, m.Name, m.Role))
			}
			return err
		})
	})
	var clients []string
	for _, m := range members {
		clients = append(clients, room.ClientKey(m.ID, rand.Text()[:16]))
	}
	step(&l.others, func() (room.Room, error) {
		var tokens errgroup.Group
		for range members {
			tokens.Go(func() error {
				_, err := node.UpdateSeldom(ctx, id, func(*room.Room) (bool, error) { return false, nil })
				return err
			})
		}
		return room.Room{ID: id}, tokens.Wait() // the owner has yet to read the record
	})
	for _, party := range [][]string{clients[:1], clients[1:]} {
		step(&l.others, func() (room.Room, error) {
			return owner.UpdateFrom(ctx, record, func(r *room.Room) error {
				r.Owner, r.Standby, r.SecondStandby = relayName(i), relayName(i+1), relayName(i+2)
				r.AddClients(party)
				r.Attend(time.Now())
				return nil
			})
		})
	}
	if i*37%100 < *standbyChanges {
		tend(func(r *room.Room) { r.Standby, r.SecondStandby = r.SecondStandby, r.Standby })
	}
	if err == nil && (!slices.Equal(record.Clients, clients) || len(record.Members) != len(members) || !hasEvents(record)) {
		l.wrong.Add(1)
	}
	tend(func(r *room.Room) { r.Clients = nil; r.Attend(time.Now()); observeLeaves(r) })
	step(&l.changes, func() (room.Room, error) {
		closed, err := change(func(r *room.Room) error { r.Close(); return nil })
		if err == nil {
			err = node.DeleteClosed(ctx, closed)
		}
		return closed, err
	})
	if err == nil && i%50 == 0 {
		if _, err := owner.Get(ctx, id); !errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrUnavailable) {
			l.wrong.Add(1)
		}
	}
}
