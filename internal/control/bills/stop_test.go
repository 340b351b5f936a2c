package bills

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// The standby dies just before the snapshot, with more of the lesson than the store has. It is the first to start again.
func TestARelayThatCannotSeeAReturnToASnapshotBillsNothingTwice(t *testing.T) {
	w, _ := inALesson(t, 0, false)
	blind := w.kill(false)
	clear(w.books)
	clear(w.revisions)
	restore := w.snapshot()
	w.pass(20, true)
	w.end()
	sent := w.total("ann")
	w.stopAll(restore)
	w.edit(func(r *room.Room) { r.Release() }) // as the first node does, for a room whose relays are dead
	w.restart(blind)
	w.restart(slices.DeleteFunc(slices.Clone(w.relays), func(r *relay) bool { return r == blind })...)
	if total := w.total("ann"); sent < 35*time.Second || total != sent {
		t.Errorf("it had billed %v, and now %v", sent, total)
	}
	// The receiver could as well have had only the second bill, which has no length.
	if len(w.doubtful) != 1 || w.doubtful[0].Until.Time().Sub(w.doubtful[0].From.Time()) < sent-time.Second {
		t.Errorf("%+v is doubtful", w.doubtful)
	}
}

// The same bytes, after a power cut.
func TestLateTimeFromBeforeAStopIsBilledOnceEveryRelayHasStarted(t *testing.T) {
	w, _ := inALesson(t, 0, false)
	standby := w.relay(w.stored.Standby)
	w.stopAll(func() { clear(w.books); clear(w.revisions) })
	w.edit(func(r *room.Room) { r.Release() })
	if w.restart(standby); len(w.received) != 1 || w.total("ann") > 0 {
		t.Errorf("it has billed %+v with two relays down", w.received)
	}
	w.restart(slices.DeleteFunc(slices.Clone(w.relays), func(r *relay) bool { return r == standby })...)
	if w.expect(17*time.Second, 20*time.Second); len(w.doubtful) > 0 {
		t.Errorf("%+v is doubtful", w.doubtful)
	}
}

// A relay that is down holds up nothing while another has run all along.
func TestOneRelaysRestartWaitsForNoOther(t *testing.T) {
	w, _ := inALesson(t, 0, false)
	owner, standby := w.relay(w.stored.Owner), w.relay(w.stored.Standby)
	owner.crash(false, time.Hour)
	standby.crash(true, 0)
	clear(w.books)
	clear(w.revisions)
	w.pupils[0].client, w.pupils[0].at, w.now = "", nil, w.now.Add(time.Minute)
	w.edit(func(r *room.Room) { r.Release() })
	if w.restart(standby); w.total("ann") < 17*time.Second {
		t.Errorf("it has billed %+v", w.received)
	}
}

// The lesson is billed, every disk is lost, and the next lesson begins 8 s after the snapshot.
func TestAQuickReturnToASnapshotWithNoDiskLosesNoLaterTime(t *testing.T) {
	w, _ := inALesson(t, 0, false)
	restore := w.snapshot()
	w.end()
	sent := w.total("ann")
	for _, r := range w.relays {
		r.crash(false, 0)
	}
	restore()
	w.now = w.now.Add(5 * time.Second)
	for _, r := range w.relays {
		r.boot()
	}
	next := w.pupils[1]
	next.client, next.changeAt = next.id+"/1", w.now.Add(time.Hour)
	for range 60 {
		w.act(next, true)
		w.step(false)
	}
	w.act(next, false)
	if w.pass(150, false); w.total("ann") != sent || w.total(next.id) < 27*time.Second {
		t.Errorf("the receiver has %+v", w.received)
	}
}
