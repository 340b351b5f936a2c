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
	s.deregisters = true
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

func TestTheReturnOfAnEarlierStoreOfOneEndsThatNodeAndNotTheRebuiltStore(t *testing.T) {
	t.Parallel()
	s, disk, peers := newSite(t), t.TempDir(), []string{freeAddress(t), freeAddress(t)}
	earlier := s.store
	first := s.start("first", "--data-dir", disk)
	s.start("second", "--peer-listen", peers[0]).stop()
	s.start("third", "--peer-listen", peers[1]).stop()
	first.stop()

	s.store = "second=" + freeAddress(t)
	rebuilt := s.start("second", "--peer-listen", peers[0])
	makeRoom(t, rebuilt.api, "maths", "ann")
	later := s.store
	s.store = earlier
	first = s.launch("first", "--data-dir", disk)
	s.store = later
	select {
	case <-rebuilt.done:
		t.Fatal(rebuilt.err)
	case <-first.done:
		t.Fatalf("on one node's word: %v", first.err)
	case <-time.After(5 * time.Second):
	}
	s.start("third", "--peer-listen", peers[1])
	select {
	case <-rebuilt.done:
		t.Fatal(rebuilt.err)
	case <-first.done:
	case <-time.After(patience):
		t.Fatal("the earlier store goes on")
	}
	if !strings.Contains(fmt.Sprint(first.err), "rebuilt") {
		t.Errorf("it ended with %v", first.err)
	}
}

func TestRelaysThatAreReusedInAnotherClusterDoNotEndTheFirst(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	first, second := s.start("first"), s.start("second")
	reused := map[string]string{"a": freeAddress(t), "b": freeAddress(t), "c": freeAddress(t)}
	for name, peer := range reused {
		s.start(name, "--peer-listen", peer).stop()
	}
	s.store = "other=" + freeAddress(t)
	s.start("other")
	for name, peer := range reused {
		s.start(name, "--peer-listen", peer)
	}
	select {
	case <-first.done:
		t.Fatal(first.err)
	case <-second.done:
		t.Fatal(second.err)
	case <-time.After(5 * time.Second):
	}
	second.stop() // To the first, that is like a stall.
	select {
	case <-first.done:
		t.Fatal(first.err)
	case <-time.After(2 * time.Second):
	}
}
