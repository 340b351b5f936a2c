package report

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// crash kills relays at once, and waits until they are back.
func crash(t *testing.T, relays ...*relay) {
	time.Sleep(2 * copyEvery)
	for _, r := range relays {
		r.dead.Store(true)
	}
	for _, r := range relays {
		r.kill()
	}
	for _, r := range relays {
		r.restart(t)
	}
	time.Sleep(time.Minute)
}

func TestAReportThatTwoCrashesAtOnceCutShortSaysSo(t *testing.T) {
	for _, length := range []time.Duration{40 * time.Second, 20 * time.Minute} {
		inEachSetup(t, func(t *testing.T, a, b, c *relay) {
			lesson := quality.Period{From: time.Now(), Until: time.Now().Add(length)}
			a.teach(length)
			crash(t, a, b, c)
			for _, asked := range []quality.Period{{}, lesson} {
				if missing := must(c.Report(t.Context(), "maths", asked)).Missing; len(missing) != 1 || !strings.HasPrefix(missing[0], "what a held from 2000-01-01T00:") {
					t.Errorf("of %v, it names %q as missing", length, missing)
				}
			}
			time.Sleep(time.Hour)
			if a.teach(time.Minute); len(c.latest().Missing) > 0 {
				t.Errorf("the next lesson names %q", c.latest().Missing)
			}
			c.erase(t, room.Job{})
			if missing := must(c.Report(t.Context(), "maths", lesson)).Missing; len(missing) > 0 {
				t.Errorf("an erased lesson names %q", missing)
			}
		})
	}
}

func TestOneCrashAtAnyTimeLeavesNothingNamedAsLost(t *testing.T) {
	for _, late := range []time.Duration{0, 700 * time.Millisecond, 1500 * time.Millisecond, 2100 * time.Millisecond, 5 * time.Second} {
		inEachSetup(t, func(t *testing.T, a, _, c *relay) {
			time.Sleep(copyEvery + late)
			a.teach(quality.SampleEvery)
			time.Sleep(late)
			a.kill()
			a.restart(t)
			if time.Sleep(time.Minute); len(c.latest().Missing) > 0 {
				t.Errorf("%v after its first sample, it names %q", late, c.latest().Missing)
			}
		})
	}
}

func TestAWrittenPartLeavesNoNote(t *testing.T) {
	inEachSetup(t, func(t *testing.T, a, _, c *relay) {
		notes := func() int {
			names := namesOf(must(append(a.places(), c.config.Disk)[0].Files(t.Context(), root)))
			return len(slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, begunPrefix) }))
		}
		a.teach(time.Minute)
		during := notes()
		if time.Sleep(time.Minute); during != 1 || notes() != 0 {
			t.Errorf("there were %d, and %d are left", during, notes())
		}
	})
}
