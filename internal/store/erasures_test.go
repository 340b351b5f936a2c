package store_test

import (
	"errors"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestErasuresAreReadInOrderOfTimeUntilTheyAreDropped(t *testing.T) {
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
	from := func(at time.Time) (rooms string) {
		surely(func() error {
			rooms = ""
			return s.EachErasure(ctx, at, func(e store.Erasure) error { rooms += e.Room; return nil })
		})
		return rooms
	}
	for room, at := range map[string]int64{"c": 9, "a": 10, "b": 200} {
		surely(func() error { return s.NoteErasure(ctx, store.Erasure{Room: room, At: time.Unix(at, 0)}) })
	}
	all, later := from(time.Time{}), from(time.Unix(10, 0))
	surely(func() error { return s.DropErasures(ctx, time.Unix(11, 0)) })
	if left := from(time.Time{}); all != "cab" || later != "ab" || left != "b" {
		t.Errorf("all are %q, the later %q, and %q are left", all, later, left)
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

// A room's last erasure voids all that its earlier ones do.
func TestTheListOfErasuresDoesNotGrowWithEachOne(t *testing.T) {
	t.Parallel()
	s, ctx := storetest.New(t), t.Context()
	var all []store.Erasure
	for second := range int64(1000) {
		all = append(all, store.Erasure{Room: "maths", At: time.Unix(second, 0)})
	}
	kept := patiently(t, func() (count int, err error) {
		err = errors.Join(s.NoteErasures(ctx, all), s.EachErasure(ctx, time.Time{}, func(store.Erasure) error { count++; return nil }))
		return count, err
	})
	knownbug.Expect(t, "erased-report-comes-back", func(t testing.TB) {
		if kept == len(all) {
			t.Errorf("it keeps all %d", kept)
		}
	})
}
