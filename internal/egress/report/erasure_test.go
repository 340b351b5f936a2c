package report

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// eraseAnyhow goes straight to the archive where that holds all, as the command does without the cluster.
func eraseAnyhow(r *relay) {
	if r.config.Archive != nil && r.config.Disk == nil {
		must(Erase(context.Background(), r.config.Archive, "maths", time.Now()))
	} else {
		must(0, r.Erase(context.Background(), "maths"))
	}
}

func expectNothing(t *testing.T, relays ...*relay) {
	t.Helper()
	for _, r := range relays {
		if report := r.latest(); len(report.Lessons)+len(report.Members) > 0 {
			t.Errorf("%s shows %+v", r.config.Relay, report.Lessons)
		}
		if r.config.Disk != nil && countParts(r.config.Disk) > 0 || r.config.Archive != nil && countParts(r.config.Archive) > 0 {
			t.Errorf("%s has a file", r.config.Relay)
		}
	}
}

func TestAConnectionThatOutlastsItsMemberUndoesNoErasure(t *testing.T) {
	inEachSetup(t, func(t *testing.T, a, b, c *relay) {
		a.teach(time.Minute)
		for unheard := 2 * time.Second; unheard <= 30*time.Second; unheard += 2 * time.Second {
			if time.Sleep(2 * time.Second); unheard == 16*time.Second {
				eraseAnyhow(c)
				a.seal(func(*part) bool { return true })
				time.Sleep(10 * time.Millisecond)
			}
			a.Add(quality.Entry{Room: "maths", Person: ann, Sample: &quality.Sample{DurationMS: 2000, SilentMS: 2000}, Unheard: unheard})
		}
		a.Add(quality.Entry{Room: "maths", Person: ann, Event: &quality.Event{Type: quality.Left}, Unheard: 30 * time.Second})
		if members := c.latest().Members; len(members) > 0 {
			t.Errorf("%+v", members)
		}
		time.Sleep(3 * time.Minute)
		expectNothing(t, a, b, c)
	})
}

func TestWhatFollowsAnErasureIsKept(t *testing.T) {
	inEachSetup(t, func(t *testing.T, a, _, c *relay) {
		a.teach(8 * time.Second)
		eraseAnyhow(c)
		a.teach(40 * time.Second)
		for range 2 {
			if m := c.latest().Members; len(m) != 1 || m[0].Totals.Seconds != 40 {
				t.Fatalf("%+v", m)
			}
			time.Sleep(3 * time.Minute)
		}
	})
}

func TestAMoveAfterAnErasureIsKeptForThoseWhoAreStillThere(t *testing.T) {
	inEachSetup(t, func(t *testing.T, a, _, c *relay) {
		a.teach(8 * time.Second)
		eraseAnyhow(c)
		time.Sleep(time.Second)
		for _, id := range []string{ann.ID, "gone"} {
			a.Add(quality.Entry{Room: "maths", Person: quality.Person{ID: id}, Event: &quality.Event{Type: quality.Moved}, Unheard: 40 * time.Second})
		}
		a.teach(8 * time.Second)
		if m := c.latest().Members; len(m) != 1 || len(m[0].Events) != 1 {
			t.Errorf("%+v", m)
		}
	})
}

func TestAnErasureThatReachesARelayLateTakesNoLaterLesson(t *testing.T) {
	inEachSetup(t, func(t *testing.T, a, b, c *relay) {
		late := Request{Room: "maths", Erase: time.Now()}
		time.Sleep(time.Second)
		a.teach(20 * time.Second)
		time.Sleep(30 * time.Second) // so that some is written, and some in memory
		a.teach(20 * time.Second)
		for _, r := range []*relay{a, b, c} {
			must(r.Answer(t.Context(), late))
		}
		expectSeconds(t, c.latest(), 40)
	})
}

func TestARelayThatHadLeftErasesWhenItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, c := startRelays(t, nil, nil)
		a.teach(time.Minute)
		time.Sleep(30 * time.Second)
		a.kill()
		a.unlisted.Store(true)
		must(0, c.Erase(t.Context(), "maths"))
		if time.Sleep(remembersFor + 2*followEvery); countParts(a.config.Disk) != 1 {
			t.Fatal("it has nothing to erase")
		}
		a.restart(t)
		time.Sleep(time.Second)
		expectNothing(t, a, b, c)
	})
}

func TestADiskThatTakesNoMoreReportsIsReadAndThenEmptied(t *testing.T) {
	for _, erases := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			a, b, c := startRelays(t, nil, nil)
			a.teach(time.Minute)
			time.Sleep(30 * time.Second)
			for _, r := range []*relay{a, b} {
				r.kill()
				r.restart(t, func(c *Config) { c.DiskBytes = 0 })
			}
			if expectSeconds(t, c.latest(), 60); erases {
				must(0, c.Erase(t.Context(), "maths"))
				expectNothing(t, a, b, c)
				return
			}
			time.Sleep(3 * time.Minute)
			if expectSeconds(t, c.latest(), 60); !slices.Equal(partsOn(a, b, c), []int{0, 0, 1}) {
				t.Error(partsOn(a, b, c))
			}
		})
	}
}

