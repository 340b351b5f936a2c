package shard

import (
	"testing"
	"time"
)

func TestARoomThatIsSlowToTakeItsEventsDelaysNoOther(t *testing.T) {
	r, taken := newRig(t, 1), make(chan struct{})
	for _, take := range []func(Event){func(Event) { <-t.Context().Done() }, func(Event) { close(taken) }} {
		room := r.room(false)
		(&Session{shard: room.shard, room: room, config: SessionConfig{OnEvent: take}}).emit(Event{})
	}
	select {
	case <-taken:
	case <-time.After(time.Minute):
		t.Error("the second room's event has not come")
	}
}
