package recording

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/egress/archive"
)

// load takes a release's archive, an hour after a time, and returns a copy of its spools.
func (w *world) load(dir string, at int64) string {
	t := w.t
	time.Sleep(time.Until(time.UnixMilli(at).Add(time.Hour)))
	spools := t.TempDir()
	check(t, os.CopyFS(spools, os.DirFS(dir+"spool")))
	check(t, fs.WalkDir(os.DirFS(dir+"archive"), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return w.archive.Create(t.Context(), name, must(os.ReadFile(dir+"archive/"+name)))
	}))
	return spools
}

// That release's recorder wrote the files, in two sessions and an outage. Its own command printed the manifest of all of them.
func TestTheArchiveAndTheSpoolOfVersion05OpenWhole(t *testing.T) {
	const dir, firstMark = "testdata/a952c4fe/", 1799495593874
	inWorld(t, func(t *testing.T, w *world) {
		spools := w.load(dir, firstMark)
		w.onEvent = func(apiclient.RecordingReady) {
			if got := must(json.Marshal(Manifest{"maths", w.recordings()})); strings.Replace(string(got), `"lesson":"maths:1799495593842",`, "", 1)+"\n" != string(must(os.ReadFile(dir+"manifest.json"))) {
				t.Errorf("the manifest is %s", got)
			}
		}
		m := w.start(spools, slow)
		time.Sleep(time.Minute)
		if w.wantAtRest(0, m); len(w.announced()) != 1 || w.announced()[0].Started.UnixMilli() != firstMark {
			t.Errorf("the events are %v", w.announced())
		}
		if must(Expire(t.Context(), w.archive, time.UnixMilli(firstMark))); len(w.recordings()) != 0 {
			t.Errorf("a limit between its sessions left %+v", w.recordings())
		}
	})
}

// That release recorded Ann's lesson, and 30 s later Ben's, whose end it spooled. Its own command printed them as one recording.
const version06 = "testdata/f80b0d0b/"

func TestTheArchiveAndTheSpoolOfVersion06OpenWhole(t *testing.T) {
	const bensTake = 1799554769836
	filesOf := func(recordings []Recording) (files []string) {
		for _, r := range recordings {
			for _, each := range r.Tracks {
				for _, s := range each.Segments {
					files = append(files, fmt.Sprint(s.File, each.Name, r.Start.UnixMilli()+s.From, s.Until-s.From, s.Format, s.Key, s.Follows))
				}
			}
		}
		return slices.Sorted(slices.Values(files))
	}
	var printed Manifest
	check(t, json.Unmarshal(must(os.ReadFile(version06+"manifest.json")), &printed))
	inWorld(t, func(t *testing.T, w *world) {
		m := w.start(w.load(version06, bensTake), slow)
		time.Sleep(time.Minute)
		if w.wantAtRest(0, m); len(w.announced()) != 1 || w.announced()[0].Started.UnixMilli() != bensTake {
			t.Errorf("the events are %v", w.announced())
		}
		all := w.recordings()
		if len(all) != 2 || !slices.Equal(filesOf(all), filesOf(printed.Recordings)) || !slices.Equal(membersOf(all[1].Tracks), []string{"ben", "tutor"}) {
			t.Errorf("got %+v", all)
		}
	})
}

func TestALessonOfVersion06IsExportedForOneMember(t *testing.T) {
	a, file := must(archive.Open(version06+"archive")), filepath.Join(t.TempDir(), "ann.mp4")
	r := must(ReadManifest(t.Context(), a, "maths")).Recordings[0]
	alone, taught := must(r.For("ann")), must(r.For("ann", "tutor"))
	if !slices.Equal(membersOf(alone.Tracks), []string{"ann"}) || !slices.Equal(membersOf(taught.Tracks), []string{"ann", "tutor"}) {
		t.Errorf("it has %q, and with the tutor named %q", membersOf(alone.Tracks), membersOf(taught.Tracks))
	}
	check(t, exporter(t, a).Export(t.Context(), taught, file))
	for _, x := range []int{400, 1200} {
		if luma := ffmpeg(t, fmt.Sprintf("-vf crop=2:2:%d:450,scale=1:1 -pix_fmt gray -f rawvideo", x), "-i", file); len(luma) < 60 || luma[45] < 100 {
			t.Errorf("the grey camera at %d shows %v", x, luma)
		}
	}
}
