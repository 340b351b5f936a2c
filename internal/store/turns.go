package store

import (
	"hash/crc32"
	"time"
)

const (
	// turnCount is far above the changes in flight, so that rooms seldom share a turn.
	turnCount = 4096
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

type turns []turn

func newTurns() turns {
	t := make(turns, turnCount)
	for i := range t {
		t[i].gate = make(chan struct{}, 1)
	}
	return t
}

func (t turns) of(id string) *turn { return &t[crc32.ChecksumIEEE([]byte(id))%turnCount] }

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

func (t *turn) pass() {
	if t.streak < maxStreak {
		<-t.gate
		return
	}
	t.streak = 0
	time.AfterFunc(min(time.Since(t.since)/maxStreak*restChanges, maxQueueWait/2), func() { <-t.gate })
}

func enter(gate chan<- struct{}, giveUp <-chan struct{}) bool {
	select {
	case gate <- struct{}{}:
		return true
	case <-giveUp:
		return false
	}
}
