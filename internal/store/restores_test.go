package store_test

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/checksum"
	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func expectWaits(t *testing.T, s *store.Store, when string, want ...string) []store.Wait {
	t.Helper()
	waits := patiently(t, func() ([]store.Wait, error) { return s.Waits(t.Context()) })
	var got []string
	for _, wait := range waits {
		got = append(got, wait.Name)
	}
	if slices.Sort(want); !slices.Equal(got, want) {
		t.Fatalf("%s, the waits are %v, not %v", when, got, want)
	}
	return waits
}

func beginRestore(t *testing.T, s *store.Store, origin store.Origin, mark string) string {
	isOwn := patiently(t, func() (bool, error) { return s.HasMark(t.Context(), mark) })
	return patiently(t, func() (string, error) { return s.BeginRestore(t.Context(), origin, isOwn, 1) })
}

func TestOnlyABackupWhoseMarkTheStoreHasBeginsNoWait(t *testing.T) {
	t.Parallel()
	s := storetest.New(t)
	marks := patiently(t, func() ([]string, error) { return s.MarkBackup(t.Context()) })
	own := store.Origin{Store: s.Identity(), Revision: 1}
	beginRestore(t, s, own, marks[0])
	beginRestore(t, s, own, "")
	expectWaits(t, s, "after its own backup, and a later page of it")

	for i, mark := range []string{"", "lost with a snapshot"} {
		wait := beginRestore(t, s, store.Origin{Store: s.Identity(), Revision: int64(2 + i)}, mark)
		expectWaits(t, s, "after the mark "+mark, wait)
		must(t, s.EndWait(t.Context(), wait))
	}
}

func TestEachBackupHasItsOwnWaitWhichARepeatDoesNotBeginAgain(t *testing.T) {
	t.Parallel()
	s, ctx := storetest.New(t), t.Context()
	earlier := store.Origin{Store: "earlier", Revision: 5, Relays: []string{"a"}, URLs: map[string]string{"a": "https://a"}}
	first := beginRestore(t, s, earlier, "")
	if waits := expectWaits(t, s, "after one backup", first); !maps.Equal(waits[0].URLs, earlier.URLs) {
		t.Errorf("it has the URLs %v", waits[0].URLs)
	}
	second := beginRestore(t, s, store.Origin{Store: "earlier", Revision: 6}, "")
	expectWaits(t, s, "after another", first, second)
	for range 2 {
		must(t, s.EndWait(ctx, first))
		beginRestore(t, s, earlier, "")
		expectWaits(t, s, "after a repeat of the first", second)
	}
}

func TestABackupWaitsAgainAfterEachTrialOfItsCopy(t *testing.T) {
	t.Parallel()
	s := storetest.New(t)
	trial := store.Origin{Store: "earlier", Revision: 5, Relays: []string{"elder"}}
	file := trial
	file.URLs = map[string]string{"elder": "https://elder"}
	for range 2 {
		if wait := expectWaits(t, s, "after the file", beginRestore(t, s, file, ""))[0]; len(wait.URLs) != 1 {
			t.Errorf("the file's is %v", wait)
		}
		wait := expectWaits(t, s, "after the copy", beginRestore(t, s, trial, ""))[0]
		if must(t, s.EndWait(t.Context(), wait.Name)); len(wait.URLs) != 0 {
			t.Errorf("the copy's is %v", wait)
		}
	}
}

func TestTheRelaysThatAReleasedProgramAwaitsAreOneWait(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	record := `{"awaited":["a","b@earlier"],"urls":{"a":"https://a"},"restores":[{"backup":"0123","tracked":["a","b"]}]}`
	putRaw(t, c, layout.LeftOut, checksum.Add([]byte(layout.LeftOut), []byte(record)))
	if waits := expectWaits(t, c.Stores[0], "at first", store.UnknownRelays); waits[0].URLs["a"] != "https://a" {
		t.Errorf("it has the URLs %v", waits[0].URLs)
	}
	must(t, c.Stores[0].EndWait(t.Context(), store.UnknownRelays))
	expectWaits(t, c.Stores[0], "at last")
}

