package store_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/brightbay/brightrelay/internal/knownbug"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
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
		writes  int
	}{
		"behind, with the same cluster ID": {},
		"ahead, with another":              {cluster: 7, writes: 100},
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
			lone := &front{}
			lone.cluster.Store(copied.cluster)
			addresses := []string{lone.serve(t, stale), (&front{}).serve(t, c), (&front{}).serve(t, c)}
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

func TestOneEndpointFromACopyWithTheSameClusterIDAndALaterRevision(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	put(t, c.Stores[0], "saved", "old", "")
	stale := runCopy(t, c)
	put(t, c.Stores[0], "saved", "new", "")
	for range 10 {
		put(t, stale.Stores[0], "foreign", "", "")
	}
	// The copy has no part in the vote, so that every run is alike.
	lone := &front{}
	lone.cut.Store(true)
	s := external(t, lone.serve(t, stale), (&front{}).serve(t, c), (&front{}).serve(t, c))
	storetest.AwaitReady(t, s)
	lone.cut.Store(false)
	s.PreferEndpoint(0)
	got := get(t, s, "saved")
	knownbug.Expect(t, "one-endpoint-from-a-snapshot", func(t testing.TB) {
		if got.Owner != "new" {
			t.Errorf("it reads %+v", got)
		}
	})
}
