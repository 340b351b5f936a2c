package report

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// inEachSetup runs a test in virtual time, for each way in which a cluster may keep its reports.
func inEachSetup(t *testing.T, test func(t *testing.T, a, b, c *relay)) {
	for name, setup := range map[string]struct {
		archived bool
		diskless string
	}{"an archive": {true, "abc"}, "both": {true, ""}, "disks": {false, ""}, "one disk": {false, "ab"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				var shared archive.Archive
				if setup.archived {
					shared = directory(t)
				}
				a, b, c := startRelays(t, shared, func(c *Config) {
					if strings.Contains(setup.diskless, c.Relay) {
						c.Disk = nil
					}
				})
				time.Sleep(copyEvery / 2)
				test(t, a, b, c)
			})
		})
	}
}

func expectSeconds(t *testing.T, r quality.Report, seconds int) {
	t.Helper()
	if len(r.Members) != 1 {
		t.Fatalf("got %+v", r)
	}
	if m := r.Members[0]; m.Person != ann || m.Totals.Seconds != seconds || m.Totals.Resends != seconds/2 {
		t.Errorf("%+v has %+v, want %d s", m.Person, m.Totals, seconds)
	}
}

func TestAReportHasEachSampleOnceThroughARelaysDeath(t *testing.T) {
	inEachSetup(t, func(t *testing.T, a, b, c *relay) {
		a.note(quality.Event{Type: quality.Joined})
		a.teach(35 * time.Minute)
		expectSeconds(t, c.latest(), 35*60)
		time.Sleep(copyEvery)
		a.kill()
		b.note(quality.Event{Type: quality.Moved, From: "a", Reason: "dead"})
		b.teach(14 * time.Minute)
		for range 3 { // while it is in memory, and once it is written
			report := c.latest()
			expectSeconds(t, report, 49*60)
			if m := report.Members[0]; m.Totals.Freezes != 210 || len(m.Events) != 2 || len(report.Lessons) != 1 || !slices.Equal(report.Missing, []string{"a"}) {
				t.Errorf("%+v, %+v, %v, missing %v", m.Totals, m.Events, report.Lessons, report.Missing)
			}
			time.Sleep(time.Minute)
		}
		if b.config.Archive != nil || b.config.Disk == nil { // or it has the last copy
			b.kill()
		}
		expectSeconds(t, c.latest(), 49*60)
		if held := c.inMemory("maths"); len(held) > 0 || c.config.Archive != nil && countParts(c.config.Archive) != 4 {
			t.Errorf("%d parts are left in memory, or some were archived twice", len(held))
		}
	})
}

func TestWhatCameBeforeThereWasAPartnerIsCopiedToo(t *testing.T) {
	inEachSetup(t, func(t *testing.T, a, _, c *relay) {
		a.dead.Store(true)
		a.teach(10 * time.Second)
		a.dead.Store(false)
		time.Sleep(searchEvery + 2*copyEvery)
		a.kill()
		expectSeconds(t, c.latest(), 10)
	})
}

func TestARelayThatWasCutOffAddsNoOutage(t *testing.T) {
	inEachSetup(t, func(t *testing.T, a, b, c *relay) {
		a.note(quality.Event{Type: quality.Joined})
		a.teach(10 * time.Second)
		time.Sleep(time.Second)
		b.note(quality.Event{Type: quality.Moved, From: "a", Reason: "dead"})
		for range 5 {
			time.AfterFunc(time.Second, func() {
				a.Add(quality.Entry{Room: "maths", Person: ann, Sample: &quality.Sample{DurationMS: 2000, SilentMS: 2000}})
			})
			b.teach(2 * time.Second)
		}
		a.note(quality.Event{Type: quality.Left})
		report := c.latest()
		if expectSeconds(t, report, 20); len(report.Members[0].Incidents) != 1 || len(report.Members[0].Events) != 2 {
			t.Errorf("%+v", report)
		}
	})
}

func TestNothingComesBackAfterAnErasure(t *testing.T) {
	inEachSetup(t, func(t *testing.T, a, b, c *relay) {
		a.teach(20 * time.Minute)
		if c.config.Archive != nil && c.config.Disk == nil { // as the command does it without the cluster
			must(Clear(t.Context(), c.config.Archive, "maths"))
		} else {
			b.erase(t, room.Job{})
		}
		for range 2 {
			if report := c.latest(); len(report.Lessons)+len(report.Members) > 0 {
				t.Errorf("%+v", report.Lessons)
			}
			time.Sleep(3 * time.Minute)
		}
		for _, place := range slices.Concat(a.places(), b.places(), c.places()) {
			if countParts(place) > 0 {
				t.Error("a part is left")
			}
		}
		a.teach(time.Minute)
		expectSeconds(t, c.latest(), 60)
		a.kill()
		if waiting := b.await(b.start(room.Job{})); slices.Contains(waiting, "relay a") != (a.config.Archive == nil && a.config.Disk != nil) {
			t.Errorf("with a relay down, an erasure waits for %q", waiting)
		}
	})
}

