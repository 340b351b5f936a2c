package bills

import (
	"archive/zip"
	"context"
	"errors"
	"os"
	"path/filepath"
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

// Ann had been in drama for 65 s when that node's store was frozen. Her stored visit had no length yet. The node ran on for 9 s, and was killed.
func TestThePulseAndTheUnbilledVisitsOfRelease06AreBilled(t *testing.T) {
	const joined, frozen, lastSaved = 1799554507957, 1799554572716, 1799554581605
	for name, keepsFile := range map[string]bool{"with its file": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk := patiently(t, func() (*zip.ReadCloser, error) { return zip.OpenReader("../../store/testdata/f80b0d0b/bills/disk.zip") })
			defer disk.Close()
			c := storetest.NewCluster(t, 1)
			c.Stop(0)
			if err := errors.Join(os.RemoveAll(c.Dir(0)), os.CopyFS(c.Dir(0), disk)); err != nil {
				t.Fatal(err)
			}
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
