package report

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// withDrafts runs a test with an archive and with only disks.
func withDrafts(t *testing.T, test func(t *testing.T, a, b, c *relay)) {
	for _, archived := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var shared archive.Archive
			if archived {
				shared = directory(t)
			}
			a, b, c := startRelays(t, shared, func(c *Config) { c.Draft = filepath.Join(t.TempDir(), "draft") })
			test(t, a, b, c)
		})
	}
}

// summary is the latest report without its samples, which a partner's copy may have merged in other pairs.
func summary(r *relay) []byte {
	report := r.latest()
	for i := range report.Members {
		report.Members[i].Samples = nil
	}
	return must(json.Marshal(report))
}

func TestAReportOutlastsTwoCrashesAtOnce(t *testing.T) {
	for _, length := range []time.Duration{2 * time.Second, 40 * time.Second, 7 * time.Minute, 22 * time.Minute} {
		withDrafts(t, func(t *testing.T, a, b, c *relay) {
			a.teach(length)
			whole := summary(c)
			crash(t, a, b, c)
			if kept := summary(c); !bytes.Equal(kept, whole) || len(c.latest().Members) == 0 {
				t.Errorf("after %v, the report was %.300s and is %.300s", length, whole, kept)
			}
			if _, err := os.Stat(a.config.Draft); err == nil {
				t.Errorf("after %v, the draft outlasts its parts", length)
			}
		})
	}
}

func TestADraftThatIsCutShortGivesWhatItHas(t *testing.T) {
	withDrafts(t, func(t *testing.T, a, b, c *relay) {
		a.teach(40 * time.Second)
		cut := cutCopy(t, a.config.Draft)
		for _, r := range []*relay{a, b, c} {
			r.dead.Store(true)
		}
		for _, r := range []*relay{a, b, c} {
			r.kill()
		}
		a.restart(t, func(c *Config) { c.Draft = cut })
		b.restart(t)
		c.restart(t)
		time.Sleep(time.Minute)
		if members := c.latest().Members; len(members) == 0 || members[0].Totals.Seconds < 36 {
			t.Errorf("got %+v", members)
		}
	})
}

func cutCopy(t *testing.T, path string) string {
	data, copied := must(os.ReadFile(path)), filepath.Join(t.TempDir(), "cut")
	must(0, os.WriteFile(copied, data[:len(data)-5], 0o600))
	return copied
}

func TestAnErasureVoidsADeadRelaysDraftAndALiveOneKeepsOtherRooms(t *testing.T) {
	withDrafts(t, func(t *testing.T, a, b, c *relay) {
		a.teach(40 * time.Second)
		c.registry().Add(room.Job{Room: "another", Reports: true}, time.Now())
		a.teach(followEvery + 2*appendEvery)
		if crash(t, a, b, c); len(c.latest().Members) == 0 || len(c.latest().Missing) > 0 {
			t.Fatalf("another room's erasure left %+v", c.latest())
		}

		time.Sleep(time.Hour)
		a.teach(40 * time.Second)
		for _, r := range []*relay{a, b, c} {
			r.dead.Store(true)
		}
		a.kill()
		key, _, _ := c.registry().DraftKey(t.Context())
		draft := must(os.ReadFile(a.config.Draft))
		c.registry().Add(room.Job{Room: "maths", Reports: true}, time.Now())
		next, _, _ := c.registry().DraftKey(t.Context())
		if len(framesOf(draft, cipherOf(key))) == 0 || len(framesOf(draft, cipherOf(next))) > 0 || bytes.Contains(draft, []byte("maths")) {
			t.Error("the store's key does not decide whether the draft can be read")
		}
	})
}
