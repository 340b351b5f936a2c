package report

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/egress/archive/archivetest"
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
		killAtOnce(a, b, c)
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

func TestADraftOutlastsAnotherRoomsErasure(t *testing.T) {
	withDrafts(t, func(t *testing.T, a, b, c *relay) {
		a.teach(40 * time.Second)
		whole := summary(c)
		killAtOnce(a, b, c)
		c.registry().Add(room.Job{Room: "another", Reports: true}, time.Now())
		for _, r := range []*relay{a, b, c} {
			r.restart(t)
		}
		if time.Sleep(time.Minute); !bytes.Equal(summary(c), whole) {
			t.Errorf("the report was %.300s and is %.300s", whole, summary(c))
		}
	})
}

// withKey is a store in which release 0.7 has left the key of its drafts.
type withKey struct {
	*archivetest.Registry
	key string
}

func (s withKey) DraftKey(context.Context) (string, room.JobNumber, error) { return s.key, 0, nil }

// That release wrote the draft, after 40 s of Ann's samples.
func TestTheDraftOfVersion07IsRecovered(t *testing.T) {
	withDrafts(t, func(t *testing.T, a, _, c *relay) {
		a.kill()
		time.Sleep(time.Minute)
		must(0, os.WriteFile(a.config.Draft, must(os.ReadFile("testdata/0.7-draft/report-draft")), 0o600))
		a.Registry = withKey{c.registry(), string(must(os.ReadFile("testdata/0.7-draft/key")))}
		a.restart(t)
		time.Sleep(time.Minute)
		if members := c.latest().Members; len(members) != 1 || members[0].Name != ann.Name || members[0].Totals.Seconds != 40 {
			t.Errorf("got %+v", members)
		}
	})
}

func (r *relay) draftedRooms() (rooms []string) {
	last := NewKeeper(r.config)
	last.Registry = &archivetest.Registry{}
	must(0, last.recoverDraft(context.Background()))
	for _, p := range last.sealed {
		rooms = append(rooms, p.Room)
	}
	return slices.Compact(slices.Sorted(slices.Values(rooms)))
}

func TestAnErasureWaitsForADraft(t *testing.T) {
	withDrafts(t, func(t *testing.T, a, _, c *relay) {
		waitsForA := func(j room.Job) bool {
			return slices.ContainsFunc(c.registry().Waiting(j), func(h room.Holder) bool { return h.Host == "a" })
		}
		a.Add(quality.Entry{Room: "art", Person: ann, Event: &quality.Event{Type: quality.Joined}})
		a.teach(4 * time.Second)
		j := c.registry().Add(room.Job{Room: "art"}, time.Now())
		must(c.Spread(t.Context(), j))
		for waitsForA(j) {
			time.Sleep(time.Millisecond)
		}
		if rooms := a.draftedRooms(); !slices.Equal(rooms, []string{"maths"}) {
			t.Errorf("a running relay has confirmed, and its draft has %q", rooms)
		}
		a.kill()
		j = c.start(room.Job{})
		if time.Sleep(time.Hour); !waitsForA(j) || len(a.draftedRooms()) == 0 {
			t.Errorf("it waits for %v, and the dead relay's draft has %q", c.registry().Waiting(j), a.draftedRooms())
		}
		a.restart(t)
		time.Sleep(time.Minute)
		if expectNothing(t, a, c); waitsForA(j) || waitsForA(room.Job{Number: room.MaxJobNumber}) && a.config.Archive != nil || len(a.draftedRooms()) > 0 {
			t.Errorf("the holders are %v, and the draft has %q", c.registry().Holders(), a.draftedRooms())
		}
	})
}

func TestADraftOutlastsTheStore(t *testing.T) {
	withDrafts(t, func(t *testing.T, a, b, c *relay) {
		a.teach(40 * time.Second)
		whole, rebuilt := summary(c), &archivetest.Registry{}
		killAtOnce(a, b, c)
		for _, r := range []*relay{a, b, c} {
			r.Registry = rebuilt
			r.restart(t)
		}
		if time.Sleep(time.Minute); !bytes.Equal(summary(c), whole) {
			t.Errorf("the report was %.300s and is %.300s", whole, summary(c))
		}
	})
}

func killAtOnce(relays ...*relay) {
	for _, r := range relays {
		r.dead.Store(true)
	}
	for _, r := range relays {
		r.kill()
	}
}

