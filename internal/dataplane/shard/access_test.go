package shard

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/control/capacity"
	"github.com/brightbay/brightrelay/internal/media"
)

func TestAWatcherCountsOnlyForWhatItIsSent(t *testing.T) {
	r := newRig(t, 1)
	room := r.room(false)
	a, b := r.pair(room)
	room.sessions[1].SetAccess(media.Access{Watcher: true})
	r.hears(b, a)
	if booked, streams := r.engine.placement.booked(), r.engine.Status()[0].Streams; booked != (capacity.Lessons{Streams: 4, People: 2}) || streams != 1 {
		t.Errorf("%+v are booked, and %d streams run", booked, streams)
	}
	if room.Close(); r.engine.placement.booked() != (capacity.Lessons{}) || r.engine.Status()[0].Streams != 0 {
		t.Errorf("the closed room leaves %+v", r.engine.Status())
	}
}
