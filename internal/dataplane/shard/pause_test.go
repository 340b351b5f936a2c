package shard

import (
	"net/netip"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
)

// The core may have held the packet for all of its LongestHold.
func TestAPacketThatSatOutAPauseInTheOutboxDoesNotLeave(t *testing.T) {
	r := newRig(t, 1)
	s, receiver := r.engine.shards[0], r.socket()
	queue := func(text string, pause time.Duration) {
		s.call(func() {
			s.send([]byte(text), netip.Addr{}, receiver.Addr(), 0)
			time.Sleep(pause)
		})
	}
	queue("stale", PacketLifetime-media.LongestHold)
	r.until("a fresh packet", func() bool {
		queue("fresh", 0)
		got := receiver.Receive(r.inbox)
		if len(got) > 0 && string(got[0].Data) != "fresh" {
			t.Fatal("it left after the pause")
		}
		return len(got) > 0
	})
}
