package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
)

// seconds is about what the slow jobs take on one lane. It only orders and splits them, so a wrong figure costs only time.
var seconds = map[string]int{
	"go internal/node":                   450,
	"go internal/control/cluster/sim":    400,
	"go internal/node (timed)":           50,
	"go internal/lab/bench (timed)":      260,
	"go internal/store":                  190,
	"go internal/egress/report":          150,
	"go internal/egress/recording":       200,
	"go internal/store/member":           100,
	"go internal/egress/archive":         80,
	"go cmd/brightrelay":                 80,
	"make model":                         60,
	"go internal/control/api":            55,
	"go internal/media":                  50,
	"go client":                          50,
	"go internal/lab/sim":                45,
	"node web/test/failover.test.js":     150,
	"node web/test/clients.test.js":      50,
	"node web/test/screen-sound.test.js": 45,
	"node web/test/lobby.test.js":        50,
	"node web/test/untroubled.test.js":   50,
	"node web/test/effects.test.js":      45,
	"node web/test/clocks.test.js":       45,
	"node web/test/package.test.js":      45,
	"make lint-go":                       150,
	"node web/test/cover.test.js":        130,
	"node web/test/browsers.test.js":     65,
	"make cross":                         90,
	"go tools/audit":                     140,
	"node web/test/report.test.js":       60,
	"node web/test/recording.test.js":    70,
	"go internal/lab/control":            75,
	"go internal/lab/school (timed)":     50,
	"node web/test/outage.test.js":       50,
	"node web/test/classroom.test.js":    55,
	"node web/test/check.test.js":        40,
	"node web/test/access.test.js":       45,
	"node web/test/example.test.js":      60,
	"node web/test/pages.test.js":        90,
	"node web/test/tracks.test.js":       80,
	"node web/test/moves.test.js":        80,
	"node web/test/withdrawn.test.js":    60,
	"node web/test/repair.test.js":       60,
	"node web/test/choice.test.js":       60,
	"go internal/control/bills":          50,
	"go internal/store (timed)":          40,
}

const (
	usualSeconds = 30
	// partSeconds is what a Go package may take before its tests are split between jobs.
	partSeconds = 100
)

// simulations run without the race detector: it makes them ten times as slow, and sim's own tests cover their threads.
var simulations = []string{"internal/dataplane/channel", "internal/control/cluster/sim", "internal/lab/edgecases", "internal/lab/school", "scenarios"}

// computing jobs fill their lanes and heed no clock. They start first, so that few others share the host's CPU with them.
var computing = regexp.MustCompile(`^(go (internal/control/cluster/sim|internal/lab/edgecases|scenarios)|make (lint-go|cross))( |$)`)

// Go's cache of results cannot see the binary that the tests start. Vet is part of lint.
var goTest = []string{"go", "test", "-count=1", "-vet=off", "-json"}

var nodeTest = []string{"node", "--test", "--test-reporter=spec"}

type job struct {
	name    string
	dir     string
	command []string
	seconds int
	timed   bool // it has checks of time
}

func newJob(name, dir string, command ...string) job {
	return job{name: name, dir: dir, command: command, seconds: cmp.Or(seconds[name], usualSeconds)}
}

// findJobs returns a job for each target, Go package, tool's module and *.test.js under the working directory, in the order to start them.
func findJobs(testFlags, targets []string) ([]job, error) {
	jobs, err := packageJobs(testFlags)
	if err != nil {
		return nil, err
	}
	for _, target := range targets {
		jobs = append(jobs, newJob("make "+target, ".", "make", target))
	}
	err = filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		switch dir := filepath.Dir(path); {
		case err != nil:
			return err
		case holdsNoTests(entry):
			return fs.SkipDir
		case entry.Name() == "go.mod" && dir != ".":
			j := newJob("go "+dir, dir, slices.Concat(goTest, []string{"./..."})...)
			j.timed = true // a module cannot import the mark, so its failures say what they are
			jobs = append(jobs, j)
		case strings.HasSuffix(path, ".test.js"):
			j := newJob("node "+path, ".", slices.Concat(nodeTest, []string{path})...)
			source, err := os.ReadFile(path)
			j.timed = bytes.Contains(source, []byte(`/lib/timed.js"`))
			jobs = append(jobs, j)
			return err
		}
		return nil
	})
	slices.SortStableFunc(jobs, func(a, b job) int { return cmp.Or(a.stage()-b.stage(), b.seconds-a.seconds) })
	return jobs, err
}

