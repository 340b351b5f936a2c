package bills

import (
	"reflect"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// furtherBills returns a backup's by room, each in a batch of its own.
func furtherBills(saved store.Backup) map[string][]room.Batch {
	batches, bills := saved.Backlog, map[string][]room.Batch{}
	for _, r := range saved.Rooms {
		batches = append(batches, r.LastEvents())
	}
	for _, b := range batches {
		for _, e := range b.Events {
			if e.Further {
				bills[b.Room] = append(bills[b.Room], room.Batch{Outbox: b.Outbox, Metadata: b.Metadata, Events: []room.Event{e}})
			}
		}
	}
	return bills
}

// Each lesson was billed for 10 s, and a relay that was cut off heard 50. Its book is given twice.
func TestARebuildBillsLateTimeOnceAndAsTheStoreWould(t *testing.T) {
	t.Parallel()
	c, ctx := storetest.NewCluster(t, 1), t.Context()
	patiently(t, func() (store.Relay, error) {
		return c.Stores[0].UpdateRelay(ctx, "n0", func(entry *store.Relay) error { entry.Supports.Version = compat.Newest; return nil })
	})
	patiently(t, func() (any, error) { return nil, c.Stores[0].RaiseVersion(ctx, compat.Newest) })
	update := func(id string, change func(*room.Room)) room.Room {
		return patiently(t, func() (room.Room, error) {
			return c.Stores[0].Upsert(ctx, id, func(r *room.Room) error { r.Outbox.On = true; change(r); return nil })
		})
	}
	var book room.Book
	joined := room.MillisOf(time.Now().Add(-time.Minute))
	for _, id := range []string{"kept", "gone", "remade", "restored"} {
		r := update(id, func(r *room.Room) {
			r.Members, r.Owner, r.Metadata = []room.Member{{ID: "ann", Role: room.Tutor, Incarnation: "1"}}, "n0", `{"booking":1}`
			if id != "kept" { // a client would begin another lesson
				r.AddClients([]string{"ann/1"})
			}
			r.Attendance.Started, r.Attendance.Stays = joined, []room.Stay{{Member: "ann", From: joined, Until: joined + 10_000, Opened: joined}}
		})
		book = append(book, room.Entry{Room: id, Identity: r.Identity, Created: r.Created, Hearing: room.Hearing{Spans: []room.Span{{Member: "ann", From: joined, Until: joined + 50_000}}}})
		if id == "kept" {
			if over := update(id, (*room.Room).Release); over.Attendance.Started != 0 {
				t.Fatalf("its lesson is not over: %+v", over.Attendance)
			}
		} else if update(id, (*room.Room).Close); afterDeletion[id] == nil {
			patiently(t, func() (any, error) { return nil, c.Stores[0].Delete(ctx, id, func(room.Room) bool { return true }) })
		} else {
			update(id, func(closed *room.Room) { afterDeletion[id](closed, r, time.Now()); closed.Release() })
		}
	}
	salvage := func() map[string][]room.Batch {
		return furtherBills(patiently(t, func() (store.Backup, error) { return store.Salvage(ctx, c.Dir(0), append(book, book...)...) }))
	}
	c.Stop(0)
	rebuilt := salvage()
	for _, e := range book {
		got := rebuilt[e.Room]
		if len(got) != 1 || got[0].Events[0].Stays[0].From != joined+10_000 || got[0].Events[0].At != joined+50_000 {
			t.Errorf("%s is billed %+v", e.Room, got)
		}
	}

	c.Start(0)
	c.AwaitReady()
	patiently(t, func() ([]store.Relay, error) { return c.Stores[0].Relays(ctx) }) // which shows the version
	update("kept", func(r *room.Room) { r.AddLate(book[0]) })
	for _, e := range book[1:] {
		patiently(t, func() (verdict, error) { return New(Config{Store: c.Stores[0]}).bill(ctx, e) })
	}
	live := furtherBills(patiently(t, func() (store.Backup, error) { return c.Stores[0].Backup(ctx, "", 0) }))
	c.Stop(0)
	if later := salvage(); !reflect.DeepEqual(rebuilt, live) || !reflect.DeepEqual(later, live) {
		t.Errorf("the store bills %+v,\na rebuild before that %+v,\nand one after it %+v", live, rebuilt, later)
	}
}
