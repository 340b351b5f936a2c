package bills

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// BenchmarkNoteBill times the wait of bills that leave one node at a steady rate, once its disk has as many notes as it keeps.
func BenchmarkNoteBill(b *testing.B) {
	for _, perSecond := range []int{20, 810} { // one of 40 relays at the peak, and all of the peak
		b.Run(fmt.Sprint(perSecond, " a second"), func(b *testing.B) {
			k := New(Config{Dir: b.TempDir(), Now: time.Now, Rooms: func() []room.Room { return nil }, HasStore: func() bool { return false }, Relays: func() int { return 1 }})
			outbox := func(i int) string { return fmt.Sprintf("lesson-%08d/0123456789abcdef", i) }
			kept := perSecond * int(noteLasts/time.Second)
			for i := range kept {
				k.addBill(outbox(i), 1)
			}
			ctx, stop := context.WithCancel(b.Context())
			var running, bills sync.WaitGroup
			running.Go(func() { k.Run(ctx) })
			waits, due := make([]time.Duration, b.N), time.Tick(time.Second/time.Duration(perSecond))
			for i := range b.N {
				<-due
				bills.Go(func() {
					began := time.Now()
					k.NoteBill(ctx, outbox(i%kept), began)
					waits[i] = time.Since(began)
				})
			}
			bills.Wait()
			stop()
			running.Wait()
			slices.Sort(waits)
			b.ReportMetric(waits[b.N/2].Seconds()*1000, "median-ms")
			b.ReportMetric(waits[b.N*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

// noteBills is what a relay's sender does before each bill of the record.
func (r *relay) noteBills() {
	for _, e := range r.stored.Outbox.Events {
		if e.Type == room.LessonEnded {
			r.keeper.addBill(r.stored.OutboxName(), e.At)
			r.beatOnDisk.Sent = maps.Clone(r.keeper.sent)
		}
	}
}

// inALesson is 20 s into one that began after the snapshot.
func inALesson(t *testing.T) (w *world, stopAndRestore func()) {
	w = newWorld(t, 0)
	boot(w.relays...)
	w.pass(5, false)
	restore := w.snapshot()
	w.pass(20, true)
	return w, func() {
		for _, r := range w.relays {
			r.crash(true, 0)
		}
		restore()
		w.pupils[0].client, w.pupils[0].at, w.now = "", nil, w.now.Add(time.Minute)
	}
}

func boot(relays ...*relay) {
	for _, r := range relays {
		r.boot()
	}
}

// The first lesson runs until the stop, and its bill waits for a relay. Meanwhile the next is billed, and its sender restarts.
func TestTheNoteOfABillAfterAReturnToASnapshotHidesNoLostLesson(t *testing.T) {
	w, stopAndRestore := inALesson(t)
	stopAndRestore()
	late, bills := w.relays[slices.IndexFunc(w.relays, func(r *relay) bool { return !slices.Contains(w.stored.Relays(), r.name) })], receiver{}
	late.beatOnDisk.At = room.MillisOf(w.now.Add(-time.Minute)) // the last to stop, so it notices a rollback of its own
	boot(slices.DeleteFunc(slices.Clone(w.relays), func(r *relay) bool { return r == late })...)
	w.pass(20, false)
	w.pass(10, true)
	w.edit((*room.Room).EndLesson)
	w.pass(3, false)
	second, sender := bills.take(w), w.relay(w.stored.Owner)
	sender.noteBills()
	sender.crash(true, 0)
	sender.boot()
	w.pass(5, false)
	late.boot()
	w.pass(150, false)
	if first := bills.take(w) - second; second == 0 || second > 10*time.Second || first < 16*time.Second || first > 20*time.Second {
		t.Errorf("it has billed %v, of which %v before the last relay started", bills, second)
	}
}

func TestABillThatTheReceiverRefusedOutlastsAReturnToASnapshot(t *testing.T) {
	w, stopAndRestore := inALesson(t)
	w.edit((*room.Room).EndLesson)
	w.pass(1, false)
	refused := receiver{}.take(w)
	w.relay(w.stored.Owner).noteBills()
	stopAndRestore()
	boot(w.relays...)
	w.pass(150, false)
	knownbug.Over(t, "undelivered-bill-lost-with-a-snapshot", "the unbilled time", refused-receiver{}.take(w), NoteEvery, refused)
}

// The disks take nothing from just before the lesson's end.
func TestABillFromAFullDiskIsNotRepeatedAfterAReturnToASnapshot(t *testing.T) {
	w, stopAndRestore := inALesson(t)
	books, heartbeats, bills := map[*relay]room.Book{}, map[*relay]savedHeartbeat{}, receiver{}
	for _, r := range w.relays {
		books[r], heartbeats[r] = r.disk, r.beatOnDisk
	}
	w.edit((*room.Room).EndLesson)
	w.pass(3, false)
	sent := bills.take(w)
	w.relay(w.stored.Owner).noteBills()
	stopAndRestore()
	for _, r := range w.relays {
		r.disk, r.beatOnDisk = books[r], heartbeats[r]
	}
	boot(w.relays...)
	w.pass(150, false)
	knownbug.Over(t, "full-disk-bills-twice-after-a-snapshot", "the time that is billed again", bills.take(w)-sent, 0, sent)
}

// Ann leaves for good 20 s into a lesson that Bob keeps running until the stop.
func TestAVisitThatEndedInARunningLessonOutlastsAReturnToASnapshot(t *testing.T) {
	w, stopAndRestore := inALesson(t)
	ann, bob := w.pupils[0], w.pupils[1]
	pass := func(seconds int, annIsThere bool) {
		for range seconds {
			bob.client, bob.changeAt = bob.id+"/1", w.now.Add(time.Hour)
			w.act(bob, true)
			w.pass(1, annIsThere)
		}
	}
	pass(5, true)
	pass(40, false)
	stopAndRestore()
	boot(w.relays...)
	w.pass(150, false)
	billed := map[string]time.Duration{}
	for _, e := range w.stored.Outbox.Events {
		for _, s := range e.Stays {
			if e.Type == room.LessonEnded {
				billed[s.Member] += s.Until.Time().Sub(s.From.Time())
			}
		}
	}
	if billed[bob.id] < 35*time.Second {
		t.Fatalf("it has billed %v", billed)
	}
	knownbug.Over(t, "ended-visit-lost-with-a-snapshot", "Ann's unbilled time", 25*time.Second-billed[ann.id], 4*time.Second, 25*time.Second)
}
