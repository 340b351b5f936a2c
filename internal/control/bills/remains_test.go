package bills

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// afterDeletion has what may become of a closed record. Nil lets it go.
var afterDeletion = map[string]func(r *room.Room, saved room.Room, now time.Time){
	"gone":     nil,
	"remade":   func(r *room.Room, _ room.Room, now time.Time) { r.Reopen(now) },
	"restored": func(r *room.Room, saved room.Room, now time.Time) { r.Restore(saved, now, 0) },
}

// The room is deleted just after the model's faults, so some relays are still down or cut off.
func TestADeletionLosesNoSecondThatABookHasAndBillsNoneTwice(t *testing.T) {
	for name, reopen := range afterDeletion {
		for seed := range *seeds / 8 {
			t.Run(fmt.Sprint(name, " seed ", seed), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, seed)
				saved, cutAt, deleteAt := w.stored.Clone(), 500+w.random.IntN(100), 602+w.random.IntN(60)
				w.play([]int{4, 20}[seed%2], func(step int) {
					if owner := w.relay(w.stored.Owner); step == cutAt {
						w.note("cut", owner.name)
						owner.healsAt = w.now.Add(90 * time.Second)
					}
					if step != deleteAt {
						return
					}
					w.note(name)
					if w.edit((*room.Room).Close); reopen == nil {
						w.edit((*room.Room).Delete)
						w.gone = true
					} else {
						w.edit(func(r *room.Room) { reopen(r, saved, w.now) })
					}
				})
				if err := w.judge(w.receivedStays()); err != nil {
					t.Errorf("seed %d: %v\n%s", seed, err, strings.Join(w.log, " "))
				}
			})
		}
	}
}

// Ann joined a minute ago, at a relay that was cut off at once. Two books have that minute.
func TestARealStoreBillsADeletedRoomsLateTimeOnce(t *testing.T) {
	for _, raised := range []bool{false, true} {
		t.Run(fmt.Sprint("raised ", raised), func(t *testing.T) { testDeletedRoomsLateTime(t, raised) })
	}
}

func testDeletedRoomsLateTime(t *testing.T, raised bool) {
	t.Parallel()
	s, ctx := storetest.New(t), t.Context()
	patiently(t, func() (store.Relay, error) {
		return s.UpdateRelay(ctx, "n0", func(entry *store.Relay) error { entry.Supports.Version = compat.Newest; return nil })
	})
	var metadata string
	if raised {
		metadata = `{"booking":1}`
		patiently(t, func() (any, error) { return nil, s.RaiseVersion(ctx, compat.Newest) })
	}
	for name, reopen := range afterDeletion {
		update := func(change func(*room.Room)) room.Room {
			return patiently(t, func() (room.Room, error) {
				return s.Upsert(ctx, name, func(r *room.Room) error { change(r); return nil })
			})
		}
		joined := room.MillisOf(time.Now().Add(-time.Minute))
		r := update(func(r *room.Room) {
			r.Members, r.Owner, r.Metadata = []room.Member{{ID: "ann", Role: room.Tutor, Incarnation: "1"}}, "n0", metadata
			r.AddClients([]string{"ann/1"})
			r.Outbox.On, r.Attendance.Started, r.Attendance.Stays = true, joined, []room.Stay{{Member: "ann", From: joined, Until: joined, Opened: joined}}
		})
		if update((*room.Room).Close); reopen == nil {
			patiently(t, func() (any, error) { return nil, s.Delete(ctx, name, func(room.Room) bool { return true }) })
		} else {
			update(func(closed *room.Room) { reopen(closed, r, time.Now()); closed.Release() })
		}
		e := room.Entry{Room: name, Identity: r.Identity, Created: r.Created, Hearing: room.Hearing{Spans: []room.Span{{Member: "ann", From: joined, Until: joined + 50_000}}}}
		for range 2 {
			patiently(t, func() (verdict, error) { return New(Config{Store: s}).bill(ctx, e) })
		}
		var billed time.Duration
		for _, b := range patiently(t, func() (store.BacklogPage, error) { return s.Backlog(ctx, "", 100) }).Batches {
			for _, bill := range b.Events {
				if b.Room == name && bill.Type == room.LessonEnded && b.Metadata == r.Metadata && bill.Lesson != 0 == raised {
					billed += bill.Stays[0].Until.Time().Sub(bill.Stays[0].From.Time())
				}
			}
		}
		if billed.Round(time.Second) != 50*time.Second {
			t.Errorf("%s: %v is billed", name, billed)
		}
	}
}
