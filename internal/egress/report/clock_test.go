package report

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store"
)

func TestALoneNodeWhoseClockJumpsKeepsItsReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, c := startRelays(t, nil, nil)
		c.teach(10 * time.Second)
		for _, r := range []*relay{a, b, c} {
			r.stop()
		}
		c.sweep(t.Context())
		before := countParts(c.places()[0])
		c.config.Now = func() time.Time { return time.Now().Add(365 * day) }
		c.sweep(t.Context())
		if after := countParts(c.places()[0]); after < before || before == 0 {
			t.Errorf("%d of its %d parts are left", after, before)
		}
	})
}

// datedDisk dates its files by a machine's clock.
type datedDisk struct {
	archive.Archive
	dir string
	now func() time.Time
}

func (d *datedDisk) Create(ctx context.Context, name string, data []byte) error {
	if err := d.Archive.Create(ctx, name, data); err != nil {
		return err
	}
	return os.Chtimes(filepath.Join(d.dir, name), d.now(), d.now())
}

func TestAnErasureBeforeALoneClockIsSetBackVoidsNoLaterLesson(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ahead atomic.Int64
		ahead.Store(int64(time.Hour))
		dir, now := t.TempDir(), func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
		r := startInZones(t, nil, func(c *Config) { c.Now, c.Disk = now, &datedDisk{must(archive.Open(dir)), dir, now} }, "")[0]
		r.stop() // a note's reader goes by the system's clock, which a test cannot set
		must(Erase(t.Context(), r.config.Disk, "maths", now()))
		must(0, r.Erasures.NoteErasure(t.Context(), store.Erasure{Room: "maths", At: now()}))
		ahead.Store(0)
		r.restart(t)
		time.Sleep(5 * time.Second)
		r.teach(time.Minute)
		time.Sleep(2 * time.Hour)
		r.stop()
		r.restart(t)
		time.Sleep(followEvery)
		expectSeconds(t, r.latest(), 60)
	})
}

func TestADisksNotesOfErasuresGoAfterTheReportsThatTheyVoid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startInZones(t, nil, nil, "")[0]
		must(0, r.Erase(t.Context(), "maths"))
		r.stop()
		for _, want := range []int{1, 0} {
			time.Sleep(r.config.Keep + day)
			r.sweep(t.Context())
			if left := must(r.config.Disk.Folders(t.Context(), erasures)); len(left) != want {
				t.Errorf("it has %v, want %d", left, want)
			}
		}
	})
}
