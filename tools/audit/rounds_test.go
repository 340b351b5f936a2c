package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/brightbay/brightrelay/tools/audit/lab"
)

// shortRounds take under half a minute each, on three nodes. One without a script is drawn from its seed.
var shortRounds = []struct {
	seed   uint64
	script string
}{
	{seed: 6},
	{seed: 41},
	// Only the owner's heartbeats are left to say that it has lost its clients.
	{seed: 1, script: "cut R * tcp; cut R c; w 4; chg"},
}

func TestMain(m *testing.M) {
	if lab.Inside() { // A round is this program, run again.
		main()
	}
	os.Exit(m.Run())
}

func TestShortRoundsFindNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays real nodes for over a minute")
	}
	o := options{Binary: filepath.Join(t.TempDir(), "brightrelay"), Lessons: fewestLessons}
	if output, err := exec.Command("go", "-C", "../..", "build", "-buildvcs=false", "-o", o.Binary, "./cmd/brightrelay").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	cores, err := lab.ShareCores(1)
	if err != nil {
		t.Fatal(err)
	}
	for _, round := range shortRounds {
		t.Run(fmt.Sprint("seed ", round.seed), func(t *testing.T) {
			o.Script = round.script
			var output bytes.Buffer
			switch code := o.playRound(round.seed, cores[0], &output); {
			case code == 0:
				t.Log(&output)
			case code == exitInconclusive && bytes.Contains(output.Bytes(), []byte("INCONCLUSIVE")):
				t.Skip(&output) // This machine is too busy, or allows no private network.
			default:
				t.Fatal(&output)
			}
		})
	}
}
