package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/brightbay/brightrelay/tools/audit/judge"
	"github.com/brightbay/brightrelay/tools/audit/lab"
	"github.com/brightbay/brightrelay/tools/audit/record"
)

// shortRound takes under half a minute, on three nodes. One without a script is drawn from its seed.
type shortRound struct {
	seed   uint64
	script string
}

var shortRounds = []shortRound{
	{seed: 6},
	{seed: 41},
	// Only the owner's heartbeats are left to say that it has lost its clients.
	{seed: 1, script: "cut R * tcp; cut R c; w 4; chg"},
	// Few drawn rounds strand a moderated lesson, and only that shows a mute that is acknowledged too soon.
	{seed: 1, script: "side M bbbb; cut M *; w 20"},
}

// spareRounds are played only for as long as no round has been judged.
var spareRounds = []shortRound{
	{seed: 2, script: "kill R; w 4; remove"},
	{seed: 3, script: "stop R; w 4; remove"},
	{seed: 4, script: "cut R *; w 4; remove"},
	{seed: 5, script: "drain R; w 4; remove"},
}

// onlyMisses tells tools/runtests of a failure that a busy host explains, as internal/lab/timed does for the product's tests.
const onlyMisses = "only checks of time have failed"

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
	needPrivateNetwork(t)
	o := options{Binary: filepath.Join(t.TempDir(), "brightrelay"), Lessons: fewestLessons}
	if output, err := exec.Command("go", "-C", "../..", "build", "-buildvcs=false", "-o", o.Binary, "./cmd/brightrelay").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	cores, err := lab.ShareCores(1)
	if err != nil {
		t.Fatal(err)
	}
	judged := 0
	for place, round := range slices.Concat(shortRounds, spareRounds) {
		if place >= len(shortRounds) && judged > 0 {
			return
		}
		t.Run(fmt.Sprint("seed ", round.seed), func(t *testing.T) {
			o.Script, o.Keep = round.script, t.TempDir()
			var output bytes.Buffer
			code := o.playRound(round.seed, cores[0], &output)
			t.Log(&output)
			switch {
			case code == 0:
				judged++
			case code == exitInconclusive && bytes.Contains(output.Bytes(), []byte("INCONCLUSIVE")):
				t.Skip("this round could not be judged, and is no pass")
			default:
				judged++
				wantOnlyOpenBugs(t, filepath.Join(o.Keep, fmt.Sprint(round.seed), "record"))
			}
		})
	}
	if judged == 0 {
		t.Error("no round was judged: this machine is too busy (-short leaves the rounds out)\n" + onlyMisses)
	}
}

// needPrivateNetwork skips where the system forbids what a round runs in, as some distributions do for ordinary users.
func needPrivateNetwork(t *testing.T) {
	probe := exec.Command("sh", "-c", ": <>/dev/net/tun")
	probe.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET}
	if output, err := probe.CombinedOutput(); err != nil {
		t.Skipf("no round is played, and this is no pass: they need user namespaces and /dev/net/tun (%v %s)", err, output)
	}
}

// wantOnlyOpenBugs takes the record of a round that failed.
func wantOnlyOpenBugs(t *testing.T, path string) {
	kept, err := record.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	bugs, others := judge.Judge(kept).OpenBugs()
	if others || len(bugs) == 0 {
		t.Fatal("the round failed")
	}
	t.Skipf("known bug journal/bugs/%s.md failed as expected", strings.Join(bugs, ".md and "))
}
