package bills

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// pass runs some seconds, in which Ann is there or not.
func (w *world) pass(seconds int, there bool) {
	for range 2 * seconds {
		w.now = w.now.Add(tick)
		w.lead()
		ann := w.pupils[0]
		if ann.changeAt = w.now.Add(time.Hour); there {
			ann.client = "ann/1"
		}
		w.act(ann, there)
		for _, r := range w.relays {
			if r.keeper != nil {
				r.follow()
				r.upkeep(int(w.now.Sub(w.start)/tick), 4)
			}
		}
	}
}

// snapshot returns what puts the store back.
func (w *world) snapshot() (restore func()) {
	stored, pages, books, revisions, heartbeats := w.stored.Clone(), slices.Clone(w.pages), maps.Clone(w.books), maps.Clone(w.revisions), maps.Clone(w.heartbeats)
	return func() {
		w.stored, w.pages, w.books, w.revisions, w.heartbeats = stored, pages, books, revisions, heartbeats
	}
}

// receiver adds up bills as an application does, which drops one whose ID it has had.
type receiver map[string]time.Duration

func (r receiver) take(w *world) (total time.Duration) {
	for _, e := range w.stored.Outbox.Events {
		if id := cmp.Or(e.Name, fmt.Sprint(e.Number)); e.Type == room.LessonEnded && r[id] == 0 {
			for _, s := range e.Stays {
				r[id] += s.Until.Time().Sub(s.From.Time())
			}
		}
	}
	for length := range maps.Values(r) {
		total += length
	}
	return total
}

// The lesson lasts 30 s. One of its relays dies at 20 s, and stays down until the store has returned to a snapshot.
func TestAReturnToASnapshotBillsEachSecondOnce(t *testing.T) {
	for i := range 1 << 4 {
		inLesson, ownerDies, deadFirst, billedBefore := i&1 != 0, i&2 != 0, i&4 != 0, i&8 != 0
		t.Run(fmt.Sprintf("snapshot in the lesson %v, owner dies %v and starts first %v, billed before %v", inLesson, ownerDies, deadFirst, billedBefore), func(t *testing.T) {
			w, bills := newWorld(t, uint64(i)), receiver{}
			for _, r := range w.relays {
				r.boot()
			}
			w.pass(5, false)
			restore := w.snapshot()
			if w.pass(5, true); inLesson {
				restore = w.snapshot()
			}
			w.pass(15, true)
			dead := w.relay(w.stored.Standby)
			if ownerDies {
				dead = w.relay(w.stored.Owner)
			}
			dead.crash(true, 0)
			if w.pass(10, true); billedBefore {
				w.pass(20, false)
			}
			if sent := bills.take(w); sent > 0 != billedBefore {
				t.Fatalf("it has billed %v", sent)
			}
			others := slices.DeleteFunc(slices.Clone(w.relays), func(r *relay) bool { return r == dead })
			for _, r := range others {
				r.crash(true, 0)
			}
			restore()
			w.pupils[0].client, w.pupils[0].at, w.now = "", nil, w.now.Add(time.Minute)
			order := [][]*relay{others, {dead}}
			if deadFirst {
				slices.Reverse(order)
			}
			for _, some := range order {
				for _, r := range some {
					r.boot()
				}
				w.pass(150, false)
			}
			if total := bills.take(w); total < 26*time.Second || total > 30*time.Second {
				t.Errorf("it has billed %v", bills)
			}
			for _, r := range w.relays {
				if left := r.keeper.book(func(*entry) bool { return true }); len(left) > 0 {
					t.Errorf("%s still has %+v", r.name, left)
				}
			}
		})
	}
}

// The old book has the same spans as above, but here the store never knew of them.
func TestABookThatOutlastsTheStoreAndTheOtherDisksIsBilled(t *testing.T) {
	w := newWorld(t, 0)
	for _, r := range w.relays {
		r.boot()
	}
	w.pass(5, true)
	restore := w.snapshot()
	w.pass(15, true)
	for _, r := range w.relays {
		r.crash(r.name == w.stored.Standby, 0)
	}
	restore()
	w.pupils[0].client, w.pupils[0].at, w.now = "", nil, w.now.Add(time.Minute)
	for _, r := range w.relays {
		r.boot()
	}
	w.pass(150, false)
	if total := (receiver{}).take(w); total < 17*time.Second || total > 20*time.Second {
		t.Errorf("it has billed %v", total)
	}
}

