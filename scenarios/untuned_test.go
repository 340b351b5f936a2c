//go:build !race

package scenarios_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

// No constant of the media core was fitted to the links in untuned, and none should be. Each bound lies
// between the worst of twelve other seeds, and the best of four without the mechanisms that it names.
func TestUntunedLinks(t *testing.T) {
	files, _ := filepath.Glob("untuned/*.yaml") // the pattern is valid
	for _, file := range files {
		t.Run(strings.TrimSuffix(filepath.Base(file), ".yaml"), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load(file)
			if err != nil {
				t.Fatal(err)
			}
			play(t, s)
		})
	}
}
