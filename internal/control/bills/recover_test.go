package bills

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// The lesson has run for a minute since the snapshot. The application deletes its room as soon as the cluster is back.
func TestARealStoreThatHasGoneBackHoldsALessonsBillUntilItIsWhole(t *testing.T) {
	t.Parallel()
	c, dir, snapshot, ctx := storetest.NewCluster(t, 1), t.TempDir(), t.TempDir(), t.Context()
	r := patiently(t, func() (room.Room, error) {
		return c.Stores[0].Upsert(ctx, "maths", func(r *room.Room) error {
			r.Members, r.Owner, r.Outbox.On = []room.Member{{ID: "ann", Role: room.Tutor, Incarnation: "1"}}, "n0", true
			r.AddClients([]string{"ann/1"})
			return nil
		})
	})
	now, heard := time.Now(), room.Hearing{}
	start := func(held ...room.Room) (k *Keeper) {
		k = New(Config{
			Relay: "n0", Process: now.String(), Dir: dir, Store: c.Stores[0], Now: func() time.Time { return now }, HasStore: func() bool { return true },
			Rooms: func() []room.Room { return held }, Heard: func(string) room.Hearing { return heard.Clone() }, Sweeps: func(context.Context) bool { return true },
		})
		for k.Start(ctx); k.owesBeat.Load(); {
			k.store(ctx)
		}
		k.save()
		k.saveHeartbeat()
		return k
	}
	copyStore := func(from, to string) {
		c.Stop(0)
		if err := errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(from))); err != nil {
			t.Fatal(err)
		}
		c.Start(0)
		c.AwaitReady()
	}
	start(r)
	copyStore(c.Dir(0), snapshot)
	now = now.Add(time.Minute)
	heard.Hear(room.Span{Member: "ann", From: r.Attendance.Started, Until: room.MillisOf(now)})
	start(r)
	copyStore(snapshot, c.Dir(0))

	until := room.MillisOf(now)
	now = now.Add(time.Minute)
	k, s := start(), c.Stores[0]
	patiently(t, func() (room.Room, error) {
		return s.Update(ctx, "maths", func(r *room.Room) error { r.Close(); r.Release(); return nil })
	})
	patiently(t, func() (any, error) { return nil, s.Delete(ctx, "maths", func(room.Room) bool { return true }) })
	patiently(t, func() (room.Room, error) { return s.Get(ctx, "maths") }) // it stays for its bill
	bills := func() (found []room.Event) {
		for _, b := range patiently(t, func() (store.BacklogPage, error) { return s.Backlog(ctx, "", 100) }).Batches {
			for _, e := range b.Events {
				if e.Type == room.LessonEnded {
					found = append(found, e)
				}
			}
		}
		return found
	}
	if early := bills(); len(early) > 0 {
		t.Fatalf("before the disks are read it bills %+v", early)
	}
	for began := time.Now(); len(patiently(t, func() (map[string]int64, error) { return s.Books(ctx) })) > 0 && time.Since(began) < time.Minute; {
		k.sweep(ctx)
	}
	if got := bills(); len(got) != 1 || len(got[0].Stays) != 1 || got[0].Stays[0].From != r.Attendance.Started || got[0].Stays[0].Until != until {
		t.Errorf("it bills %+v", got)
	}
}

type rebuilt struct{ *relay }

func (rebuilt) Identity() string { return "another" }

// Its restore ends the backup's lessons, under IDs that a recovery might not use.
func TestAStoreThatWasRebuiltIsHandedNoLedger(t *testing.T) {
	w, _ := inALesson(t, 0, false)
	r := w.relay(w.stored.Owner)
	clear(w.heartbeats)
	r.keeper.config.Store = rebuilt{r}
	if err := r.keeper.heartbeat(t.Context()); err != nil || w.heartbeats.Since(0).Noticed != 0 {
		t.Errorf("it has %+v, %v", w.heartbeats, err)
	}
}
