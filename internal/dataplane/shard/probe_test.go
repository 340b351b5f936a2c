package shard

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
)

func TestALullIsNoSilenceAndEndsWithTheNextPacket(t *testing.T) {
	r := newRig(t, 1)
	a, b := r.pair(r.room(false))
	r.hears(b, a)
	s := b.session
	r.until("the end of what a has said", func() bool { return a.session.SinceMedia() > 100*time.Millisecond })
	s.shard.call(func() {
		s.lulled = true
		s.fedBack.Store(int64(udp.Now() + time.Hour))
	})
	if contact, carried := s.Contact(); !carried || contact.SinceFeedback != 0 || contact.SinceAny != 0 {
		t.Fatalf("in a lull: %+v", contact)
	}
	r.hears(b, a)
	if contact, _ := s.Contact(); contact.SinceFeedback <= 0 {
		t.Errorf("after a packet: %+v", contact)
	}
}