// The snapshot has a lesson that is then ended and billed. The next begins at once, and runs until all nodes stop.
func TestALessonThatBeganJustAfterASnapshotIsNotBilledUnderTheOneBefore(t *testing.T) {
	for seed := range uint64(6) {
		w, bills := newWorld(t, seed), receiver{}
		for _, r := range w.relays {
			r.boot()
		}
		w.pass(10, true)
		restore := w.snapshot()
		w.edit((*room.Room).EndLesson)
		w.pass(3, false)
		first := bills.take(w)
		clear(w.heard)
		w.pass(30, true)
		heard := w.now.Sub(w.heard["ann"][0].Time())
		for _, r := range w.relays {
			r.crash(true, 0)
		}
		restore()
		w.pupils[0].client, w.pupils[0].at, w.now = "", nil, w.now.Add(time.Minute)
		for _, r := range w.relays {
			r.boot()
		}
		w.pass(150, false)
		if second := bills.take(w) - first; first == 0 || second < heard-NoteEvery || second > heard {
			t.Errorf("seed %d: it has billed %v, and the second lesson lasted %v", seed, bills, heard)
		}
		if i := slices.IndexFunc(w.stored.Outbox.Events, func(e room.Event) bool { return e.Further }); i >= 0 {
			t.Errorf("seed %d: it is billed as part of the first: %+v", seed, w.stored.Outbox.Events[i])
		}
	}
}

// A relay dies 5 s before the tutor ends the lesson. Another sends the bill, and all are killed up to 45 s later.
func TestALessonThatWasEndedJustBeforeAReturnToASnapshotIsBilledOnce(t *testing.T) {
	for i := range 1 << 5 {
		inLesson, ownerDies, senderFirst, stopAfter := i&1 != 0, i&2 != 0, i&4 != 0, []int{0, 5, 18, 45}[i>>3]
		t.Run(fmt.Sprintf("snapshot in the lesson %v, owner dies %v, sender starts first %v, stop after %d s", inLesson, ownerDies, senderFirst, stopAfter), func(t *testing.T) {
			w, bills := newWorld(t, uint64(i)), receiver{}
			for _, r := range w.relays {
				r.boot()
			}
			w.pass(5, false)
			restore := w.snapshot()
			if w.pass(5, true); inLesson {
				restore = w.snapshot()
			}
			w.pass(15, true)
			dead := w.relay(w.stored.Standby)
			if ownerDies {
				dead = w.relay(w.stored.Owner)
			}
			dead.crash(true, 0)
			w.pass(5, true)
			w.edit((*room.Room).EndLesson)
			for bills.take(w) == 0 {
				w.pass(1, false)
			}
			sender, sent := w.relay(w.stored.Owner), bills.take(w)
			sender.noteBills()
			w.pass(stopAfter, false)
			for _, r := range w.relays {
				r.crash(true, 0)
			}
			restore()
			w.now = w.now.Add(time.Minute)
			for _, first := range []bool{true, false} {
				for _, r := range w.relays {
					if (r == sender) == (first == senderFirst) {
						r.boot()
					}
				}
				w.pass(150, false)
			}
			if sent < 20*time.Second-NoteEvery || sent < 20*time.Second && !ownerDies || bills.take(w) != sent { // a dead owner's book is that old at most
				t.Errorf("the first bill had %v, and all are %v", sent, bills)
			}
			if left := sender.beatOnDisk.Sent; len(left) > 0 {
				t.Errorf("the disk still has %v", left)
			}
		})
	}
}

func TestABillWaitsForItsNoteButNotForAFrozenDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := Config{
			Dir: t.TempDir(), Now: time.Now, Rooms: func() []room.Room { return nil },
			HasStore: func() bool { return false }, Relays: func() int { return 1 },
		}
		k, began := New(config), time.Now()
		if k.NoteBill(t.Context(), "art/1", began); time.Since(began) != noteWithin { // nothing saves yet
			t.Errorf("it waited for %v", time.Since(began))
		}
		go k.Run(t.Context())
		now := time.Now()
		k.NoteBill(t.Context(), "maths/1", now)
		if got := New(config).untold["maths/1"]; got.Until != room.MillisOf(now) || time.Since(now) > 0 {
			t.Errorf("after %v, the next process finds %+v", time.Since(now), got)
		}
	})
}
