package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func TestAnEarlierReleasesSpoolIsLeftForItsOwnArchive(t *testing.T) {
	a, dir := &flaky{Archive: must(Open(t.TempDir()))}, t.TempDir()
	a.set(full)
	earlier := must(OpenSpools(a, dir, Label{"earlier", "/a", "1", ""}, 100, nil))
	check(t, earlier.Put("rooms/a/1", []byte("x")))
	check(t, earlier.Close())
	check(t, os.Remove(filepath.Join(earlier.Dir(), labelFile))) // version 0.5 wrote none
	next := must(OpenSpools(a, dir, Label{"next", "/b", "2", ""}, 100, nil))
	defer next.Close()
	knownbug.Expect(t, "spool-reaches-another-archive", func(t testing.TB) {
		if next.Bytes() > 0 {
			t.Error("the recorder of another archive has taken its file")
		}
	})
}
