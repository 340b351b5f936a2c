package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func neverUsed() (bool, error) { return false, nil }

func TestAnErasureFailsWhileACopiedArchivesOriginalIsNotMounted(t *testing.T) {
	original, copied := t.TempDir(), t.TempDir()
	uses := []room.Archive{{Location: original, ID: must(Identify(t.Context(), must(Open(original)), neverUsed))}}
	check(t, errors.Join(os.CopyFS(copied, os.DirFS(original)), os.Rename(original, filepath.Join(t.TempDir(), "away")), os.Mkdir(original, 0o700)))
	err := EraseElsewhere(t.Context(), uses, copied, must(Open(copied)), func(string, Archive) error { return nil })
	knownbug.Expect(t, "erasure-misses-an-archive", func(t testing.TB) {
		if err == nil {
			t.Error("it passed")
		}
	})
}

func TestNoRecordingFromBeforeARestoreStaysBeneathAMountPoint(t *testing.T) {
	point := t.TempDir()
	a := must(Open(point))
	must(Identify(t.Context(), a, neverUsed))
	_ = a.Create(t.Context(), "rooms/a/1", nil) // a refusal would keep it in the spool
	must(Reconsider(a, func() []string { return []string{"1"} }))
	knownbug.Expect(t, "rebuild-forgets-archives-and-erasures", func(t testing.TB) {
		if _, err := os.Stat(filepath.Join(point, "rooms/a/1")); err == nil {
			t.Error("the mount will hide it")
		}
	})
}
