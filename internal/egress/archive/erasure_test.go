package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/brightbay/brightrelay/internal/egress/archive/archivetest"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func TestAPostdatedNoteCountsFromWhenItWasMadeForEveryLaterReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, dir, made := t.Context(), t.TempDir(), time.Now()
		a := must(Open(dir))
		must(EraseAt(ctx, a, "a", made.Add(time.Hour)))
		check(t, os.Chtimes(filepath.Join(dir, must(a.Files(ctx, erasures))[0].Name), made, made))
		must(ErasedAt(ctx, a, "a"))
		time.Sleep(2 * time.Hour)
		check(t, os.Rename(filepath.Join(dir, erasures, "a"), filepath.Join(dir, erasures, "b"))) // so that no memory of it helps
		if at := must(ErasedAt(ctx, a, "b")); !at.Equal(made.Add(time.Second)) {
			t.Errorf("it counts from %v after it was made", at.Sub(made))
		}
	})
}

// spooledAroundASetBack has a clock go back by an hour after an erasure. It reports whether a spooled file of some date reaches the archive,
// with or without a restart of its recorder.
func spooledAroundASetBack(t *testing.T, afterErasure time.Duration, restarts bool) bool {
	ctx, dir, disk, name, erased := t.Context(), t.TempDir(), t.TempDir(), RoomFolder("a")+"1", time.Now().Add(time.Hour)
	a := must(Open(dir))
	must(EraseAt(ctx, a, "a", erased))
	check(t, os.Chtimes(filepath.Join(dir, must(a.Files(ctx, erasures))[0].Name), erased, erased))
	must(ErasedAt(ctx, a, "a"))
	s := must(NewSpool(a, disk, 100, nil))
	check(t, s.disk.Create(ctx, name, []byte("x")))
	check(t, os.Chtimes(filepath.Join(disk, name), erased, erased.Add(afterErasure)))
	if !restarts {
		s.spooled.Store(name, time.Now())
	}
	check(t, s.drain(ctx, RoomFolder("a")))
	return len(must(a.Files(ctx, Rooms))) > 0
}

func TestASpooledFileOutlastsNoErasureThoughTheClockIsSetBack(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		if before, after := spooledAroundASetBack(t, -time.Minute, restarts), spooledAroundASetBack(t, time.Minute, restarts); before || !after {
			t.Errorf("a file from before it is kept: %t, and one from after it: %t", before, after)
		}
	}
}

func TestARunningRecorderKeepsWhatItSpoolsAfterTheClockWasSetBack(t *testing.T) {
	ctx, dir, erased := t.Context(), t.TempDir(), time.Now().Add(time.Hour)
	a := &flaky{Archive: must(Open(dir))}
	a.set(works)
	must(EraseAt(ctx, a, "a", erased))
	must(ErasedAt(ctx, a, "a"))
	for i, at := range []time.Time{erased, time.Now().Add(-time.Minute)} { // the note, and its witness
		check(t, os.Chtimes(filepath.Join(dir, must(a.Files(ctx, erasures))[i].Name), at, at))
	}
	s := must(NewSpool(a, t.TempDir(), 100, nil))
	for i, erasedAgain := range []bool{false, true} {
		name := fmt.Sprint(RoomFolder("a"), i)
		a.set(full)
		check(t, s.Put(name, []byte("x")))
		if a.set(works); erasedAgain {
			must(Erase(ctx, a, "a"))
		}
		check(t, s.drain(ctx, RoomFolder("a")))
		if _, err := a.Read(ctx, name); (err != nil) != erasedAgain {
			t.Errorf("erased again: %t, and reading it gives %v", erasedAgain, err)
		}
	}
}

func TestAFileThatIsSpooledAfterTheClockWasSetBackIsKept(t *testing.T) {
	kept := spooledAroundASetBack(t, -30*time.Minute, true)
	knownbug.Expect(t, "set-back-clock-spares-spooled-files", func(t testing.TB) {
		if !kept {
			t.Error("the earlier erasure voids it")
		}
	})
}

func TestAnErasureUnderObjectLockHidesTheFilesAndFailsUntilTheyAreGone(t *testing.T) {
	ctx, server := t.Context(), archivetest.Start(t, "plain")
	check(t, server.MakeBucket(ctx, "locked", minio.MakeBucketOptions{ObjectLocking: true}))
	a, name := must(Open("s3://locked")), RoomFolder("a")+"1"
	hold := func(status minio.LegalHoldStatus) {
		version := must(a.(*bucket).list(ctx, name, minio.ListObjectsOptions{WithVersions: true}))
		version = slices.DeleteFunc(version, func(o minio.ObjectInfo) bool { return o.IsDeleteMarker })
		check(t, server.PutObjectLegalHold(ctx, "locked", name, minio.PutObjectLegalHoldOptions{Status: &status, VersionID: version[0].VersionID}))
	}
	check(t, a.Create(ctx, name, []byte("x")))
	hold(minio.LegalHoldEnabled)
	for range 2 {
		if _, err := Erase(ctx, a, "a"); !errors.Is(err, ErrLocked) || len(must(a.Files(ctx, Rooms))) > 0 {
			t.Errorf("the erasure gives %v, and leaves %v", err, must(a.Files(ctx, Rooms)))
		}
	}
	check(t, Void(ctx, a, name))
	hold(minio.LegalHoldDisabled)
	must(Erase(ctx, a, "a"))
	if left := must(a.(*bucket).list(ctx, name, minio.ListObjectsOptions{WithVersions: true})); len(left) > 0 {
		t.Errorf("the bucket keeps %+v", left)
	}
}
