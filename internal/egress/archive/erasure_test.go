package archive

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/brightbay/brightrelay/internal/egress/archive/archivetest"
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
