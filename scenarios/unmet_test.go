//go:build !race

package scenarios_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/lab/sim"
)

// The files in unmet have the right values as their bounds, and the relay does not reach them yet.
func TestEachUnmetScenarioKeepsThePromisesAndStillMissesABound(t *testing.T) {
	files, _ := filepath.Glob("unmet/*.yaml") // the pattern is valid
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load(file)
			if err != nil {
				t.Fatal(err)
			}
			if share := mostPackets / packets(s); share < 1 {
				thin(s, share)
			}
			result, err := sim.Run(s, sim.Options{})
			if err != nil {
				t.Fatal(err)
			}
			r := result.Report
			for _, o := range r.Expectations {
				if o.Uncounted {
					t.Errorf("%s.%s has nothing to count, so its miss shows no fault", o.Scope, o.Field)
				} else if !o.Met {
					t.Logf("known to miss %s.%s, with %.4g", o.Scope, o.Field, o.Value)
				}
			}
			if !slices.ContainsFunc(r.Expectations, func(o report.Outcome) bool { return !o.Met }) {
				t.Error("it meets every bound now: move it out of unmet, and out of that table in docs/scenarios.md")
			}
			if r.Judge(nil); r.Verdict != report.Pass {
				_ = r.Print(t.Output())
				t.Error("a promise is broken")
			}
		})
	}
}
