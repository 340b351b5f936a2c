package bills

import (
	"archive/zip"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func patiently[T any](t *testing.T, call func() (T, error)) T {
	t.Helper()
	for began := time.Now(); ; {
		if value, err := call(); err == nil {
			return value
		} else if !errors.Is(err, store.ErrUnavailable) || time.Since(began) > time.Minute {
			t.Fatal(err)
		}
	}
}

// stoppedOn returns a node that has yet to start on the disk that a release has left.
func stoppedOn(t *testing.T, release string) *storetest.Cluster {
	disk := patiently(t, func() (*zip.ReadCloser, error) {
		return zip.OpenReader("../../store/testdata/" + release + "/bills/disk.zip")
	})
	defer disk.Close()
	c := storetest.NewCluster(t, 1)
	c.Stop(0)
	if err := errors.Join(os.RemoveAll(c.Dir(0)), os.CopyFS(c.Dir(0), disk)); err != nil {
		t.Fatal(err)
	}
	return c
}

// That node's store had been rebuilt, which it took for lost history. It had billed three lessons of maths, and was killed 34 s into drama.
func TestTheBookHeartbeatAndRecordsOfRelease07OpenWhole(t *testing.T) {
	t.Parallel()
	const joined, lastSaved = 1799610830248, 1799610863065
	c := stoppedOn(t, "f56a07b1")
	c.Start(0)
	c.AwaitReady()
	s, ctx := c.Stores[0], t.Context()
	k := New(Config{
		Relay: "n1", Process: "2", Dir: c.Dir(0), Store: s, Now: time.Now, HasStore: func() bool { return true }, Rooms: func() []room.Room { return nil },
	})
	if b := k.book(func(*entry) bool { return true }); len(b) != 1 || len(b[0].Spans) != 2 || len(b[0].Owned) != 1 || k.beat.At != 1799610861083 {
		t.Fatalf("it recalls %+v and %+v", b, k.beat)
	}
	patiently(t, func() (any, error) { return nil, k.heartbeat(ctx) })
	for k.store(ctx); k.stored.revision == 0; {
		k.store(ctx)
	}
	maths := patiently(t, func() (room.Room, error) { return s.Get(ctx, "maths") })
	earlier := patiently(t, func() ([]room.Stay, error) { return s.EarlierStays(ctx, maths, nil) })
	lacks := patiently(t, func() (bool, error) { lacks, _, err := s.LacksVisits(ctx, maths, 0, 0); return lacks, err })
	if stays := slices.Concat(earlier, maths.Attendance.Stays); lacks || len(room.LessonsOf("maths", stays)) != 3 || lengthOf("ben", stays) != 17150*time.Millisecond {
		t.Errorf("maths has %+v, and lacks some: %t", stays, lacks)
	}
	drama := patiently(t, func() (room.Room, error) {
		return s.Update(ctx, "drama", func(r *room.Room) error { r.Release(); return nil })
	})
	if billed := lengthOf("ann", drama.Attendance.Stays); billed != (lastSaved-joined)*time.Millisecond {
		t.Errorf("drama has %+v", drama.Attendance)
	}
	for _, e := range k.book(func(*entry) bool { return true }) {
		if v := patiently(t, func() (verdict, error) { return k.bill(ctx, e) }); len(v.gone) != len(e.Spans) || len(v.doubtful) > 0 {
			t.Errorf("%+v gets %+v", e, v)
		}
	}
	if again := patiently(t, func() (room.Room, error) { return s.Get(ctx, "drama") }); again.Revision != drama.Revision {
		t.Errorf("it goes on to %+v", again.Attendance)
	}
}

// Ann had been in drama for 65 s when that node's store was frozen. Her stored visit had no length yet. The node ran on for 9 s, and was killed.
func TestThePulseAndTheUnbilledVisitsOfRelease06AreBilled(t *testing.T) {
	const joined, frozen, lastSaved = 1799554507957, 1799554572716, 1799554581605
	for name, keepsFile := range map[string]bool{"with its file": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := stoppedOn(t, "f80b0d0b")
			endsWithThePulse := func(stays []room.Stay) bool {
				return len(stays) == 1 && stays[0].From < joined+1000 && stays[0].Estimated && stays[0].Until <= frozen && stays[0].Until > frozen-3000
			}
			if salvaged := patiently(t, func() (store.Backup, error) { return store.Salvage(t.Context(), c.Dir(0)) }); !endsWithThePulse(salvaged.Rooms[1].Attendance.Stays) {
				t.Errorf("it is salvaged as %+v", salvaged.Rooms[1].Attendance)
			}
			c.Start(0)
			c.AwaitReady()
			s, dir := c.Stores[0], ""
			if keepsFile {
				dir = c.Dir(0)
			}
			k := New(Config{
				Relay: "n0", Process: "1", Dir: dir, Store: s, Now: time.Now, HasStore: func() bool { return true },
				Rooms: func() []room.Room { return nil }, Sweeps: func(context.Context) bool { return true },
			})
			k.Start(t.Context())
			k.save()
			drama := patiently(t, func() (room.Room, error) {
				return s.Update(t.Context(), "drama", func(r *room.Room) error { r.Release(); return nil })
			})
			stays := drama.Attendance.Stays
			if keepsFile && (len(stays) != 1 || stays[0].Until != lastSaved) || !keepsFile && !endsWithThePulse(stays) {
				t.Errorf("her visits are %+v", stays)
			}
			k.BillLate(t.Context())
			if again := patiently(t, func() (room.Room, error) { return s.Get(t.Context(), "drama") }); again.Attendance.Pages > 0 || len(k.book(func(*entry) bool { return true })) > 0 {
				t.Errorf("it goes on to %+v", again.Attendance)
			}
			if _, err := os.Stat(filepath.Join(c.Dir(0), unbilledFile)); keepsFile && err == nil {
				t.Error("the file stays")
			}
		})
	}
}
