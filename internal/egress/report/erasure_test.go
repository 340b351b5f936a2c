package report

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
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

// start makes a job for the room "maths", as the API does.
func (r *relay) start(j room.Job) room.Job {
	j.Room = "maths"
	return r.registry().Add(j, r.config.Now())
}

// await returns those for whom a job still waits after some seconds.
func (r *relay) await(j room.Job) (waiting []string) {
	for range 500 {
		waiting = must(r.Spread(context.Background(), j))
		synctest.Wait()
		for _, h := range r.registry().Waiting(j) {
			waiting = append(waiting, strings.TrimSpace(string(h.Kind)+" "+h.Host))
		}
		if len(waiting) == 0 {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	return waiting
}

func (r *relay) erase(t *testing.T, j room.Job) {
	t.Helper()
	if waiting := r.await(r.start(j)); len(waiting) > 0 {
		t.Fatalf("the erasure waits for %q", waiting)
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

// stored returns the names and the text of all files.
func stored(relays ...*relay) (text string) {
	for _, r := range relays {
		for _, place := range r.places() {
			for _, f := range must(place.Files(context.Background(), root)) {
				if text += f.Name + "\n"; f.Size > 0 {
					text += string(must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(must(place.Read(context.Background(), f.Name))))))))
				}
			}
		}
	}
	return text
}

// hold adds a lesson, in which the tutor's trouble is not sent to any student.
func (r *relay) hold(length time.Duration, students ...string) room.LessonID {
	id := room.LessonID{Room: "maths", Started: room.MillisOf(time.Now())}
	for range length / quality.SampleEvery {
		time.Sleep(quality.SampleEvery)
		for _, member := range append(students, "tutor") {
			s := quality.Sample{DurationMS: 2000, Loss: 0.1}
			if member == "tutor" {
				s.NotSentTo = quality.IDs(strings.Join(students, " "))
			}
			r.Add(quality.Entry{Room: "maths", Lesson: int64(id.Started), Person: quality.Person{ID: member, Name: strings.ToUpper(member)}, Sample: &s})
		}
	}
	return id
}

func (r *relay) secondsIn(id room.LessonID) (text string) {
	report := must(r.LessonReport(context.Background(), id, quality.Period{}))
	for _, m := range report.Members {
		text += fmt.Sprint([]any{m.ID, m.Totals.Seconds})
	}
	return text + strings.Join(report.Missing, ",")
}

func TestALessonsReportAndErasureTakeThatLessonAlone(t *testing.T) {
	inEachSetup(t, func(t *testing.T, a, b, c *relay) {
		lessons := []room.LessonID{a.hold(20*time.Minute, "ann.lee"), a.hold(10*time.Second, "ben.ray"), a.hold(time.Minute, "cy.poe")} // with no pause, and the tutor stays
		want := []string{"[ann.lee 1200][tutor 1200]", "[ben.ray 10][tutor 10]", "[cy.poe 60][tutor 60]"}
		for round := range 3 {
			switch round {
			case 1:
				c.erase(t, room.Job{Lesson: lessons[1].Started})
				want[1] = ""
			case 2:
				time.Sleep(20 * time.Minute)
			}
			for i, id := range lessons {
				if got := c.secondsIn(id); got != want[i] {
					t.Errorf("in round %d, lesson %d has %q, want %q", round, i, got, want[i])
				}
			}
		}
		if all := stored(a, b, c); strings.Contains(all, "ben.ray") || !strings.Contains(all, "cy.poe") {
			t.Error("the files have the wrong students")
		}
	})
}

func TestAMembersErasureLeavesNothingOfThemAndAllOfTheOthers(t *testing.T) {
	inEachSetup(t, func(t *testing.T, a, b, c *relay) {
		id := a.hold(20*time.Minute, "ann.lee", "ben.ray", "cy.poe") // some is written, and some in memory
		for _, member := range []string{"ann.lee", "cy.poe"} {
			c.erase(t, room.Job{Member: member})
		}
		for range 2 {
			if got := c.secondsIn(id); got != "[ben.ray 1200][tutor 1200]" {
				t.Errorf("it has %q", got)
			}
			if all := strings.ToLower(stored(a, b, c)); strings.Contains(all, "ann.lee") || strings.Contains(all, "cy.poe") || !strings.Contains(all, `"not_sent_to":"ben.ray"`) {
				t.Error("the files have the wrong students")
			}
			time.Sleep(20 * time.Minute)
		}
		if got := c.secondsIn(a.hold(time.Minute, "ann.lee")); got != "[ann.lee 60][tutor 60]" {
			t.Errorf("a later lesson has %q", got)
		}
	})
}

