// Package mutation shows that tests can fail, by compiling the code without a mechanism.
package mutation

import (
	"cmp"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/goccy/go-yaml"
)

// TakeOut shows that each test can fail. It is off since it takes minutes. Set it after a change to a listed mechanism: journal/switches.md.
var TakeOut = flag.Bool("take-out", false, "compile the code without each mechanism, and check that its test fails")

// Edit replaces a text that its file has once.
type Edit struct{ File, Text, With string }

type mechanism struct {
	Name, Package, Test string
	Edit                Edit   `yaml:",inline"`
	Also                []Edit // for a rule that is enforced in several places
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
			overlay := Overlay(t, append(m.Also, m.Edit))
			if !*TakeOut {
				return
			}
			printed, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-failfast", "-overlay", overlay, "-run", m.Test, "github.com/brightbay/brightrelay/"+m.Package).CombinedOutput()
			if !strings.Contains(string(printed), "--- FAIL") {
				t.Errorf("%s does not fail without it:\n%s", m.Test, printed)
			}
		})
	}
}

// Overlay returns a file for the go command's -overlay.
func Overlay(t *testing.T, edits []Edit) string {
	t.Helper()
	replace := map[string]string{}
	for _, e := range edits {
		original, err := filepath.Abs(e.File)
		must(t, err)
		source, err := os.ReadFile(cmp.Or(replace[original], original))
		must(t, err)
		if n := strings.Count(string(source), e.Text); n != 1 {
			t.Fatalf("%s has %q %d times", e.File, e.Text, n)
		}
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
