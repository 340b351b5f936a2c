//go:build !race

package scenarios_test

import (
	"path/filepath"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

// The files in unmet have the right values as their bounds, and the relay does not reach them all yet.
func TestEachUnmetScenarioKeepsItsOtherBoundsAndItsCeilings(t *testing.T) {
	// Their bounds are on rare events, and need more lessons than most.
	const mostUnmetPackets = 4 * mostPackets
	files, _ := filepath.Glob("unmet/*.yaml") // the pattern is valid
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load(file)
			if err != nil {
				t.Fatal(err)
			}
			if len(ceilings[s.Name]) == 0 {
				t.Error("it misses no bound: move it out of unmet, and out of that section of README.md")
			}
			if share := mostUnmetPackets / packets(s); share < 1 {
				thin(s, share)
			}
			play(t, s)
		})
	}
}
