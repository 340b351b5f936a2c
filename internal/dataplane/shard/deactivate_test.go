package shard

import (
	"testing"
	"time"
)

func TestADeactivatedRoomSendsNothingAndGoesOnFromItsIndexes(t *testing.T) {
	r := newRig(t, 1)
	room := r.room(false)
	a, b := r.pair(room)
	for range 3 {
		r.hears(b, a)
		sender := func() (sender any) {
			room.shard.call(func() { sender = b.session.sender })
			return sender
		}
		before := sender()
		room.Deactivate("another")
		time.Sleep(20 * time.Millisecond) // for what was on its way
		b.poll()
		received, dropped := b.audioReceived, r.counted(DroppedInactive)
		r.until("a's sound to be dropped", func() bool {
			a.speak()
			return r.counted(DroppedInactive) > dropped+20
		})
		if status := r.engine.Status()[0]; b.audioReceived != received || status.Streams != 0 {
			t.Fatalf("a standby sent %d packets, and has %d streams", b.audioReceived-received, status.Streams)
		}
		if room.Activate(); sender() != before {
			t.Fatal("a second sender for one key would repeat its RTCP indexes")
		}
	}
	r.hears(b, a)
}
