package store_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// registerUpgraded writes the entry of this program in a cluster of the lowest version.
func registerUpgraded(t *testing.T, s *store.Store, name string) {
	t.Helper()
	_, err := s.UpdateRelay(t.Context(), name, func(r *store.Relay) error {
		r.Started = time.Now()
		r.Version, r.Supports = compat.Floor, store.Support{Version: 4, Started: r.Started}
		return nil
	})
	must(t, err)
}

func wantRefusal(t *testing.T, err error, text string) {
	t.Helper()
	if !errors.As(err, new(compat.Error)) || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want a refusal with %q", err, text)
	}
}

func TestOnlyAnEmptyStoreStartsAtTheNewestVersion(t *testing.T) {
	t.Parallel()
	s, raw := startRaw(t)
	for _, step := range []struct {
		key, entry string
		want       compat.Version
	}{
		{"barrier", `{"v":1}`, compat.Newest},
		{"rooms/a", `{"v":1}`, compat.Floor},
		{"relays/a", `{"v":1}`, compat.Floor},
		{"relays/b", `{"v":4}`, 4},
	} {
		raw.put(step.key, step.entry)
		if got, err := s.VersionToJoin(t.Context()); got != step.want || err != nil {
			t.Errorf("after %s: %d, %v", step.key, got, err)
		}
	}
	raw.put("relays/c", `{"v":99}`)
	_, err := s.VersionToJoin(t.Context())
	wantRefusal(t, err, "upgrade it")
}

func TestTheVersionOutlastsEveryRelay(t *testing.T) {
	t.Parallel()
	s, raw := startRaw(t)
	for want := compat.Oldest; want <= compat.Newest; want++ {
		raw.put("relays/last", fmt.Sprintf(`{"v":%d}`, want))
		patiently(t, func() (any, error) { return nil, s.DeleteRelay(t.Context(), "last") })
		put(t, s, "a", "", "")
		s.ForgetVersion()
		if got := patiently(t, func() (compat.Version, error) { return s.VersionToJoin(t.Context()) }); got != max(want, compat.Floor) {
			t.Errorf("version %d became %d", want, got)
		}
	}
}

func TestTheVersionRisesOnlyOnceEveryRelayHasIt(t *testing.T) {
	t.Parallel()
	s, raw := startRaw(t)
	const relays = 130 // more than a transaction holds
	for i := range relays {
		registerUpgraded(t, s, fmt.Sprint("n", i))
	}
	raw.put("relays/old", `{"v":3,"name":"old"}`)
	raw.put("relays/garbled", `{"v":3,"name":7}`)
	raw.put("relays/back", `{"v":3,"name":"back","started":"2027-01-02T00:00:00Z","supports":{"version":4,"started":"2027-01-01T00:00:00Z"}}`)
	wantRefusal(t, s.RaiseVersion(t.Context(), 4), ": back, garbled, old.")
	if got := raw.get("relays/n0"); !strings.Contains(got, `"v":3`) {
		t.Errorf("version 3 cannot read %s", got)
	}

	registerUpgraded(t, s, "back")
	must(t, errors.Join(s.DeleteRelay(t.Context(), "old"), s.DeleteRelay(t.Context(), "garbled")))
	must(t, errors.Join(s.RaiseVersion(t.Context(), 4), s.RaiseVersion(t.Context(), 4)))
	for i := range relays {
		if got := raw.get(fmt.Sprint("relays/n", i)); !strings.Contains(got, `"v":4`) {
			t.Fatalf("after the rise: %s", got)
		}
	}
	wantRefusal(t, s.RaiseVersion(t.Context(), 3), "cannot be lowered")
}

func TestARiseNeverPassesAnOlderNodeThatHasRegistered(t *testing.T) {
	t.Parallel()
	s, raw := startRaw(t)
	for round := range 100 {
		must(t, errors.Join(s.DeleteRelay(t.Context(), "old"), s.DeleteRelay(t.Context(), "new")))
		s.ForgetVersion()
		registerUpgraded(t, s, "new")
		var racing sync.WaitGroup
		var err error
		racing.Go(func() { err = s.RaiseVersion(t.Context(), 4) })
		time.Sleep(time.Duration(round) * 10 * time.Microsecond)
		raw.put("relays/old", `{"v":3,"name":"old"}`)
		if racing.Wait(); err != nil {
			wantRefusal(t, err, "old")
		} else if raw.revision("relays/old") < raw.revision("relays/new") {
			t.Fatal("the version rose after an older node had registered")
		}
	}
}

func TestAFeatureIsRefusedUntilTheVersionRisesAndRoomsKeepTheirOwnVersions(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	s, other := c.Stores[0], c.Stores[1]
	registerUpgraded(t, s, "n0")
	place := func(region string) store.Change { return func(r *room.Room) error { r.Region = region; return nil } }

	feature := compat.Feature{Name: "the feature", Since: 4}
	wantRefusal(t, other.Require(t.Context(), feature), "the feature needs cluster version 4, and this cluster has 3")

	must(t, s.RaiseVersion(t.Context(), 4))
	must(t, other.Require(t.Context(), feature)) // the other watches nothing, so it must ask
	for want, region := range map[string]string{`{"v":2,`: "east", `{"v":1,`: ""} {
		_, err := other.Upsert(t.Context(), "a", place(region))
		must(t, err)
		if record, _ := json.Marshal(get(t, s, "a")); !strings.HasPrefix(string(record), want) {
			t.Errorf("got %s, want %s", record, want)
		}
	}
}

func (r rawStore) revision(key string) int64 {
	answer, err := r.kv.Range(r.t.Context(), &pb.RangeRequest{Key: []byte("brightrelay/" + key)})
	must(r.t, err)
	return answer.Kvs[0].ModRevision
}
