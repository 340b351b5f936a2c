package bills

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// restartWary is restart for relays that know who is down. It returns what they have found doubtful, also later.
func (w *world) restartWary(doubtful *[]room.Span, relays ...*relay) {
	for _, r := range relays {
		r.boot()
		r.keeper.stop = math.MaxInt64
		r.keeper.config.IsAlive = func(name string) bool { return w.relay(name).keeper != nil }
		r.keeper.config.Doubted = func(e room.Entry) { *doubtful = append(*doubtful, e.Spans...) }
	}
	w.pass(150, false)
}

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
	var doubtful []room.Span
	w.restartWary(&doubtful, blind)
	w.restartWary(&doubtful, slices.DeleteFunc(slices.Clone(w.relays), func(r *relay) bool { return r == blind })...)
	if total := w.total("ann"); sent < 35*time.Second || total != sent {
		t.Errorf("it had billed %v, and now %v", sent, total)
	}
	// The receiver could as well have had only the second bill, which has no length.
	if len(doubtful) != 1 || doubtful[0].Until.Time().Sub(doubtful[0].From.Time()) < sent-time.Second {
		t.Errorf("%+v is doubtful", doubtful)
	}
}

// The same bytes, after a power cut.
func TestLateTimeFromBeforeAStopIsBilledOnceEveryRelayHasStarted(t *testing.T) {
	w, _ := inALesson(t, 0, false)
	standby := w.relay(w.stored.Standby)
	w.stopAll(func() { clear(w.books); clear(w.revisions) })
	w.edit(func(r *room.Room) { r.Release() })
	var doubtful []room.Span
	if w.restartWary(&doubtful, standby); len(w.received) != 1 || w.total("ann") > 0 {
		t.Errorf("it has billed %+v with two relays down", w.received)
	}
	w.restartWary(&doubtful, slices.DeleteFunc(slices.Clone(w.relays), func(r *relay) bool { return r == standby })...)
	if w.expect(17*time.Second, 20*time.Second); len(doubtful) > 0 {
		t.Errorf("%+v is doubtful", doubtful)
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
	if w.restartWary(new([]room.Span), standby); w.total("ann") < 17*time.Second {
		t.Errorf("it has billed %+v", w.received)
	}
}
