package edgecases

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/report"
)

// removal takes a mechanism out of a file of internal/media, by replacing its text.
type removal struct{ file, text, with string }

// simulateWithout plays a scenario on a core that was compiled without a mechanism, to
// show the failure that it prevents. So the product needs no switch for it.
func simulateWithout(t *testing.T, r removal, file string) (result report.Report) {
	t.Helper()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	original, err := filepath.Abs(filepath.Join("../../media", r.file))
	must(err)
	source, err := os.ReadFile(original)
	must(err)
	if n := strings.Count(string(source), r.text); n != 1 {
		t.Fatalf("%s has %q %d times", r.file, r.text, n)
	}
	changed, overlay := filepath.Join(t.TempDir(), "changed.go"), filepath.Join(t.TempDir(), "overlay.json")
	must(os.WriteFile(changed, []byte(strings.Replace(string(source), r.text, r.with, 1)), 0o600))
	mapping, err := json.Marshal(map[string]any{"Replace": map[string]string{original: changed}})
	must(err)
	must(os.WriteFile(overlay, mapping, 0o600))

	play := exec.CommandContext(t.Context(), "go", "run", "-overlay", overlay, "./testdata/play")
	play.Stdin, play.Stderr = strings.NewReader(file), t.Output()
	printed, err := play.Output()
	must(err)
	must(json.Unmarshal(printed, &result))
	return result
}
