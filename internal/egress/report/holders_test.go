package report

import (
	"context"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func (r *relay) holderIDs() (ids []string) {
	for _, h := range r.registry().Holders() {
		ids = append(ids, h.ID)
	}
	return ids
}

func TestADiskKeepsItsIDThroughAStopThatUnlistsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startInZones(t, nil, nil, "")[0]
		time.Sleep(time.Second)
		before := r.holderIDs()
		r.stop()
		stopped := r.holderIDs()
		r.restart(t)
		if time.Sleep(time.Second); len(before) != 1 || len(stopped) > 0 || !slices.Equal(r.holderIDs(), before) {
			t.Errorf("the holders were %q, then %q, and are %q", before, stopped, r.holderIDs())
		}
	})
}

func TestOnlyTheVeryDiskSpeaksForARelayOfAnotherName(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			dir := t.TempDir()
			r := startInZones(t, nil, func(c *Config) { c.Disk = must(archive.Open(dir)) }, "")[0]
			r.teach(time.Minute)
			time.Sleep(time.Minute)
			if r.kill(); isCopy {
				from := dir
				dir = t.TempDir()
				must(0, os.CopyFS(dir, os.DirFS(from)))
			}
			r.restart(t, func(c *Config) { c.Relay, c.Disk = "another", must(archive.Open(dir)) })
			j := r.start(room.Job{})
			if time.Sleep(time.Minute); len(r.registry().Waiting(j)) > 0 != isCopy {
				t.Errorf("with a copy (%t), it waits for %v", isCopy, r.registry().Waiting(j))
			}
		})
	}
}

func TestACopyOfADiskIsAnotherHolderUnderTheSameNameToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, image := t.TempDir(), t.TempDir()
		r := startInZones(t, nil, func(c *Config) { c.Disk = must(archive.Open(dir)) }, "")[0]
		time.Sleep(time.Second)
		original := r.holderIDs()
		must(0, os.CopyFS(image, os.DirFS(dir)))
		r.teach(time.Minute)
		time.Sleep(time.Minute)
		r.kill()
		r.restart(t, func(c *Config) { c.Disk = must(archive.Open(image)) })
		j := r.start(room.Job{})
		time.Sleep(time.Minute)
		if waiting := r.registry().Waiting(j); len(waiting) != 1 || waiting[0].ID != original[0] {
			t.Errorf("the original is %q, and it waits for %v", original, waiting)
		}
	})
}

func TestAnEmptyDiskEndsItsFormerIDUnderAnotherName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startInZones(t, nil, func(c *Config) { c.Disk = directory(t) }, "")[0]
		time.Sleep(time.Second)
		r.registry().Down.Store(true) // so that it ends as in a crash
		r.kill()
		r.registry().Down.Store(false)
		r.restart(t, func(c *Config) { c.Relay = "another" })
		j := r.start(room.Job{})
		if time.Sleep(time.Minute); len(r.registry().Waiting(j)) > 0 {
			t.Errorf("it waits for %v", r.registry().Waiting(j))
		}
	})
}

// The disk is put back to what its clone has, so the inodes and births are the same.
func TestACloneOfARelaysVolumeConfirmsNothingForIt(t *testing.T) {
	for _, name := range []string{"a", "another"} {
		synctest.Test(t, func(t *testing.T) {
			r := startInZones(t, nil, func(c *Config) { c.Disk = directory(t) }, "")[0]
			time.Sleep(time.Minute)
			disk, original := r.config.Disk, r.registry().Holders()[0].ID
			cloned := namesOf(must(disk.Files(t.Context(), "reports/")))
			r.teach(10 * time.Minute)
			r.kill()
			for _, name := range namesOf(must(disk.Files(t.Context(), "reports/"))) {
				if !slices.Contains(cloned, name) {
					must(disk.Remove(t.Context(), name))
				}
			}
			for _, name := range cloned {
				must(0, archive.Ensure(t.Context(), disk, name, nil))
			}
			r.restart(t, func(c *Config) { c.Relay = name })
			j := r.start(room.Job{})
			time.Sleep(time.Minute)
			if waiting := r.registry().Waiting(j); len(waiting) != 1 || waiting[0].ID != original || len(r.registry().Holders()) != 2 {
				t.Errorf("as %s, it waits for %v of %v", name, waiting, r.registry().Holders())
			}
		})
	}
}

// slowAndLocked takes three seconds over a part, and keeps it while it is locked.
type slowAndLocked struct {
	archive.Archive
	sending, locked *atomic.Bool
}

func (s slowAndLocked) Create(ctx context.Context, name string, data []byte) error {
	if isPartName(name) {
		s.sending.Store(true)
		time.Sleep(3 * time.Second)
	}
	return s.Archive.Create(ctx, name, data)
}

func (s slowAndLocked) Remove(ctx context.Context, name string) (int, error) {
	if _, err := s.Read(ctx, name); err == nil && isPartName(name) && s.locked.Load() {
		return 0, archive.ErrLocked
	}
	return s.Archive.Remove(ctx, name)
}

func TestALockedPartThatComesAfterTheArchivesWordKeepsItsErasurePending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := slowAndLocked{directory(t), new(atomic.Bool), new(atomic.Bool)}
		bucket.locked.Store(true)
		a, _, c := startRelays(t, bucket, nil)
		time.Sleep(time.Second)
		for a.note(quality.Event{Type: quality.Joined}); !bucket.sending.Load(); {
			time.Sleep(10 * time.Millisecond)
		}
		j, other := c.start(room.Job{}), c.registry().Add(room.Job{Room: "art"}, time.Now())
		for len(must(c.Spread(t.Context(), j))) > 0 {
			time.Sleep(10 * time.Millisecond)
		}
		for range 60 {
			if len(c.registry().Waiting(j)) == 0 {
				t.Fatalf("it is done, and the lock keeps %d parts", countParts(bucket))
			}
			time.Sleep(time.Second)
		}
		if waiting := c.registry().Waiting(other); len(waiting) > 0 {
			t.Errorf("another room's erasure waits for %v", waiting)
		}
		bucket.locked.Store(false)
		if time.Sleep(2 * time.Minute); len(c.registry().Waiting(j)) > 0 || countParts(bucket) > 0 {
			t.Errorf("after the lock it waits for %v, with %d parts left", c.registry().Waiting(j), countParts(bucket))
		}
	})
}
