package bills

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// pass runs some seconds, in which Ann is there or not.
func (w *world) pass(seconds int, there bool) {
	for range 2 * seconds {
		w.step(there)
	}
}

func (w *world) step(there bool) {
	w.now = w.now.Add(tick)
	w.lead()
	ann := w.pupils[0]
	if ann.changeAt = w.now.Add(time.Hour); there {
		ann.client = "ann/1"
	}
	w.act(ann, there)
	for _, r := range w.relays {
		if r.hasStore() {
			r.follow()
		}
		if r.keeper != nil {
			r.upkeep(int(w.now.Sub(w.start)/tick), 4)
		}
	}
}

// snapshot returns what puts the store back.
func (w *world) snapshot() (restore func()) {
	then := &world{stored: w.stored, pages: w.pages, books: w.books, revisions: w.revisions, heartbeats: w.heartbeats, backlog: w.backlog, delivered: w.delivered}
	then.copyStore(then)
	return func() { w.copyStore(then) }
}

func (w *world) copyStore(from *world) {
	w.stored, w.pages, w.backlog = from.stored.Clone(), slices.Clone(from.pages), slices.Clone(from.backlog)
	w.books, w.revisions, w.heartbeats, w.delivered = maps.Clone(from.books), maps.Clone(from.revisions), maps.Clone(from.heartbeats), maps.Clone(from.delivered)
}

// stopAll kills the relays, and puts the store back. A minute passes, and the receiver is well again.
func (w *world) stopAll(restore func()) {
	for _, r := range w.relays {
		if r.keeper != nil {
			r.crash(true, 0)
		}
		r.disk.full = false
	}
	restore()
	for _, p := range w.pupils {
		p.client, p.at = "", nil
	}
	w.now = w.now.Add(time.Minute)
	w.receiverBackAt = w.now
}

// restart boots some relays, and gives them time to bill.
func (w *world) restart(relays ...*relay) {
	for _, r := range relays {
		r.boot()
	}
	w.pass(150, false)
}

// restartApart lets one relay start long before or after the others.
func (w *world) restartApart(one *relay, first bool) {
	order := [][]*relay{slices.DeleteFunc(slices.Clone(w.relays), func(r *relay) bool { return r == one }), {one}}
	if first {
		slices.Reverse(order)
	}
	w.restart(order[0]...)
	w.restart(order[1]...)
}

// total adds up a member's bills as an application does, which drops one whose ID it has had.
func (w *world) total(member string) (total time.Duration) {
	billed, _ := w.receivedStays()
	return lengthOf(member, billed)
}

func lengthOf(member string, stays []room.Stay) (total time.Duration) {
	for _, s := range stays {
		if s.Member == member {
			total += s.Until.Time().Sub(s.From.Time())
		}
	}
	return total
}

// expect checks Ann's bills and her attendance, and that nothing is left to bill.
func (w *world) expect(least, most time.Duration) {
	w.Helper()
	kept := lengthOf("ann", append(room.StaysIn(w.pages), w.stored.Attendance.Stays...))
	if total := w.total("ann"); total < least || total > most || !w.gone && (kept < least || kept > most) {
		w.Errorf("it has billed %v and stored %v, for %v to %v: %+v", total, kept, least, most, w.received)
	}
	if err := w.judge(w.receivedStays()); err != nil {
		w.Error(err)
	}
}

// inALesson is 20 s into one of Ann's. The snapshot is from before it, or from its fifth second.
func inALesson(t *testing.T, seed int, snapshotInIt bool) (w *world, restore func()) {
	w = newWorld(t, uint64(seed))
	for _, r := range w.relays {
		r.boot()
	}
	w.pass(5, false)
	restore = w.snapshot()
	if w.pass(5, true); snapshotInIt {
		restore = w.snapshot()
	}
	w.pass(15, true)
	return w, restore
}

// kill takes down the room's owner, or its standby.
func (w *world) kill(owner bool) *relay {
	dead := w.relay(w.stored.Standby)
	if owner {
		dead = w.relay(w.stored.Owner)
	}
	dead.crash(true, 0)
	return dead
}