func TestAConnectionThatOutlastsItsMemberUndoesNoErasure(t *testing.T) {
	inEachSetup(t, func(t *testing.T, a, b, c *relay) {
		a.teach(time.Minute)
		for unheard := 2 * time.Second; unheard <= 30*time.Second; unheard += 2 * time.Second {
			if time.Sleep(2 * time.Second); unheard == 16*time.Second {
				c.erase(t, room.Job{})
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
		c.erase(t, room.Job{})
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
		c.erase(t, room.Job{})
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

func TestAnErasureThatReachesADiskLateTakesNoLaterLesson(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, c := startRelays(t, nil, nil)
		a.teach(time.Minute)
		time.Sleep(time.Minute)
		b.kill()
		j := c.start(room.Job{})
		c.await(j)
		b.restart(t)
		a.teach(20 * time.Second)
		time.Sleep(30 * time.Second) // so that some is written, and some in memory
		a.teach(20 * time.Second)
		c.registry().Restore(room.Jobs{j}) // every holder applies it again
		if waiting := c.await(j); len(waiting) > 0 {
			t.Errorf("it waits for %q", waiting)
		}
		expectSeconds(t, c.latest(), 40)
	})
}

func TestAnErasureWaitsForTheDiskOfARelayThatWasForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, c := startRelays(t, nil, nil)
		a.teach(time.Minute)
		time.Sleep(30 * time.Second)
		a.kill()
		a.unlisted.Store(true)
		j := c.start(room.Job{})
		time.Sleep(day)
		if waiting := c.await(j); !slices.Equal(waiting, []string{"relay a"}) || countParts(a.config.Disk) != 1 {
			t.Fatalf("it waits for %q, and the disks have %v files", waiting, partsOn(a, b, c))
		}
		a.restart(t)
		time.Sleep(time.Second)
		if expectNothing(t, a, b, c); len(c.registry().Waiting(j)) > 0 {
			t.Error("it is still pending")
		}
	})
}

func TestADiskThatWasDeclaredWipedAndReturnsBringsNothingBack(t *testing.T) {
	for _, dropped := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			a, b, c := startRelays(t, nil, nil)
			a.teach(time.Minute)
			time.Sleep(30 * time.Second)
			a.kill()
			must(0, c.registry().ForgetHolder(t.Context(), a.diskID, ""))
			if c.erase(t, room.Job{}); dropped {
				c.registry().DropJobs()
			}
			a.restart(t)
			time.Sleep(time.Second)
			expectNothing(t, a, b, c)
		})
	}
}

func TestARelayIsAHolderOnlyWhileItsDiskHasReportsForTheArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var down atomic.Bool
		a, _, c := startRelays(t, flaky{directory(t), &down}, nil)
		for _, isDown := range []bool{false, true, false} {
			down.Store(isDown)
			a.teach(time.Minute)
			time.Sleep(3 * time.Minute)
			if holds := slices.ContainsFunc(c.registry().Holders(), func(h room.Holder) bool { return h.Host == "a" }); holds != isDown {
				t.Errorf("the archive is down: %t, and the relay is a holder: %t", isDown, holds)
			}
		}
		a.kill()
		c.erase(t, room.Job{})
		expectNothing(t, c)
	})
}

func TestNoReportReachesADiskThatTheStoreDoesNotList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var down atomic.Bool
		r := startInZones(t, flaky{directory(t), &down}, nil, "")[0]
		r.teach(time.Minute)
		down.Store(true)
		for _, storeDown := range []bool{true, false} {
			r.registry().Down.Store(storeDown)
			if time.Sleep(time.Minute); (countParts(r.config.Disk) == 0) != storeDown {
				t.Errorf("the store is down: %t, and the disk has %v files", storeDown, partsOn(r))
			}
			expectSeconds(t, r.latest(), 60)
		}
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
				c.erase(t, room.Job{})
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

