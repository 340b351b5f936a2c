package store_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func expectLeftOut(t *testing.T, s *store.Store, when string, want ...string) {
	t.Helper()
	if got := patiently(t, func() (relays []string, err error) {
		relays, _, err = s.LeftOut(t.Context())
		return relays, err
	}); !slices.Equal(got, want) {
		t.Errorf("%s, %v are left out", when, got)
	}
}

func TestARelayOfAnotherStoreIsAwaitedOnceAndTheNextBackupNamesIt(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	s, ctx := c.Stores[0], t.Context()
	must(t, s.AwaitRelaysOf(ctx, store.Origin{Store: s.Identity(), Relays: []string{"forgotten"}}))
	expectLeftOut(t, s, "after a backup of this store")

	earlier := store.Origin{Store: "earlier", Relays: []string{"back", "gone", "away"}}
	earlier.URLs = map[string]string{"back": "https://old", "gone": "https://gone", "away": "https://away"}
	must(t, s.AwaitRelaysOf(ctx, earlier))
	expectLeftOut(t, s, "after a backup of another", "away", "back", "gone")
	_, err := s.UpdateRelay(ctx, "back", func(r *store.Relay) error { r.URL = "https://new"; return nil })
	must(t, err)
	must(t, s.StopAwaiting(ctx, "gone", "back"))
	must(t, s.AwaitRelaysOf(ctx, earlier))
	expectLeftOut(t, s, "after a repeat", "away")

	live := patiently(t, func() (store.Origin, error) { return s.Origin(ctx, 1) })
	c.Stop(0)
	salvaged, _, err := store.Salvage(ctx, c.Dir(0))
	must(t, err)
	for _, origin := range []store.Origin{live, *salvaged.Origin} {
		if origin.Store != s.Identity() || origin.Revision == 0 || !slices.Equal(origin.Relays, []string{"away", "back"}) {
			t.Errorf("a backup has %+v", origin)
		}
		if !maps.Equal(origin.URLs, map[string]string{"back": "https://new", "away": "https://away"}) {
			t.Errorf("a backup has the URLs %v", origin.URLs)
		}
	}
}

func TestARelayThatWasForgottenInATrialIsAwaitedAfterAnyOtherBackup(t *testing.T) {
	t.Parallel()
	s, relays := storetest.New(t), []string{"elder"}
	for _, step := range []struct {
		backup string
		store.Origin
	}{
		{"the trial's", store.Origin{Store: "earlier", Revision: 5, Relays: relays}},
		{"the same with its URLs", store.Origin{Store: "earlier", Revision: 5, Relays: relays, URLs: map[string]string{"elder": "https://elder"}}},
		{"a later one", store.Origin{Store: "earlier", Revision: 6, Relays: relays}},
		{"one from before this store went back", store.Origin{Store: s.Identity(), Revision: 1 << 40, Relays: relays}},
	} {
		must(t, s.AwaitRelaysOf(t.Context(), step.Origin))
		expectLeftOut(t, s, "after "+step.backup, "elder")
		must(t, s.StopAwaiting(t.Context(), "elder"))
	}
}

func TestABackupWaitsAgainAfterEachTrialOfItsCopy(t *testing.T) {
	t.Parallel()
	s, ctx := storetest.New(t), t.Context()
	trial := store.Origin{Store: "earlier", Revision: 5, Relays: []string{"elder"}}
	file := trial
	file.URLs = map[string]string{"elder": "https://elder"}
	must(t, s.AwaitRelaysOf(ctx, file))
	for _, as := range []string{"elder", "elder", store.Namesake("elder")} {
		_, err := s.AwaitInstead(ctx, []string{"elder"}, map[string]string{as: file.URLs["elder"]})
		must(t, err)
		must(t, s.AwaitRelaysOf(ctx, trial))
		must(t, s.StopAwaiting(ctx, as))
		must(t, s.AwaitRelaysOf(ctx, trial))
		expectLeftOut(t, s, "after a repeat of the trial")
		must(t, s.AwaitRelaysOf(ctx, file))
		expectLeftOut(t, s, "after the file itself", "elder")
	}
	must(t, s.StopAwaiting(ctx, "elder"))
	must(t, s.AwaitRelaysOf(ctx, file))
	expectLeftOut(t, s, "after a repeat of the file")
}