func TestAnErasureByAFastClockVoidsNoLessonToCome(t *testing.T) {
	shared := directory(t)
	must(Erase(t.Context(), shared, "physics", time.Now().Add(day)))
	if at := must(erasedAt(t.Context(), shared, "physics")); time.Until(at).Abs() > time.Hour {
		t.Errorf("it counts from %v", at)
	}
}

func TestAnErasureReachesAnArchiveThatItsNodeLacksOrFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		location, away := t.TempDir(), filepath.Join(t.TempDir(), "away")
		shared := must(archive.Open(location))
		id := must(archive.Identify(t.Context(), shared, func() (bool, error) { return false, nil }))
		a, b, c := startRelays(t, nil, func(c *Config) {
			if c.Relay == "a" {
				c.Archive, c.Location = shared, location
			}
		})
		a.Erasures.(*erasureList).archives = []room.Archive{{Location: location, ID: id, Reports: true}, {Location: filepath.Join(away, "of-a-recorder")}}
		a.teach(time.Minute)
		if time.Sleep(time.Minute); countParts(shared) == 0 {
			t.Fatal("there is nothing to erase")
		}
		must(0, errors.Join(os.Rename(location, away), os.Mkdir(location, 0o700)))
		if b.Erase(t.Context(), "maths") == nil {
			t.Error("an erasure passed while the archive was not mounted")
		}
		must(0, errors.Join(os.Remove(location), os.Rename(away, location), b.Erase(t.Context(), "maths")))
		expectNothing(t, a, b, c)
	})
}

func TestARestoredErasureIsAppliedThoughALaterOneCameFirst(t *testing.T) {
	inEachSetup(t, func(t *testing.T, a, b, c *relay) {
		a.teach(time.Minute)
		restored := store.Erasure{Room: "maths", At: time.Now()}
		time.Sleep(10 * time.Minute)
		must(0, c.Erase(t.Context(), "physics"))
		time.Sleep(2 * followEvery)
		must(0, c.Erasures.NoteErasure(t.Context(), restored))
		time.Sleep(rereadEvery)
		expectNothing(t, a, b, c)
	})
}

func TestANodeErasesInARestoredArchiveOnlyOnceItsClusterHasUsedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		production, use, trial := startBesideProduction(t)
		use.Restored = true
		list := trial.Erasures.(*erasureList)
		list.archives = []room.Archive{use}
		if err := trial.Erase(t.Context(), "maths"); err == nil || countParts(production) == 0 || !must(erasedAt(t.Context(), production, "maths")).IsZero() {
			t.Fatalf("it said %v, and left %d files", err, countParts(production))
		}
		list.archives = append(list.archives, room.Archive{Location: use.Location, Heir: trial.config.Location})
		if must(0, trial.Erase(t.Context(), "maths")); countParts(production) > 0 {
			t.Error("an adopted archive keeps the report")
		}
	})
}

func TestACopyOfAStoreErasesNothingInTheOriginalsArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		production, use, trial := startBesideProduction(t)
		trial.Erasures.(*erasureList).archives = []room.Archive{use}
		err := trial.Erase(t.Context(), "maths")
		if time.Sleep(rereadEvery); err == nil || countParts(production) == 0 {
			t.Errorf("it said %v, and left %d files", err, countParts(production))
		}
	})
}

func TestAnErasureReachesTheDiskOfARelayThatNeverReturns(t *testing.T) {
	var left int
	synctest.Test(t, func(t *testing.T) {
		a, _, c := startRelays(t, nil, nil)
		a.teach(time.Minute)
		time.Sleep(time.Minute)
		a.kill()
		a.unlisted.Store(true)
		must(0, c.Erase(t.Context(), "maths"))
		left = countParts(a.config.Disk)
	})
	knownbug.Expect(t, "erased-report-comes-back", func(t testing.TB) {
		if left > 0 {
			t.Error("its disk has the report")
		}
	})
}

// startBesideProduction starts a cluster whose archive has a report, and returns a relay of another.
func startBesideProduction(t *testing.T) (archive.Archive, room.Archive, *relay) {
	location := t.TempDir()
	production := must(archive.Open(location))
	id := must(archive.Identify(t.Context(), production, func() (bool, error) { return false, nil }))
	a, _, _ := startRelays(t, production, nil)
	a.teach(time.Minute)
	if time.Sleep(5 * time.Minute); countParts(production) == 0 {
		t.Fatal("there is nothing to erase")
	}
	trial, _, _ := startRelays(t, directory(t), func(c *Config) { c.Location = "/trial" })
	return production, room.Archive{Location: location, ID: id, Reports: true}, trial
}
