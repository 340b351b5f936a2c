package store_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// runCopy starts a second store from a copy of the disk of a store of one.
func runCopy(t *testing.T, c *storetest.Cluster) *storetest.Cluster {
	other := storetest.NewCluster(t, 1)
	other.Stop(0)
	bringBack(t, other.Dir(0), copyDisk(t, c, 0))
	other.Start(0)
	other.AwaitReady()
	return other
}

func TestOneEndpointFromASnapshotAnswersNoNodeThatStarts(t *testing.T) {
	t.Parallel()
	for name, copied := range map[string]struct {
		cluster uint64
		members []uint64
		writes  int
	}{
		"behind, with the same cluster ID":   {},
		"ahead, with another":                {cluster: 7, writes: 100},
		"ahead, and forced to run alone":     {members: []uint64{1}, writes: 100},
		"ahead, and forced into a new three": {members: []uint64{1, 8, 9}, writes: 100},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := storetest.NewCluster(t, 1)
			put(t, c.Stores[0], "saved", "old", "")
			stale := runCopy(t, c)
			var saved room.Room
			for range 30 {
				saved = put(t, c.Stores[0], "saved", "new", "")
			}
			for i := range copied.writes {
				put(t, stale.Stores[0], fmt.Sprint("foreign", i), "", "")
			}
			lone := listing(1, 2, 3)
			if lone.cluster.Store(copied.cluster); copied.members != nil {
				lone.members.Store(&copied.members)
			}
			addresses := []string{lone.serve(t, stale), listing(1, 2, 3).serve(t, c), listing(1, 2, 3).serve(t, c)}
			for _, firstCall := range []func(*store.Store){
				func(s *store.Store) {
					if got := get(t, s, "saved"); got.Owner != "new" {
						t.Errorf("it reads %+v", got)
					}
				},
				func(s *store.Store) { holdsOnly(t, s, saved) },
				func(s *store.Store) { put(t, s, "later", "", ""); get(t, c.Stores[0], "later") },
			} {
				s := external(t, addresses...)
				s.PreferEndpoint(0)
				if firstCall(s); len(s.Failed()) > 0 {
					t.Fatal(<-s.Failed())
				}
			}
		})
	}
}

func TestAnEtcdFromASnapshotEndsANodeWhateverItsRevision(t *testing.T) {
	t.Parallel()
	c, f := storetest.NewCluster(t, 1), &front{}
	s := external(t, f.serve(t, c))
	put(t, s, "room", "", "")
	f.cluster.Store(7)
	eventually(t, "a failure", func() bool {
		if _, err := s.Get(t.Context(), "room"); !errors.Is(err, store.ErrUnavailable) {
			t.Fatalf("got %v", err)
		}
		return len(s.Failed()) > 0
	})
}

func listing(members ...uint64) *front {
	f := &front{}
	f.members.Store(&members)
	return f
}

// switchboard passes connections on to an address. Giving it another ends them, as a restart does.
func switchboard(t *testing.T, first string) (address string, restartAs func(string)) {
	var mu sync.Mutex
	var open []net.Conn
	listener, to := listen(t), first
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			mu.Lock()
			if far, err := net.Dial("tcp", to); err == nil {
				open = append(open, near, far)
				go func() { _, _ = io.Copy(far, near); far.Close() }()
				go func() { _, _ = io.Copy(near, far); near.Close() }()
			}
			mu.Unlock()
		}
	}()
	return listener.Addr().String(), func(next string) {
		mu.Lock()
		defer mu.Unlock()
		for _, conn := range open {
			conn.Close()
		}
		open, to = nil, next
	}
}

