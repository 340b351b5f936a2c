package store_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestARelayOfAnotherStoreIsAwaitedOnceAndTheNextBackupNamesIt(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	s, ctx := c.Stores[0], t.Context()
	expect := func(when string, want ...string) {
		t.Helper()
		if got := patiently(t, func() ([]string, error) { return s.LeftOut(ctx) }); !slices.Equal(got, want) {
			t.Errorf("%s, %v are left out", when, got)
		}
	}
	must(t, s.AwaitRelaysOf(ctx, store.Origin{Store: s.Identity(), Relays: []string{"forgotten"}}))
	expect("after a backup of this store")

	earlier := store.Origin{Store: "earlier", Relays: []string{"back", "gone", "away"}}
	earlier.URLs = map[string]string{"back": "https://old", "gone": "https://gone", "away": "https://away"}
	must(t, s.AwaitRelaysOf(ctx, earlier))
	expect("after a backup of another", "away", "back", "gone")
	_, err := s.UpdateRelay(ctx, "back", func(r *store.Relay) error { r.URL = "https://new"; return nil })
	must(t, err)
	must(t, s.StopAwaiting(ctx, "gone"))
	must(t, s.AwaitRelaysOf(ctx, earlier))
	expect("after a repeat", "away")

	live := patiently(t, func() (store.Origin, error) { return s.Origin(ctx) })
	c.Stop(0)
	salvaged, _, err := store.Salvage(ctx, c.Dir(0))
	must(t, err)
	for _, origin := range []store.Origin{live, *salvaged.Origin} {
		if origin.Store != s.Identity() || !slices.Equal(origin.Relays, []string{"back", "away"}) {
			t.Errorf("a backup has %+v", origin)
		}
		if !maps.Equal(origin.URLs, map[string]string{"back": "https://new", "away": "https://away"}) {
			t.Errorf("a backup has the URLs %v", origin.URLs)
		}
	}
}
