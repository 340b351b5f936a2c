package store_test

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestOnlyAnErasureReplacesTheKeyOfDrafts(t *testing.T) {
	t.Parallel()
	s := storetest.New(t)
	_, err := s.UpdateRelay(t.Context(), "n0", func(entry *store.Relay) error { entry.Supports.Version = compat.Newest; return nil })
	must(t, err)
	must(t, s.RaiseVersion(t.Context(), compat.Newest))
	read := func() string {
		key, _, err := s.DraftKey(t.Context())
		must(t, err)
		return key
	}
	first := read()
	_, err = s.RaiseCounter(t.Context(), room.JobCounter{Last: 7})
	must(t, err)
	second := read()
	_, err = s.AddJob(t.Context(), room.Job{Room: "maths"})
	must(t, err)
	if third := read(); first == "" || second != first || third == first || third == "" {
		t.Errorf("got %q, %q and %q", first, second, third)
	}
}
