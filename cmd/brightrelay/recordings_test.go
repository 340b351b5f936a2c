package main

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"github.com/alecthomas/kong"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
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

// datedBy lists its files as made just now, by a clock.
type datedBy struct {
	archive.Archive
	now func() time.Time
}

func (d datedBy) Files(ctx context.Context, folder string) ([]archive.File, error) {
	files, err := d.Archive.Files(ctx, folder)
	for i := range files {
		files[i].Made = d.now()
	}
	return files, err
}

// leadOfExpiry sets this machine's clock a year ahead, and returns how far the time of an expiry with no cluster follows.
func leadOfExpiry(t *testing.T, isLocal bool) (lead time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		dir, truth := t.TempDir(), time.Now()
		a, err := archive.Open(dir)
		must(t, err)
		clock := func() time.Time { return truth }
		if time.Sleep(365 * 24 * time.Hour); isLocal {
			clock = time.Now
		}
		lead = (&expireRecordings{}).now(datedBy{a, clock}).Sub(truth)
		if left, _ := os.ReadDir(dir); len(left) > 0 {
			t.Errorf("it left %v", left)
		}
	})
	return lead
}

func TestAnExpiryGoesByItsArchivesClockToo(t *testing.T) {
	if lead := leadOfExpiry(t, false); lead != 0 {
		t.Errorf("it is %v ahead", lead)
	}
}

func TestAnExpiryOnItsOwnDiskWithNoClusterIgnoresAFastClock(t *testing.T) {
	lead := leadOfExpiry(t, true)
	knownbug.Expect(t, "lone-clock-is-trusted", func(t testing.TB) {
		if lead > 0 {
			t.Errorf("it is %v ahead", lead)
		}
	})
}