func TestADraftBringsBackNothingThatAnEarlierReleaseHasErased(t *testing.T) {
	withDrafts(t, func(t *testing.T, a, b, c *relay) {
		a.teach(40 * time.Second)
		killAtOnce(a, b, c)
		time.Sleep(time.Minute)
		c.registry().Restore(nil, room.Erasure{Room: "maths", At: time.Now()})
		for _, r := range []*relay{a, b, c} {
			r.restart(t)
		}
		if time.Sleep(time.Minute); len(c.latest().Members) > 0 {
			t.Errorf("got %+v", c.latest().Members)
		}
	})
}

func TestADraftThatACrashLeftUnderItsTemporaryNameIsRemoved(t *testing.T) {
	withDrafts(t, func(t *testing.T, a, b, c *relay) {
		a.teach(10 * time.Second)
		killAtOnce(a, b, c)
		dir := filepath.Dir(a.config.Draft)
		must(0, os.Rename(a.config.Draft, filepath.Join(dir, ".draft8282414632516985256")))
		j := c.registry().Add(room.Job{Room: "maths"}, time.Now())
		for _, r := range []*relay{a, b, c} {
			r.restart(t)
		}
		for len(c.registry().Waiting(j)) > 0 {
			time.Sleep(10 * time.Millisecond)
		}
		if left := must(os.ReadDir(dir)); len(left) > 0 {
			t.Errorf("the erasure is done, and the disk has %v", left)
		}
	})
}

func TestADiskThatTakesNoMoreGivesUpItsDraft(t *testing.T) {
	withDrafts(t, func(t *testing.T, a, b, c *relay) {
		a.teach(40 * time.Second)
		whole := summary(c)
		killAtOnce(a, b, c)
		a.restart(t, func(c *Config) { c.DiskBytes = 0 })
		b.restart(t)
		c.restart(t)
		if time.Sleep(time.Minute); !bytes.Equal(summary(c), whole) {
			t.Errorf("the report was %.300s and is %.300s", whole, summary(c))
		}
		if a.teach(10 * time.Second); a.holdsDraft() {
			t.Error("it has a draft")
		}
	})
}

// That release tries only the store's key, and takes all that it opens.
func TestVersion07CanOpenADraft(t *testing.T) {
	withDrafts(t, func(t *testing.T, a, _, c *relay) {
		opened := func() (rooms []string) {
			key, _, _ := a.registry().DraftKey(t.Context())
			for _, f := range framesOf(must(os.ReadFile(a.config.Draft)), keyOf(key)) {
				for _, file := range slices.Concat(f.Sealed, f.Open) {
					rooms = append(rooms, must(decode(file)).Room)
				}
				for _, e := range f.Entries {
					rooms = append(rooms, e.Room)
				}
			}
			return slices.Compact(slices.Sorted(slices.Values(rooms)))
		}
		a.Add(quality.Entry{Room: "art", Person: ann, Event: &quality.Event{Type: quality.Joined}})
		a.teach(10 * time.Second)
		for _, step := range []struct {
			erased string
			want   []string
		}{{"", []string{"art", "maths"}}, {"another", []string{"art", "maths"}}, {"art", []string{"maths"}}} {
			if step.erased != "" {
				must(c.Spread(t.Context(), c.registry().Add(room.Job{Room: step.erased}, time.Now())))
			}
			if a.teach(4 * time.Second); !slices.Equal(opened(), step.want) {
				t.Errorf("after erasing %q, the store's key opens %q", step.erased, opened())
			}
		}
	})
}

func TestADraftWithNoHeaderAndNoKeyIsRecovered(t *testing.T) {
	withDrafts(t, func(t *testing.T, a, b, c *relay) {
		a.teach(40 * time.Second)
		whole := summary(c)
		killAtOnce(a, b, c)
		var bare []byte
		data := must(os.ReadFile(a.config.Draft))
		for _, f := range framesOf(data, ownKey(data))[headerFrames:] {
			bare = append(bare, keyOf("").seal(f)...)
		}
		must(0, os.WriteFile(a.config.Draft, bare, 0o600))
		for _, r := range []*relay{a, b, c} {
			r.restart(t)
		}
		if time.Sleep(time.Minute); !bytes.Equal(summary(c), whole) {
			t.Errorf("the report was %.300s and is %.300s", whole, summary(c))
		}
	})
}
