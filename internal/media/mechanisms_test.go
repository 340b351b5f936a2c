package media

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/goccy/go-yaml"
)

// takeOut shows that each test can fail, and takes minutes. Set it after a change to the core: journal/switches.md.
var takeOut = flag.Bool("take-out", false, "compile the core without each mechanism, and check that its test fails")

// mechanism is an entry of testdata/mechanisms.yaml.
type mechanism struct{ Name, File, Text, With, Package, Test string }

// Without -take-out, which takes minutes, this checks only that the list still matches the code.
func TestEachMechanismIsHeldByATest(t *testing.T) {
	var mechanisms []mechanism
	list, err := os.ReadFile("testdata/mechanisms.yaml")
	must(t, err)
	must(t, yaml.Unmarshal(list, &mechanisms))
	for _, m := range mechanisms {
		t.Run(m.Name, func(t *testing.T) {
			t.Parallel()
			source, err := os.ReadFile(m.File)
			must(t, err)
			if n := strings.Count(string(source), m.Text); n != 1 {
				t.Fatalf("%s has %q %d times", m.File, m.Text, n)
			}
			if !*takeOut {
				return
			}
			overlay := overlayOf(t, m.File, strings.Replace(string(source), m.Text, m.With, 1))
			printed, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay, "-run", m.Test, "../../"+m.Package).CombinedOutput()
			if !strings.Contains(string(printed), "--- FAIL") {
				t.Errorf("%s does not fail without it:\n%s", m.Test, printed)
			}
		})
	}
}

// overlayOf returns a file for the go command's -overlay, which gives a source file another text.
func overlayOf(t *testing.T, file, text string) string {
	t.Helper()
	original, err := filepath.Abs(file)
	must(t, err)
	changed, overlay := filepath.Join(t.TempDir(), "changed.go"), filepath.Join(t.TempDir(), "overlay.json")
	must(t, os.WriteFile(changed, []byte(text), 0o600))
	mapping, err := json.Marshal(map[string]any{"Replace": map[string]string{original: changed}})
	must(t, err)
	must(t, os.WriteFile(overlay, mapping, 0o600))
	return overlay
}

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}