// end is the tutor's call. It returns once the bill has been tried.
func (w *world) end() {
	w.edit((*room.Room).EndLesson)
	w.pass(3, false)
}

// The lesson lasts 30 s. One of its relays dies at 20 s, and stays down until the store has returned to a snapshot.
func TestAReturnToASnapshotBillsEachSecondOnce(t *testing.T) {
	for i := range 1 << 4 {
		inLesson, ownerDies, deadFirst, billedBefore := i&1 != 0, i&2 != 0, i&4 != 0, i&8 != 0
		t.Run(fmt.Sprintf("snapshot in the lesson %v, owner dies %v and starts first %v, billed before %v", inLesson, ownerDies, deadFirst, billedBefore), func(t *testing.T) {
			w, restore := inALesson(t, i, inLesson)
			dead := w.kill(ownerDies)
			if w.pass(10, true); billedBefore {
				w.pass(20, false)
			}
			if sent := w.total("ann"); sent > 0 != billedBefore {
				t.Fatalf("it has billed %v", sent)
			}
			w.stopAll(restore)
			w.restartApart(dead, deadFirst)
			w.expect(26*time.Second, 30*time.Second)
		})
	}
}

// The old book has the same spans as above, but here the store never knew of them.
func TestABookThatOutlastsTheStoreAndTheOtherDisksIsBilled(t *testing.T) {
	w, restore := inALesson(t, 0, true)
	for _, r := range w.relays {
		r.crash(r.name == w.stored.Standby, 0)
	}
	w.stopAll(restore)
	w.restart(w.relays...)
	w.expect(17*time.Second, 20*time.Second)
}

// The snapshot has a lesson that is then ended and billed. The next begins at once, and runs until all nodes stop.
func TestALessonThatBeganJustAfterASnapshotIsNotBilledUnderTheOneBefore(t *testing.T) {
	for seed := range 12 {
		w, _ := inALesson(t, seed/2, false)
		restore := w.snapshot()
		w.end()
		first, began := w.total("ann"), len(w.heard["ann"])
		w.pass(30, true)
		heard := w.now.Sub(w.heard["ann"][began].Time())
		w.stopAll(restore)
		for _, r := range w.relays {
			if seed%2 == 1 { // only the books show the loss
				r.disk.beat = room.Heartbeat{}
			}
		}
		w.restart(w.relays...)
		if second := w.total("ann") - first; first == 0 || second < heard-NoteEvery || second > heard {
			t.Errorf("seed %d: it has billed %+v, and the second lesson lasted %v", seed, w.received, heard)
		}
		for _, bill := range w.received {
			if bill.Events[0].Further {
				t.Errorf("seed %d: it is billed as part of the first: %+v", seed, bill)
			}
		}
	}
}

// A relay dies 5 s before the tutor ends the lesson. Another sends the bill, and all are killed up to 45 s later.
func TestALessonThatWasEndedJustBeforeAReturnToASnapshotIsBilledOnce(t *testing.T) {
	for i := range 1 << 6 {
		inLesson, ownerDies, senderFirst, refused, stopAfter := i&1 != 0, i&2 != 0, i&4 != 0, i&8 != 0, []int{0, 5, 18, 45}[i>>4]
		name := fmt.Sprintf("snapshot in the lesson %v, owner dies %v, sender starts first %v, refused %v, stop after %d s", inLesson, ownerDies, senderFirst, refused, stopAfter)
		t.Run(name, func(t *testing.T) {
			w, restore := inALesson(t, i, inLesson)
			if w.kill(ownerDies); refused {
				w.receiverBackAt = w.now.Add(time.Hour)
			}
			heard := w.now.Sub(w.heard["ann"][0].Time())
			w.pass(5, true)
			w.edit((*room.Room).EndLesson)
			for w.stored.Attendance.Started != 0 {
				w.pass(1, false)
			}
			w.pass(1+stopAfter, false)
			sender, sent := w.relay(w.stored.Owner), lengthOf("ann", w.stored.Attendance.Stays)
			if sent < heard-NoteEvery || sent < heard && !ownerDies || len(w.received) == 0 != refused { // a dead owner's book is that old at most
				t.Fatalf("the bill had %v, and the receiver has %+v", sent, w.received)
			}
			w.stopAll(restore)
			w.restartApart(sender, senderFirst)
			w.expect(sent, sent)
		})
	}
}