func TestALiveBackupAndOneFromTheDiskNameTheStoreAndItsRelays(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	s, ctx := c.Stores[0], t.Context()
	_, err := s.UpdateRelay(ctx, "a", func(r *store.Relay) error { r.URL = "https://a"; return nil })
	must(t, err)
	wait := beginRestore(t, s, store.Origin{Store: "earlier", URLs: map[string]string{"a": "https://earlier-a", "b": "https://b"}}, "")
	live := patiently(t, func() (store.Origin, error) { return s.Origin(ctx, 1) })
	c.Stop(0)
	salvaged, err := store.Salvage(ctx, c.Dir(0))
	must(t, err)
	for _, origin := range []store.Origin{live, salvaged.Origin} {
		if origin.Store != s.Identity() || origin.Revision == 0 || origin.URLs["a"] != "https://a" {
			t.Errorf("a backup has %+v", origin)
		}
		if !slices.Equal(origin.Relays, []string{"a", "b", wait}) {
			t.Errorf("a node of cluster version 1 would await only %v", origin.Relays)
		}
		next := storetest.New(t)
		if waits := expectWaits(t, next, "in the next store", beginRestore(t, next, origin, "")); !maps.Equal(waits[0].URLs, origin.URLs) {
			t.Errorf("the next store listens at %v", waits[0].URLs)
		}
		if urls := slices.Sorted(maps.Values(origin.URLs)); !slices.Equal(urls, []string{"https://a", "https://b", "https://earlier-a"}) {
			t.Errorf("a backup lacks the relays that its store awaits: %v", origin.URLs)
		}
	}
}

func TestABackupIsMadeBesideUnreadableRecordsOfRelays(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	s, ctx := c.Stores[0], t.Context()
	_, err := s.UpdateRelay(ctx, "a", func(r *store.Relay) error { r.URL = "https://a"; return nil })
	must(t, err)
	for _, key := range []string{layout.LeftOut, layout.Relays + "b"} {
		putRaw(t, c, key, checksum.Add([]byte(key), []byte(`{"v":99,"awaited":7}`)))
	}
	live := patiently(t, func() (store.Origin, error) { return s.Origin(ctx, 1) })
	c.Stop(0)
	salvaged, err := store.Salvage(ctx, c.Dir(0))
	must(t, err)
	if live.URLs["a"] != "https://a" || salvaged.Origin.URLs["a"] != "https://a" {
		t.Errorf("the backups have %+v and %+v", live, salvaged.Origin)
	}
}

func TestABackupAwaitsARelayWhoseEntryCannotBeRead(t *testing.T) {
	t.Parallel()
	c, key := storetest.NewCluster(t, 1), layout.Relays+"b"
	putRaw(t, c, key, checksum.Add([]byte(key), []byte(`{"v":"none"}`)))
	origin := patiently(t, func() (store.Origin, error) { return c.Stores[0].Origin(t.Context(), 1) })
	if !slices.Equal(origin.Relays, []string{store.UnknownRelays}) {
		t.Errorf("a node of cluster version 1 would await %v", origin.Relays)
	}
}

func TestAChangeKnowsOfEveryEarlierWaitAndNeedsNoCallIfThereIsNone(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	var restores atomic.Bool
	f := &front{beforeWrite: func(request *pb.TxnRequest) error {
		if strings.Contains(request.String(), layout.Rooms) && restores.Swap(false) { // between the change's read and its write
			beginRestore(t, c.Stores[0], store.Origin{Store: "earlier", Revision: 1}, "")
		}
		return nil
	}}
	s := external(t, f.serve(t, c))
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	eventually(t, "a change that needs no call", func() bool {
		waits, err := s.WaitsSince(gone, put(t, s, "room", "", "").Revision)
		return err == nil && len(waits) == 0
	})
	restores.Store(true)
	for range 2 {
		changed := put(t, s, "room", "", "")
		if waits := patiently(t, func() ([]store.Wait, error) { return s.WaitsSince(t.Context(), changed.Revision) }); len(waits) != 1 {
			t.Errorf("the waits are %v", waits)
		}
	}
}