func TestOneEndpointFromACopyWithTheSameClusterIDAndALaterRevision(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	put(t, c.Stores[0], "saved", "old", "")
	stale := runCopy(t, c)
	put(t, c.Stores[0], "saved", "new", "")
	for range 30 {
		put(t, stale.Stores[0], "foreign", "", "")
	}
	lone, others := listing(1), listing(1, 2, 3)
	first, restartAs := switchboard(t, listing(1, 2, 3).serve(t, c))
	second, _ := switchboard(t, others.serve(t, c))
	third, _ := switchboard(t, second)
	s := external(t, first, second, third)
	storetest.AwaitReady(t, s)
	others.cut.Store(true)
	get(t, s, "saved") // so the first endpoint has been believed

	restartAs(lone.serve(t, stale))
	if got, err := s.Get(t.Context(), "saved"); !errors.Is(err, store.ErrUnavailable) {
		t.Errorf("while only the copy answers, it reads %+v, %v", got, err)
	}
	others.cut.Store(false)
	s.PreferEndpoint(0)
	if got := get(t, s, "saved"); got.Owner != "new" || len(s.Failed()) > 0 {
		t.Errorf("it reads %+v", got)
	}
}

func TestANodeFollowsAnEtcdWhoseMembersAreAllReplaced(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	address, restartAs := switchboard(t, listing(1, 2, 3).serve(t, c))
	s := external(t, address)
	put(t, s, "room", "", "")
	restartAs(listing(4, 5, 6).serve(t, c))
	patiently(t, func() (room.Room, error) { return s.Get(t.Context(), "room") })
}

func TestANodeFollowsMembersThatMoveOneByOneAndNamesOneThatIsForced(t *testing.T) {
	t.Parallel()
	c, stays, moved := storetest.NewCluster(t, 1), listing(1, 2, 3), listing(1, 2, 3)
	first, restartAs := switchboard(t, stays.serve(t, c))
	second := moved.serve(t, c)
	third, _ := switchboard(t, second)
	s := external(t, first, second, third)
	storetest.AwaitReady(t, s)
	put(t, s, "room", "", "")
	moved.cut.Store(true) // they go on giving the old list
	for _, members := range [][]uint64{{1, 2, 4}, {1, 4, 5}} {
		stays.members.Store(&members)
		eventually(t, "the new list", func() bool { return slices.Equal(s.Membership(), members) })
	}
	restartAs(listing(1, 4, 5).serve(t, c))
	patiently(t, func() (room.Room, error) { return s.Get(t.Context(), "room") })

	restartAs(listing(1).serve(t, c))
	eventually(t, "the reason", func() bool {
		err := s.Ready(t.Context())
		if !errors.Is(err, store.ErrUnavailable) {
			t.Fatalf("got %v", err)
		}
		return strings.Contains(err.Error(), "--force-new-cluster")
	})
}

func TestANodeTellsAnEtcdThatShrinksToOneMemberFromAForcedOne(t *testing.T) {
	t.Parallel()
	c, stays, goes := storetest.NewCluster(t, 1), listing(1, 2), listing(1, 2)
	first, restartAs := switchboard(t, stays.serve(t, c))
	s := external(t, first, goes.serve(t, c))
	storetest.AwaitReady(t, s)
	put(t, s, "room", "", "")
	goes.cut.Store(true)
	becomes := func(f *front) {
		restartAs(f.serve(t, c))
		eventually(t, "a few looks at its list", func() bool { return f.listings.Load() > 3 })
	}

	becomes(listing(1))
	refusesToAnswer(t, s, "room")

	stays = listing(1, 2)
	becomes(stays)
	stays.members.Store(&[]uint64{1})
	eventually(t, "the new list", func() bool { return slices.Equal(s.Membership(), []uint64{1}) })
	restartAs(listing(1).serve(t, c))
	patiently(t, func() (room.Room, error) { return s.Get(t.Context(), "room") })
}

func TestWatchesAndPagesPassEtcdsCachingProxy(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	s := external(t, (&front{caches: true}).serve(t, c))
	first := put(t, s, "room", "relay", "")
	holdsOnly(t, s, first)
	watched := watchRelay(t, s, "relay")
	watched.await(t, first)
	watched.await(t, first, put(t, s, "second", "relay", ""))
}
