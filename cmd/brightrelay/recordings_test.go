package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/alecthomas/kong"
)

func TestRecordingsAreErasedAndExpiredOnlyAsAsked(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("BRIGHTRELAY_ARCHIVE", dir)
	for room, days := range map[string]int{"old": 31, "recent": 29, "erased": 0} {
		session := filepath.Join(dir, "rooms", room, "recordings", time.Now().UTC().AddDate(0, 0, -days).Format("20060102T150405.000Z-A"))
		if err := os.CopyFS(session, fstest.MapFS{"000001.json": {Data: []byte(`{"version": 1, "states": [{"at_ms": 1}]}`)}}); err != nil {
			t.Fatal(err)
		}
	}
	for _, step := range []struct{ command, refusal, left string }{
		{"list", "", "erased old recent"},
		{"list old --json", "", "erased old recent"},
		{"manifest older", "no recording", "erased old recent"},
		{"export old x.mp4 --number 0", "from 1 to 1", "erased old recent"},
		{"erase ..", "room", "erased old recent"},
		{"erase erased --archive " + filepath.Join(dir, "typo"), "not a directory", "erased old recent"},
		{"expire --keep-days 0", "from 1 to", "erased old recent"},
		{"erase erased", "", "old recent"},
		{"expire --keep-days 30", "", "recent"},
	} {
		ctx, err := kong.Must(&commands{}, options()...).Parse(strings.Fields("recordings " + step.command))
		if err == nil {
			err = ctx.Run()
		}
		rooms, _ := fs.Glob(os.DirFS(filepath.Join(dir, "rooms")), "*")
		if (err == nil) != (step.refusal == "") || err != nil && !strings.Contains(err.Error(), step.refusal) || strings.Join(rooms, " ") != step.left {
			t.Errorf("%s got %v, and left %q", step.command, err, rooms)
		}
	}
}