// The first lesson runs until the stop, and its bill waits for a relay. Meanwhile the next is billed, and its sender restarts.
func TestABillAfterAReturnToASnapshotHidesNoLostLesson(t *testing.T) {
	w, restore := inALesson(t, 0, false)
	w.stopAll(restore)
	w.restart(w.relays[:2]...)
	w.pass(10, true)
	w.end()
	second, sender := w.total("ann"), w.relay(w.stored.Owner)
	if second == 0 || second > 10*time.Second {
		t.Fatalf("it has billed %v before the last relay started", second)
	}
	sender.crash(true, 0)
	w.restart(sender)
	w.restart(w.relays[2])
	w.expect(second+16*time.Second, second+20*time.Second)
}

// The disks take nothing from just before the lesson's end, or return to that time with the store.
func TestABillThatNoDiskHasIsNotRepeatedAfterAReturnToASnapshot(t *testing.T) {
	for _, inLesson := range []bool{false, true} {
		w, restore := inALesson(t, 0, inLesson)
		for _, r := range w.relays {
			r.disk.full = true
		}
		w.end()
		sent := w.total("ann")
		w.stopAll(restore)
		if w.restart(w.relays...); sent == 0 || w.total("ann") != sent || len(w.received) != 1 {
			t.Errorf("the first bill had %v, and all are %+v", sent, w.received)
		}
	}
}

// Ann leaves for good 25 s into a lesson that Bob keeps running until the stop.
func TestAVisitThatEndedInARunningLessonOutlastsAReturnToASnapshot(t *testing.T) {
	for _, inLesson := range []bool{false, true} {
		w, restore := inALesson(t, 0, inLesson)
		bob := w.pupils[1]
		for second := range 45 {
			bob.client, bob.changeAt = bob.id+"/1", w.now.Add(time.Hour)
			w.act(bob, true)
			w.pass(1, second < 5)
		}
		w.stopAll(restore)
		w.restart(w.relays...)
		if w.expect(21*time.Second, 25*time.Second); w.total("bob") < 35*time.Second || len(w.received) != 1 {
			t.Errorf("it has billed %+v", w.received)
		}
	}
}

// The owner is cut off, serves Ann for 20 s more, and dies. The others bill the lesson without that time.
func TestTimeThatOnlyADeadRelayHeardOutlastsAReturnToASnapshot(t *testing.T) {
	for i := range 1 << 3 {
		inLesson, deadFirst, gone := i&1 != 0, i&2 != 0, i&4 != 0
		w, restore := inALesson(t, i, inLesson && !gone)
		dead, ann := w.relay(w.stored.Owner), w.pupils[0]
		dead.healsAt, ann.client, ann.at = w.now.Add(time.Hour), "", nil
		for range 20 {
			dead.hear(ann)
			w.pass(1, false)
		}
		dead.crash(true, 0)
		if w.pass(20, false); w.total("ann") == 0 || w.total("ann") > 20*time.Second {
			t.Fatalf("it has billed %+v", w.received)
		}
		w.stopAll(restore)
		dead.healsAt, w.gone = w.now, gone
		w.restartApart(dead, deadFirst)
		w.expect(34*time.Second, 40*time.Second)
	}
}

