package bills

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// fullRelay owns 750 rooms and stands by for twice as many. Its IDs are random, so they compress badly.
func fullRelay(dir string) *Keeper {
	var rooms []room.Room
	heard, now := map[string]room.Hearing{}, time.Now()
	for i := range 3 * 750 {
		r, h, from := room.New(rand.Text(), now), room.Hearing{}, room.MillisOf(now)-room.Millis(997*i)
		for range 2 + i%2 {
			member := rand.Text()
			r.Attendance.Stays = append(r.Attendance.Stays, room.Stay{Member: member, From: from, Until: from, Opened: from})
			h.Hear(room.Span{Member: member, Role: room.Student, From: from, Until: room.MillisOf(now) + room.Millis(1+i), Listened: room.MillisOf(now) + 3000})
		}
		h.Watch(from, room.MillisOf(now))
		r.Owner = fmt.Sprint("r", i%3)
		rooms, heard[r.ID] = append(rooms, r), h
	}
	return New(Config{
		Relay: "r0", Dir: dir, Now: time.Now, HasStore: func() bool { return true },
		Rooms: func() []room.Room { return rooms }, Heard: func(id string) room.Hearing { return heard[id].Clone() },
	})
}

func TestADiskKeepsTheWholeBookAndADamagedOneGivesNoneOfIt(t *testing.T) {
	dir := t.TempDir()
	k := fullRelay(dir)
	k.note()
	k.save()
	if got := len(fullRelay(dir).entries); got != 3*750 {
		t.Errorf("the next process has %d rooms", got)
	}
	packed, _ := os.ReadFile(filepath.Join(dir, bookFile))
	packed[len(packed)/2]++
	if err := os.WriteFile(filepath.Join(dir, bookFile), packed, 0o600); err != nil || len(fullRelay(dir).entries) > 0 {
		t.Errorf("it takes a damaged book, or %v", err)
	}
}

// Ann may have been sent to wait, and let in again, while the room did not name this relay.
func TestASpanDoesNotGoOnThroughATimeInWhichItsRelayDidNotFollowTheRoom(t *testing.T) {
	for follows, want := range map[bool]int{true: 1, false: 2} {
		now, r := time.Unix(1_900_000_000, 0), room.New("maths", time.Unix(0, 0))
		held := []room.Room{r}
		k := New(Config{
			Now: func() time.Time { return now }, HasStore: func() bool { return true }, Rooms: func() []room.Room { return held },
			Heard: func(string) room.Hearing {
				return room.Hearing{Life: r.Life(), Spans: []room.Span{{Member: "ann", From: room.MillisOf(now), Until: room.MillisOf(now)}}}
			},
		})
		for i := range 4 {
			if now, held = now.Add(NoteEvery), nil; follows || i != 1 && i != 2 {
				held = []room.Room{r}
			}
			k.note()
		}
		if spans := k.Book()[0].Spans; len(spans) != want {
			t.Errorf("follows %t: it has %+v", follows, spans)
		}
	}
}

// BenchmarkBook is a full relay's work in each NoteEvery, without the disk's and the store's.
func BenchmarkBook(b *testing.B) {
	k := fullRelay("")
	var onDisk, inStore []byte
	for b.Loop() {
		k.note()
		onDisk = k.book(func(*entry) bool { return true }).Encode()
		inStore = k.book(func(e *entry) bool { return len(e.Owned) > 0 }).Encode()
	}
	b.ReportMetric(float64(len(onDisk)), "disk-bytes")
	b.ReportMetric(float64(len(inStore)), "store-bytes")
}

// alone returns a relay that holds the room in some role, and has heard Ann for a minute in which no visit was stored.
func alone(t *testing.T, hold func(*room.Room)) *relay {
	w := newWorld(t, 0)
	w.edit(hold)
	r := w.relay("a")
	r.boot()
	w.now = w.now.Add(time.Minute)
	r.hearing.Hear(room.Span{Member: "ann", From: room.MillisOf(w.start), Until: w.ms(), Listened: w.ms(), Ended: true})
	return r
}