func (j job) stage() int {
	if j.inRealTime() {
		return 1
	}
	return 0
}

func (j job) inRealTime() bool { return !computing.MatchString(j.name) }

func holdsNoTests(entry fs.DirEntry) bool {
	return entry.IsDir() && slices.Contains([]string{".git", "bin", "dist", "node_modules", "testdata"}, entry.Name())
}

func packageJobs(testFlags []string) (jobs []job, _ error) {
	list := exec.Command("go", "list", "-json=Dir,Root,TestGoFiles,XTestGoFiles", "./...")
	list.Stderr = os.Stderr
	output, err := list.Output()
	if err != nil {
		return nil, fmt.Errorf("go list: %w", err)
	}
	for packages := json.NewDecoder(bytes.NewReader(output)); packages.More(); {
		var p struct {
			Dir, Root                 string
			TestGoFiles, XTestGoFiles []string
		}
		if err := packages.Decode(&p); err != nil {
			return nil, err
		}
		files := slices.Concat(p.TestGoFiles, p.XTestGoFiles)
		if len(files) == 0 {
			continue
		}
		dir, flags := strings.TrimPrefix(p.Dir, p.Root+"/"), slices.Clone(testFlags)
		if slices.Contains(simulations, dir) {
			flags = slices.DeleteFunc(flags, func(flag string) bool { return flag == "-race" })
		} else { // more tests at once would use up the lane's idle time
			flags = append(flags, fmt.Sprint("-parallel=", min(runtime.NumCPU(), laneCores/2)))
		}
		tests, timed, err := testsIn(p.Dir, files)
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, newJob("go "+dir, dir, slices.Concat(goTest, flags, []string{"."})...).split(tests, timed)...)
	}
	return jobs, nil
}

var testFunction = regexp.MustCompile(`(?m)^func (Test\w+)\(t .*(\n\s*timed\.Test\(t\))?`)

func testsIn(dir string, files []string) (others, timed []string, _ error) {
	for _, file := range files {
		source, err := os.ReadFile(filepath.Join(dir, file))
		if err != nil {
			return nil, nil, err
		}
		for _, match := range testFunction.FindAllSubmatch(source, -1) {
			if len(match[2]) > 0 {
				timed = append(timed, string(match[1]))
			} else {
				others = append(others, string(match[1]))
			}
		}
	}
	return others, timed, nil
}

// split gives a package's timed tests a job, and deals a slow one's others out. The last part runs all that the rest do not, so none can be missed.
func (j job) split(tests, timed []string) (parts []job) {
	selecting := func(flag string, names []string) []string {
		return slices.Concat(j.command, []string{flag, "^(" + strings.Join(names, "|") + ")$"})
	}
	if len(timed) > 0 {
		part := newJob(j.name+" (timed)", j.dir, selecting("-run", timed)...)
		part.timed = true
		parts = append(parts, part)
	}
	count, dealt := max(1, min((j.seconds+partSeconds-1)/partSeconds, len(tests))), slices.Clone(timed)
	for i := range count {
		part := job{name: j.name, dir: j.dir, command: selecting("-skip", dealt), seconds: j.seconds / count}
		if count > 1 {
			part.name = fmt.Sprintf("%s (%d of %d)", j.name, i+1, count)
		}
		if i < count-1 {
			var names []string
			for next := i; next < len(tests); next += count {
				names = append(names, tests[next])
			}
			part.command, dealt = selecting("-run", names), append(dealt, names...)
		}
		parts = append(parts, part)
	}
	return parts
}