// The room, or only its booking, is younger than the snapshot. Its lesson runs until the stop, or has a bill that was refused.
func TestABillOfLostHistoryHasItsOwnIDAndMetadata(t *testing.T) {
	for i := range 1 << 2 {
		ended, gone := i&1 != 0, i&2 != 0
		w, restore := inALesson(t, i, false)
		w.edit(func(r *room.Room) { r.Metadata = `{"booking":2}` })
		w.pass(4, true)
		id := fmt.Sprint(w.stored.Outbox.Lesson, "_end")
		if w.receiverBackAt = w.now.Add(time.Hour); ended {
			w.end()
		}
		w.stopAll(restore)
		w.gone = gone
		w.restart(w.relays...)
		if w.expect(20*time.Second, 24*time.Second); w.received[id].Metadata != `{"booking":2}` {
			t.Errorf("%s is not among %+v", id, w.received)
		}
	}
}

// The lesson's bill is refused until the stop. A relay that had no part in it starts first, and gets the room's next lesson.
func TestARelayThatWasIdleSeesAReturnToASnapshot(t *testing.T) {
	w, restore := inALesson(t, 0, true)
	w.pass(40, true)
	w.receiverBackAt = w.now.Add(time.Hour)
	w.end()
	idle := w.relays[slices.IndexFunc(w.relays, func(r *relay) bool { return len(r.disk.lines) == 0 })]
	w.stopAll(restore)
	idle.boot()
	w.pass(10, true)
	w.end()
	w.restart(slices.DeleteFunc(slices.Clone(w.relays), func(r *relay) bool { return r == idle })...)
	w.expect(64*time.Second, 70*time.Second)
}

// Bob watches Ann's lesson, whose booking changes in it. All of that is younger than the snapshot, and runs until the stop.
func TestALessonOfLostHistoryComesBackWithItsWatchersJoinsAndBookings(t *testing.T) {
	w, restore := inALesson(t, 0, false)
	bob, started := w.pupils[1], w.stored.Attendance.Started
	w.edit(func(r *room.Room) { r.Metadata = `{"booking":2}`; _ = r.SetMember(bob.id, "", room.Observer) })
	w.edit(func(r *room.Room) { r.AddClients([]string{"bob/1"}) })
	joined := w.ms()
	for range 20 {
		w.now = w.now.Add(tick)
		bob.client, bob.at, bob.changeAt = "bob/1", w.relay(w.stored.Owner), w.now.Add(time.Hour)
		w.act(bob, true)
		w.pass(1, true)
	}
	w.stopAll(restore)
	w.restart(w.relays...)
	billed, _ := w.receivedStays()
	if len(billed) != 2 || billed[1].From != joined || billed[1].Role != room.Observer || w.total(bob.id) < 25*time.Second {
		t.Errorf("he joined at %d, and it bills %+v", joined, billed)
	}
	labels := map[room.EventType]string{}
	for _, b := range w.backlog {
		for _, e := range b.Events {
			if e.Lesson == started {
				labels[e.Type] = "is " + b.PastMetadata.Of(e, b.Metadata)
			}
		}
	}
	if labels[room.LessonStarted] != "is " || labels[room.LessonEnded] != `is {"booking":2}` {
		t.Errorf("the metadata are %q", labels)
	}
}

// The snapshot has a lesson that is then billed, and the next runs until the stop. The operator changes releases in that stop.
func TestBooksShowALessonOfLostHistoryToEitherRelease(t *testing.T) {
	w, restore := inALesson(t, 0, true)
	w.end()
	first := w.total("ann")
	w.pass(30, true)
	number := w.stored.Outbox.Lesson
	w.stopAll(restore)
	for _, r := range w.relays {
		for i, e := range r.disk.book {
			if e.Lesson != number || e.Checked == 0 {
				t.Errorf("release 0.7 would not see lesson %d in %+v", number, e)
			}
			r.disk.book[i].Life, r.disk.book[i].Lessons = room.Life{}, nil
		}
		r.disk.lines = nil
	}
	w.restart(w.relays...)
	if second := lengthOf("ann", w.received[fmt.Sprint(number, "_end")].Events[0].Stays); second < 26*time.Second || w.total("ann") != first+second {
		t.Errorf("from that release's books it bills %+v", w.received)
	}
}
