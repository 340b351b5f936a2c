package bench

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/goccy/go-yaml"

	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/mutation"
	"github.com/brightbay/brightrelay/internal/lab/report"
)

// spoiled is a build with faults, and the checks of the bench and of the audit that must report them.
type spoiled struct {
	Name         string
	Edits        []mutation.Edit
	Bench, Audit []string
	Event        string   // the bench's
	Round        []string // the audit's arguments
}

// Without -take-out, it checks only that the list still matches the code.
func TestEachCheckTripsOnASpoiledBuild(t *testing.T) {
	var builds []spoiled
	text, err := os.ReadFile("testdata/spoiled.yaml")
	if err == nil {
		err = yaml.UnmarshalWithOptions(text, &builds, yaml.Strict())
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range builds {
		t.Run(s.Name, func(t *testing.T) {
			overlay, binary := mutation.Overlay(t, s.Edits), filepath.Join(t.TempDir(), "brightrelay")
			if !*mutation.TakeOut {
				return
			}
			if output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlay, "-o", binary, "../../../cmd/brightrelay").CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, output)
			}
			if len(s.Bench) > 0 {
				t.Run("bench", func(t *testing.T) { s.wantBenchTrips(t, binary) })
			}
			t.Run("audit", func(t *testing.T) { s.wantAuditTrips(t, binary) })
		})
	}
}

func (s spoiled) wantBenchTrips(t *testing.T, binary string) {
	result, err := Run(t.Context(), faultCase{event: s.Event}.scenario(t), Options{Cluster: harness.Config{Binary: binary, Args: []string{oneShard}}})
	if err != nil {
		t.Fatal(err)
	}
	p := result.Report.Promises
	promises := map[string]report.Promise{"identical": p.Identical, "budget": p.Budget, "age": p.Age, "durable": p.Durable, "resume": p.Resume}
	for _, name := range s.Bench {
		if t.Logf("%s: %+v", name, promises[name]); promises[name].Violations == 0 {
			t.Errorf("%s does not trip", name)
		}
	}
}

func (s spoiled) wantAuditTrips(t *testing.T, binary string) {
	args := []string{"-C", "../../../tools/audit", "run", ".", "--binary", binary, "--keep", t.TempDir()}
	verdict, _ := exec.CommandContext(t.Context(), "go", append(args, s.Round...)...).CombinedOutput()
	t.Logf("%s", verdict)
	for _, name := range s.Audit {
		if !regexp.MustCompile(`(?m)^` + name + ` +[1-9]\d* violations`).Match(verdict) {
			t.Errorf("%s does not trip", name)
		}
	}
}
