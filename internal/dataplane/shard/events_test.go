package shard

import (
	"testing"
	"time"
)

func TestARoomThatIsSlowToTakeItsEventsDelaysNoOther(t *testing.T) {
	r := newRig(t, 1)
	for i := range 2 {
		room, taken := r.room(false), make(chan struct{})
		takeSlowly := func(Event) { close(taken); <-t.Context().Done() }
		(&Session{shard: room.shard, room: room, config: SessionConfig{OnEvent: takeSlowly}}).emit(Event{})
		select {
		case <-taken:
		case <-time.After(30 * time.Second):
			t.Fatalf("the event of room %d has not come", i)
		}
	}
}