func TestWhatAStandbyHasSavedWaitsForTheOwnersWord(t *testing.T) {
	r := alone(t, func(r *room.Room) { r.Owner, r.Standby = "b", "a" })
	r.storeBackAt = r.now.Add(time.Hour)
	for len(r.stored.Outbox.Events) == 0 && r.now.Sub(r.storeBackAt) < time.Minute {
		r.now = r.now.Add(NoteEvery)
		r.keeper.note()
		r.keeper.BillLate(t.Context())
	}
	if after := r.now.Sub(r.storeBackAt); after < room.LeaveAfter-NoteEvery || after > 2*room.LeaveAfter {
		t.Errorf("it bills her %v after the store's return", after)
	}
}

func TestAnOwnerKeepsWhatItsLessonHasForgotten(t *testing.T) {
	r := alone(t, func(r *room.Room) { r.Owner = "a" })
	r.keeper.note()
	r.hearing = room.Hearing{}
	r.keeper.note()
	if stays := r.stored.StaysAt(r.keeper.Complete(r.stored, room.Presence{}), r.now); len(stays) != 1 || stays[0].Until != r.ms() {
		t.Errorf("it has %+v", stays)
	}
}

func TestAShortStopKeepsALessonAndALongOneIsNotBilled(t *testing.T) {
	if billed := billedAroundStop(t, 8*time.Second); len(billed) != 1 {
		t.Errorf("a short one bills %+v", billed)
	}
	if billed := billedAroundStop(t, 16*time.Second); len(billed) != 2 || billed[0].Lesson == billed[1].Lesson || billed[1].From-billed[0].Until < 16_000 {
		t.Errorf("a long one bills %+v", billed)
	}
}

// billedAroundStop has Ann reload while all relays are down.
func billedAroundStop(t *testing.T, stop time.Duration) []room.Stay {
	w := newWorld(t, 0)
	ann := w.pupils[0]
	pass := func(d time.Duration, client string) {
		for step := range int(d / tick) {
			w.now = w.now.Add(tick)
			for _, r := range w.relays {
				if ann.client = client; r.keeper == nil {
					r.boot()
				}
				r.follow()
				r.upkeep(step, 4)
			}
			ann.changeAt = w.now.Add(time.Hour)
			w.act(ann, client != "")
		}
	}
	pass(time.Minute, "ann/1")
	for _, r := range w.relays {
		r.crash(true, 0)
	}
	w.now, ann.at = w.now.Add(stop), nil
	pass(10*time.Second, "ann/reloaded")
	ann.at = nil
	pass(2*time.Minute, "")
	billed, err := w.billed()
	if err != nil {
		t.Error(err)
	}
	return billed
}

// fickleStore takes books until it is told to refuse them.
type fickleStore struct {
	Store
	refusal atomic.Pointer[error]
}

func (s *fickleStore) WriteBook(context.Context, string, int64, room.Book) (int64, bool, error) {
	if err := s.refusal.Load(); err != nil {
		return 0, false, *err
	}
	return 1, true, nil
}

func (*fickleStore) WriteHeartbeat(context.Context, room.Heartbeat) error { return nil }

func (*fickleStore) Heartbeats(context.Context) (room.Heartbeats, error) {
	return room.Heartbeats{}, nil
}

func (*fickleStore) Identity() string { return "" }

func (*fickleStore) Relays(context.Context) ([]store.Relay, error) { return nil, nil }

func TestABookThatCannotBeWrittenShowsForHowLong(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		k, s := fullRelay(dir), &fickleStore{}
		all := k.config.Rooms()
		k.config.Store, k.config.Rooms = s, func() []room.Room { return all[:1] }
		k.config.Relays, k.config.Sweeps = func() int { return 3 }, func(context.Context) bool { return false }
		go k.Run(t.Context())
		expect := func(diskFails, storeFails bool) {
			t.Helper()
			time.Sleep(time.Minute + time.Second)
			if disk, store := k.Unwritten(); disk > time.Minute-2*NoteEvery != diskFails || store > time.Minute-2*NoteEvery != storeFails {
				t.Errorf("it is not on disk for %v, and not in the store for %v", disk, store)
			}
		}
		expect(false, false)
		if err := errors.Join(os.RemoveAll(dir), os.WriteFile(dir, nil, 0o600)); err != nil {
			t.Fatal(err)
		}
		expect(true, false)
		s.refusal.Store(new(errors.New("no space")))
		expect(true, true)
		if err := errors.Join(os.Remove(dir), os.Mkdir(dir, 0o700)); err != nil {
			t.Fatal(err)
		}
		s.refusal.Store(nil)
		expect(false, false)
	})
}