func TestAnErasureWaitsForAnArchiveThatOnlyAnotherNodeHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var down atomic.Bool
		a, b, c := startRelays(t, nil, func(c *Config) {
			if c.Relay == "a" {
				c.Archive = flaky{directory(t), &down}
			}
		})
		a.teach(time.Minute)
		if time.Sleep(time.Minute); countParts(a.config.Archive) == 0 {
			t.Fatal("there is nothing to erase")
		}
		down.Store(true)
		j := b.start(room.Job{})
		if waiting := b.await(j); !slices.Equal(waiting, []string{"reports"}) || b.registry().Waiting(j)[0].Failure != errDown.Error() {
			t.Errorf("while the archive is down, it waits for %+v", b.registry().Waiting(j))
		}
		if down.Store(false); len(b.await(j)) > 0 {
			t.Error("it is still pending")
		}
		expectNothing(t, a, b, c)
	})
}

func TestAPlaceThatIsPutBackToBeforeAnErasureAppliesItAgain(t *testing.T) {
	inEachSetup(t, func(t *testing.T, a, b, c *relay) {
		a.teach(time.Minute)
		time.Sleep(3 * time.Minute)
		place, copied := c.places()[0], map[string][]byte{}
		for _, f := range must(place.Files(t.Context(), root)) {
			copied[f.Name] = must(place.Read(t.Context(), f.Name))
		}
		c.erase(t, room.Job{})
		must(place.Remove(t.Context(), root))
		for name, data := range copied {
			must(0, place.Create(t.Context(), name, data))
		}
		time.Sleep(2 * followEvery)
		expectNothing(t, a, b, c)
	})
}

func TestWhatAKilledRelayWroteJustAfterAnErasureIsNeverShownAndSoonRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := directory(t)
		a, b, c := startRelays(t, shared, nil)
		a.teach(10 * time.Second)
		late := a.inMemory("maths")[0].file()
		a.kill()
		c.erase(t, room.Job{})
		must(0, archive.Ensure(t.Context(), shared, late.name, late.data))
		if report := b.latest(); len(report.Lessons) > 0 {
			t.Errorf("%+v", report.Lessons)
		}
		time.Sleep(sweepEvery)
		expectNothing(t, b, c)
	})
}

func TestARestoredErasureIsAppliedThoughALaterOneCameFirst(t *testing.T) {
	inEachSetup(t, func(t *testing.T, a, b, c *relay) {
		a.teach(time.Minute)
		restored := room.Job{Number: room.JobNumber(time.Now().UnixMilli()), Room: "maths"}
		time.Sleep(10 * time.Minute)
		c.await(c.registry().Add(room.Job{Room: "physics"}, time.Now()))
		c.registry().Restore(room.Jobs{restored})
		time.Sleep(2 * followEvery)
		expectNothing(t, a, b, c)
	})
}

func TestNoClockDecidesWhatAnErasureTakes(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			var ahead atomic.Int64
			r := startInZones(t, nil, func(c *Config) { c.Now = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) } }, "")[0]
			r.teach(20 * time.Second)
			time.Sleep(time.Minute)
			ahead.Store(int64(step))
			r.erase(t, room.Job{})
			expectNothing(t, r)
			r.stop()
			ahead.Store(int64(-2 * time.Hour))
			r.restart(t)
			r.teach(time.Minute)
			time.Sleep(4 * time.Hour)
			expectSeconds(t, r.latest(), 60)
		})
	}
}

func TestAnEarlierReleasesErasureIsRefusedRatherThanIgnored(t *testing.T) {
	if _, err := NewKeeper(Config{}).Answer(t.Context(), Request{Room: "maths", Erase: time.Now()}); err == nil {
		t.Error("it passes for done")
	}
}

func TestErasingTheArchiveAloneTakesWhatRelaysHoldOfItsLessonsAndNothingLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := directory(t)
		a, b, c := startRelays(t, shared, nil)
		over, running := a.hold(time.Minute, "ann.lee"), a.hold(10*time.Second, "ben.ray")
		must(Clear(t.Context(), shared, "maths"))
		for range 5 {
			time.Sleep(quality.SampleEvery)
			a.Add(quality.Entry{Room: "maths", Lesson: int64(running.Started), Person: quality.Person{ID: "tutor"}, Sample: &quality.Sample{DurationMS: 2000}})
		}
		later := a.hold(time.Minute, "cy.poe")
		for range 2 {
			if got := fmt.Sprintf("%s,%s,%s", c.secondsIn(over), c.secondsIn(running), c.secondsIn(later)); got != ",[tutor 10],[cy.poe 60][tutor 60]" {
				t.Errorf("the lessons have %q", got)
			}
			time.Sleep(20 * time.Minute)
		}
		if all := stored(a, b, c); strings.Contains(all, "ann.lee") || strings.Contains(all, "ben.ray") {
			t.Error("a file names a student who was erased")
		}
	})
}
