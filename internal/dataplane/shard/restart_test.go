package shard

import (
	"errors"
	"testing"
)

func TestAPublisherWhoseNumberingRestartsIsToldToReconnect(t *testing.T) {
	r := newRig(t, 1)
	a, b := r.pair(r.room(false))
	a.audioIndex = 20_000
	r.hears(b, a)
	a.audioIndex = 100
	r.until("the end of the session", func() bool {
		a.speak()
		return len(a.events) > 0
	})
	if event := <-a.events; !errors.Is(event.Err, ErrDesynced) || len(b.events) > 0 {
		t.Errorf("the publisher got %+v, and the listener %d events", event, len(b.events))
	}
}
