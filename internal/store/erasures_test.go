package store_test

import (
	"errors"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestDatedErasuresAreReadInOrderOfTimeUntilTheyAreDropped(t *testing.T) {
	t.Parallel()
	s, ctx := storetest.New(t), t.Context()
	surely := func(call func() error) {
		t.Helper()
		err := call()
		for began := time.Now(); err != nil && time.Since(began) < 30*time.Second; err = call() {
			time.Sleep(100 * time.Millisecond)
		}
		must(t, err)
	}
	list := func() (rooms string) {
		surely(func() error {
			rooms = ""
			return s.EachErasure(ctx, func(e store.Erasure) error { rooms += e.Room; return nil })
		})
		return rooms
	}
	for room, at := range map[string]int64{"c": 9, "a": 10, "b": 200} {
		surely(func() error { return s.RestoreErasures(ctx, []store.Erasure{{Room: room, At: time.Unix(at, 0)}}) })
	}
	all := list()
	surely(func() error { return s.DropErasures(ctx, time.Unix(11, 0)) })
	if left := list(); all != "cab" || left != "b" {
		t.Errorf("all are %q, and %q are left", all, left)
	}
}

func TestATakeThatIsOldOnlyByTheClockOutlastsASweep(t *testing.T) {
	t.Parallel()
	s, ctx, take := storetest.New(t), t.Context(), room.Take{Started: 1000, Ended: 2000}
	kept := patiently(t, func() (room.Take, error) {
		if err := errors.Join(s.PutEndedTake(ctx, "maths", take), s.Sweep(ctx)); err != nil {
			return room.Take{}, err
		}
		return s.EndedTake(ctx, "maths", take.Started)
	})
	if kept != take {
		t.Errorf("it is now %+v", kept)
	}
}
