package report

import (
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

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
