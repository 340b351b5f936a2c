package store

import (
	"time"

	"github.com/brightbay/brightrelay/internal/platform/perkey"
)

const (
	// maxInLine is more changes of one room than get their turn within maxQueueWait. It leaves most of a node's calls to other rooms.
	maxInLine = 1024
	// A node near the store's leader can write a room again before another has heard of the last
	// write, and so would win every swap. After maxStreak changes in a row, which is more than a
	// class makes, it rests for as long as restChanges take. A far node needs four for two tries.
	maxStreak   = 12
	restChanges = 6
)

// turn lets one node's changes of a room go one at a time. Its people join all at
// once, and each swap that lost to another would cost a write and a read in vain.
type turn struct {
	gate  chan struct{}
	since time.Time // when the streak began
	// streak counts the changes in a row that have had to wait. Like since, it belongs to the gate's holder.
	streak int
}

const errRoomBusy UnavailableError = "this room has more changes than it can take"

type turns struct{ byRoom perkey.Shared[string, *turn] }

// take waits for a room's turn, unless its line is full or giveUp is closed. Pass must follow.
func (ts *turns) take(id string, giveUp <-chan struct{}) (pass func(), ok bool) {
	t, done, ok := ts.byRoom.Use(id, &turn{gate: make(chan struct{}, 1)}, maxInLine)
	if !ok {
		return nil, false
	}
	if !t.take(giveUp) {
		done()
		return nil, false
	}
	return func() { t.pass(done) }, true
}

// take reports whether the turn came before giveUp was closed.
func (t *turn) take(giveUp <-chan struct{}) bool {
	select {
	case t.gate <- struct{}{}:
		t.streak = 0
	default:
		if !enter(t.gate, giveUp) {
			return false
		}
	}
	if t.streak == 0 {
		t.since = time.Now()
	}
	t.streak++
	return true
}

func (t *turn) pass(done func()) {
	free := func() { <-t.gate; done() }
	if t.streak < maxStreak {
		free()
		return
	}
	t.streak = 0
	time.AfterFunc(min(time.Since(t.since)/maxStreak*restChanges, maxQueueWait/2), free)
}

func enter(gate chan<- struct{}, giveUp <-chan struct{}) bool {
	select {
	case gate <- struct{}{}:
		return true
	case <-giveUp:
		return false
	}
}
