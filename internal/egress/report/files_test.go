package report

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
)

// Three nodes of version 0.5 wrote the files, and answered with maths.json. The room "gone" has its erasure's note, and its part from before that.
func TestTheReportsOfVersion05OpenWhole(t *testing.T) {
	var want quality.Report
	must(0, json.Unmarshal(must(os.ReadFile("testdata/0.5/maths.json")), &want))
	synctest.Test(t, func(t *testing.T) {
		dir, began := t.TempDir(), time.Now()
		must(0, os.CopyFS(dir, os.DirFS("testdata/0.5")))
		for _, note := range must(filepath.Glob(filepath.Join(dir, notesOf("gone"), "*"))) {
			must(0, os.Chtimes(note, time.Time{}, want.Until.Add(time.Minute))) // or it would count from when it was copied
		}
		shared := directory(t)
		_, _, c := startRelays(t, shared, func(c *Config) {
			if c.Now = func() time.Time { return want.Until.Add(time.Hour + time.Since(began)) }; c.Relay == "a" {
				c.Disk = must(archive.Open(dir))
			}
		})
		for range 2 { // on the disk, and then in the archive
			if got := overTheWire(c.latest()); len(got.Members) != 2 || !reflect.DeepEqual(got, want) {
				t.Errorf("got %+v\nwant %+v", got, want)
			}
			if erased := must(c.Report(t.Context(), "gone", quality.Period{})); len(erased.Lessons) > 0 {
				t.Errorf("%+v", erased)
			}
			time.Sleep(2 * time.Minute)
		}
		if countParts(shared) == 0 {
			t.Error("nothing was archived")
		}
	})
}
