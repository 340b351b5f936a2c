package events

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// furtherBills returns those that a backup's restore would send, by room.
func furtherBills(saved store.Backup) map[string][]room.Event {
	batches, bills := saved.Backlog, map[string][]room.Event{}
	for _, r := range saved.Rooms {
		batches = append(batches, r.LastEvents())
	}
	for _, b := range batches {
		for _, e := range b.Events {
			if e.Further {
				bills[b.Room] = append(bills[b.Room], e)
			}
		}
	}
	return bills
}

// A lesson was billed to 100 s. A backup finds some books, its store then bills some and is lost, and the backup is restored.
func TestLateTimeIsBilledOnceIfABackupAndItsStoreGroupItDifferently(t *testing.T) {
	ctx, s := t.Context(), openStore(t, store.Config{Delivered: func(string, uint64) bool { return false }}, compat.Newest)
	update := func(id string, change func(*room.Room)) room.Room {
		return must(s.Upsert(ctx, id, func(r *room.Room) error { change(r); return nil }))
	}
	joined := room.MillisOf(time.Now().Add(-5 * time.Minute))
	span := func(member string, seconds room.Millis) room.Span {
		return room.Span{Member: member, Role: room.Student, From: joined, Until: joined + 1000*seconds}
	}
	short, long, bob := span("ann", 130), span("ann", 150), span("bob", 130)
	want := map[string]time.Duration{}
	var later []func()
	for name, books := range map[string]struct {
		saved, billed [][]room.Span
		late          time.Duration
	}{
		"another-order": {[][]room.Span{{short}, {long}}, [][]room.Span{{long}, {short}}, 50 * time.Second},
		"grown":         {[][]room.Span{{bob}}, [][]room.Span{{short, bob}}, 60 * time.Second},
		"one-book":      {[][]room.Span{{long}, {short}}, [][]room.Span{{short}}, 50 * time.Second},
		"one-visit":     {[][]room.Span{{short, bob}}, [][]room.Span{{short}}, 60 * time.Second},
	} {
		for id, deleted := range map[string]bool{name: false, name + "-deleted": true} {
			r := update(id, func(r *room.Room) {
				r.Owner, r.Attendance.Started = "r1", joined
				for _, member := range []string{"ann", "bob"} {
					_ = r.SetMember(member, "", room.Student)
					r.Attendance.Stays = append(r.Attendance.Stays, room.Stay{Member: member, From: joined, Until: joined + 100_000, Opened: joined})
				}
			})
			if want[id] = books.late; deleted {
				update(id, (*room.Room).Close)
			} else {
				update(id, (*room.Room).Release)
			}
			entry := func(spans []room.Span) room.Entry { e := room.NewEntry(r); e.Spans = spans; return e }
			for i, spans := range books.saved {
				if _, _, err := s.WriteBook(ctx, fmt.Sprint("dead/", id, i), 0, room.Book{entry(spans)}); err != nil {
					t.Fatal(err)
				}
			}
			for _, spans := range books.billed {
				later = append(later, func() {
					if deleted {
						must(s.AddLateToDeleted(ctx, entry(spans)))
					} else {
						update(id, func(r *room.Room) { r.AddLate(entry(spans)) })
					}
				})
			}
		}
	}

	saved := furtherBills(must(s.Backup(ctx, "", 0)))
	for _, bill := range later {
		bill()
	}
	must(0, s.DropBooks(ctx, "dead/", 1<<60))
	sent := furtherBills(must(s.Backup(ctx, "", 0))) // with no books, it has only what the store has made
	for id, late := range want {
		had, billed := map[string]bool{}, time.Duration(0)
		for _, bill := range append(sent[id], saved[id]...) {
			for _, visit := range bill.Stays {
				if !had[bill.Name] {
					billed += visit.Until.Time().Sub(visit.From.Time())
				}
			}
			had[bill.Name] = true
		}
		if billed != late || len(saved[id]) == 0 {
			t.Errorf("%s is billed %v of %v, and its backup has %d bills", id, billed, late, len(saved[id]))
		}
	}
}

func TestATakeFromBeforeARebuildWaitsForItsRoom(t *testing.T) {
	var ahead atomic.Int64
	ctx, s := t.Context(), openStore(t, store.Config{Now: func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }}, compat.Newest)
	take := room.MillisOf(time.Now().Add(-time.Hour))
	waits := func(id string, started room.Millis) bool { return must(s.TakeAwaitsRestore(ctx, id, started)) }
	if !waits("maths", take) || waits("maths", room.MillisOf(time.Now().Add(time.Second))) {
		t.Error("only a take that is older than the store should wait")
	}
	saved := room.New("maths", take.Time())
	saved.Attendance.Stays = []room.Stay{{Member: "ann", Lesson: take, From: take, Until: take + 8000}}
	must(s.Upsert(ctx, "maths", func(r *room.Room) error { r.Restore(saved, time.Now(), 1); return nil }))
	if waits("maths", take) || !waits("art", take) {
		t.Error("only the restored room's take should be announced")
	}
	if ahead.Store(int64(7 * time.Hour)); waits("art", take) {
		t.Error("a take whose room never comes waits for good")
	}
}
