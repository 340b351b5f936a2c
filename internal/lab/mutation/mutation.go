// Package mutation shows that tests can fail, by compiling the code without a mechanism.
package mutation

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

// takeOut shows that each test can fail. It is off since it takes minutes. Set it after a change to a listed mechanism: journal/switches.md.
var takeOut = flag.Bool("take-out", false, "compile the code without each mechanism, and check that its test fails")

// edit replaces a text that its file has once.
type edit struct{ File, Text, With string }

type mechanism struct {
	Name, Package, Test string
	Edit                edit   `yaml:",inline"`
	Also                []edit // for a rule that is enforced in several places
}

// Check tests each mechanism in a YAML list. Without -take-out, it checks only that the list still matches the code.
func Check(t *testing.T, list string) {
	var mechanisms []mechanism
	text, err := os.ReadFile(list)
	must(t, err)
	must(t, yaml.Unmarshal(text, &mechanisms))
	for _, m := range mechanisms {
		t.Run(m.Name, func(t *testing.T) {
			t.Parallel()
			overlay := overlayOf(t, append(m.Also, m.Edit))
			if !*takeOut {
				return
			}
			printed, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-failfast", "-overlay", overlay, "-run", m.Test, "github.com/brightbay/brightrelay/"+m.Package).CombinedOutput()
			if !strings.Contains(string(printed), "--- FAIL") {
				t.Errorf("%s does not fail without it:\n%s", m.Test, printed)
			}
		})
	}
}

// overlayOf returns a file for the go command's -overlay.
func overlayOf(t *testing.T, edits []edit) string {
	t.Helper()
	replace := map[string]string{}
	for _, e := range edits {
		source, err := os.ReadFile(e.File)
		must(t, err)
		if n := strings.Count(string(source), e.Text); n != 1 {
			t.Fatalf("%s has %q %d times", e.File, e.Text, n)
		}
		original, err := filepath.Abs(e.File)
		must(t, err)
		replace[original] = filepath.Join(t.TempDir(), "changed.go")
		must(t, os.WriteFile(replace[original], []byte(strings.Replace(string(source), e.Text, e.With, 1)), 0o600))
	}
	mapping, err := json.Marshal(map[string]any{"Replace": replace})
	must(t, err)
	overlay := filepath.Join(t.TempDir(), "overlay.json")
	must(t, os.WriteFile(overlay, mapping, 0o600))
	return overlay
}

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}
