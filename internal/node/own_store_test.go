package node

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestANodeWithItsOwnStoreInARelaysPlaceStops(t *testing.T) {
	t.Parallel()
	s, peer := newSite(t), freeAddress(t)
	first := s.start("first")
	s.start("second", "--peer-listen", peer).stop()
	makeRoom(t, first.api, "maths", "ann")
	s.store = "second=" + freeAddress(t)
	lone := s.launch("second", "--peer-listen", peer)
	select {
	case <-lone.done:
	case <-time.After(patience):
		t.Fatal("it serves its own empty store")
	}
	if !strings.Contains(fmt.Sprint(lone.err), "--store-members") {
		t.Errorf("it ended with %v", lone.err)
	}
	eventually(t, "the cluster's room", func(ctx context.Context) error { _, err := first.api.Token(ctx, "maths", "ann", 0); return err })
}

func TestOnePeerWithItsOwnStoreDoesNotEndARelayWhoseStoreIsDown(t *testing.T) {
	t.Parallel()
	s, peer := newSite(t), freeAddress(t)
	first := s.start("first")
	s.start("second", "--peer-listen", peer).stop()
	third := s.start("third")
	first.stop()
	s.store = "second=" + freeAddress(t)
	s.start("second", "--peer-listen", peer)
	select {
	case <-third.done:
		t.Fatal(third.err)
	case <-time.After(4 * time.Second): // its store has then been silent for longer than a call may take
	}
}