func TestEachLessonOfARoomCanBeRead(t *testing.T) {
	inEachSetup(t, func(t *testing.T, a, _, c *relay) {
		for _, length := range []time.Duration{time.Minute, 2 * time.Minute} {
			a.teach(length)
			time.Sleep(15 * time.Minute)
		}
		a.note(quality.Event{Type: quality.Refused, Reason: "closed"})
		report := c.latest()
		if expectSeconds(t, report, 120); len(report.Lessons) != 3 {
			t.Fatal(report.Lessons)
		}
		expectSeconds(t, must(c.Report(t.Context(), "maths", report.Lessons[0])), 60)
		if got := must(c.Report(t.Context(), "maths", report.Lessons[2])).Members[0].Diagnosis; got != "A join was refused: the room had closed." {
			t.Error(got)
		}
	})
}

func TestPartsWaitOnTheDiskWhileTheArchiveIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := flaky{directory(t), new(atomic.Bool)}
		shared.down.Store(true)
		a, b, c := startRelays(t, shared, nil)
		a.teach(20 * time.Minute)
		time.Sleep(2 * time.Minute)
		if expectSeconds(t, c.latest(), 1200); countParts(a.config.Disk) != 2 || a.failed.Load() == 0 {
			t.Error("the disk lacks the parts, or no failure was counted")
		}
		shared.down.Store(false)
		time.Sleep(sweepEvery + time.Second)
		a.kill()
		b.kill()
		if expectSeconds(t, c.latest(), 1200); countParts(a.config.Disk) > 0 {
			t.Error("the disk keeps what was archived")
		}
	})
}

func TestOldReportsGoAndTheDiskKeepsItsLimit(t *testing.T) {
	inEachSetup(t, func(t *testing.T, a, b, c *relay) {
		a.stop()
		b.stop()
		c.stop() // so that days pass quickly
		for range 4 {
			time.Sleep(day)
			c.teach(time.Minute)
			c.seal(func(*part) bool { return true })
			c.writeSealed(t.Context())
			c.sweep(t.Context())
		}
		if lessons, files := len(c.latest().Lessons), countParts(c.places()[0]); lessons != 2 || files != 3 {
			t.Errorf("%d lessons in %d files are left", lessons, files)
		}
		c.config.DiskBytes = 2 * blockBytes
		if c.sweep(t.Context()); c.config.Archive == nil && (countParts(c.config.Disk) != 1 || c.dropped.Load() != 2) {
			t.Errorf("the disk has %d files", countParts(c.config.Disk))
		}
		expectSeconds(t, c.latest(), 60)
	})
}

func TestAReportNamesTheDaysThatAFullDiskHasRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, c := startRelays(t, nil, func(*Config) {})
		a.stop()
		b.stop()
		c.stop()
		c.config.DiskBytes = 2 * blockBytes
		first := quality.Period{From: time.Now().Add(day), Until: time.Now().Add(day + time.Minute)}
		for range 2 {
			time.Sleep(day)
			c.teach(time.Minute)
			c.seal(func(*part) bool { return true })
			c.writeSealed(t.Context())
			c.sweep(t.Context())
		}
		if got := must(c.Report(t.Context(), "maths", first)); len(got.Lessons) != 1 || !slices.Contains(got.Missing, "what c removed of 2000-01-02, for lack of disk") {
			t.Errorf("%d lessons are left, and the first names %q", len(got.Lessons), got.Missing)
		}
		time.Sleep(c.config.Keep + day)
		if c.sweep(t.Context()); len(must(c.config.Disk.Files(t.Context(), removals))) > 0 {
			t.Error("the note outlasts the reports' days")
		}
	})
}

func TestADamagedFileIsNamedAndTheRestIsRead(t *testing.T) {
	inEachSetup(t, func(t *testing.T, _, _, c *relay) {
		c.teach(time.Minute)
		must(0, c.places()[0].Create(t.Context(), c.inMemory("maths")[0].name()+"x", []byte("junk")))
		report := c.latest()
		if expectSeconds(t, report, 60); len(report.Missing) != 1 {
			t.Error(report.Missing)
		}
	})
}

func TestRefusalsFillNeitherTheLogNorAReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		a := &relay{Keeper: NewKeeper(Config{Relay: "a", Now: time.Now, Log: slog.New(slog.NewTextHandler(&log, nil))})}
		for range 10_000 {
			a.Add(quality.Entry{Event: &quality.Event{Type: quality.Refused, Reason: "bad_token"}})
		}
		for range 100 {
			a.note(quality.Event{Type: quality.Refused, Reason: "not_open"})
		}
		text := log.String()
		if strings.Count(text, "bad_token") != 20 || strings.Count(text, `msg="join refused" room=maths member=ann reason=not_open`) != 100 || a.inMemory("maths")[0].size() != 1 {
			t.Error(text)
		}
	})
}

func TestAClockThatNobodyHasCheckedExpiresNothing(t *testing.T) {
	inEachSetup(t, func(t *testing.T, a, b, c *relay) {
		c.teach(10 * time.Second)
		for _, r := range []*relay{a, b, c} {
			r.stop()
		}
		c.config.Now = func() time.Time { return time.Now().Add(365 * day) }
		c.unchecked.Store(true)
		if c.sweep(t.Context()); countParts(c.places()[0]) == 0 {
			t.Error("the report is gone")
		}
	})
}
