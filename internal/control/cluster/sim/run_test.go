package sim

import (
	"flag"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
)

var (
	times     = flag.Int("sim.times", 1, "run this many times as many seeds")
	firstSeed = flag.Uint64("sim.seed", 1, "the first seed")
	traceTo   = flag.String("sim.trace", "", "write the trace to this file; select one seed with -run")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // a run makes little but garbage
	m.Run()
}

// size is a cluster, and how many seeds of it a scenario runs.
type size struct{ relays, seeds int }

// simulate runs a scenario as subtests named RELAYS/SEED.
func simulate(t *testing.T, sizes []size, scenario func(w *world)) {
	skipUnderRace(t)
	t.Parallel()
	for _, size := range sizes {
		for i := range uint64(size.seeds * *times) {
			seed := *firstSeed + i
			t.Run(fmt.Sprintf("%d/%d", size.relays, seed), func(t *testing.T) {
				t.Parallel()
				w := worldOf(seed, size.relays)
				w.tracing = *traceTo != ""
				scenario(w)
				report(t, w)
			})
		}
	}
}

func skipUnderRace(t *testing.T) {
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("a run has one goroutine, and the race detector makes it ten times slower")
	}
}

// worldOf gives smaller relays to larger clusters, which keeps a run short.
func worldOf(seed uint64, relays int) *world {
	capacity, zones := 600, 1
	if relays >= 40 {
		capacity = 300
		zones += int(seed % 3)
	}
	return newWorld(seed, relays, zones, capacity)
}

func report(t *testing.T, w *world) {
	t.Logf("%v, %d lessons, moves %v, %d changes of standby, %d changes acknowledged, %d resumes, the worst in %v",
		w.now, len(w.lessons), w.moves, w.lineups, w.acknowledgements, len(w.resumes), w.worstResume())
	if *traceTo != "" {
		if err := os.WriteFile(*traceTo, []byte(strings.Join(w.trace, "\n")), 0o600); err != nil {
			t.Error(err)
		}
	}
	if len(w.violations) > 0 {
		t.Errorf("%d violations, first: %s", len(w.violations), w.violations[0])
	}
}
