package report

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Three nodes of version 0.5 wrote the files, and answered with maths.json. The room "gone" has its erasure's note, and its part from before that.
func TestTheReportsOfVersion05OpenWhole(t *testing.T) {
	var want quality.Report
	must(0, json.Unmarshal(must(os.ReadFile("testdata/0.5/maths.json")), &want))
	synctest.Test(t, func(t *testing.T) {
		dir, began := t.TempDir(), time.Now()
		must(0, os.CopyFS(dir, os.DirFS("testdata/0.5")))
		for _, note := range must(filepath.Glob(filepath.Join(dir, archive.ReportNotes.Of("gone"), "*"))) {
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

// A node of version 0.6 had both parts, and was down when the room "gone" was erased. So only the store, and its backup, know of that.
func TestADiskOfVersion06OpensWholeAndObeysTheErasuresOfBothVersions(t *testing.T) {
	const dir = "testdata/0.6-erased"
	var want quality.Report
	var backup struct{ Erasures []room.Erasure }
	must(0, json.Unmarshal(must(os.ReadFile(dir+"/kept.json")), &want))
	must(0, json.Unmarshal(must(os.ReadFile(dir+"/backup.json")), &backup))
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(want.Until.Add(time.Hour)))
		disk, r := t.TempDir(), startInZones(t, nil, nil, "")[0]
		r.stop()
		must(0, os.CopyFS(disk, os.DirFS(dir)))
		r.registry().Restore(nil, backup.Erasures...)
		r.restart(t, func(c *Config) { c.Disk = must(archive.Open(disk)) })
		time.Sleep(time.Second)
		kept := func() quality.Report { return overTheWire(must(r.Report(t.Context(), "kept", quality.Period{}))) }
		if got := kept(); len(got.Members) != 2 || !reflect.DeepEqual(got.Members[0].Samples, want.Members[0].Samples) || got.Members[1].Totals != want.Members[1].Totals {
			t.Errorf("got %+v\nwant %+v", got, want)
		}
		if all := stored(r); strings.Contains(all, "gone") {
			t.Errorf("the disk has %s", all)
		}
		r.await(r.registry().Add(room.Job{Room: "kept", Member: "ann.lee"}, time.Now()))
		if got := kept(); len(got.Members) != 1 || got.Members[0].Totals != want.Members[0].Totals || strings.Contains(stored(r), "ann.lee") {
			t.Errorf("without one member, it has %+v", got)
		}
	})
}
