package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func TestLanesShareOutAllTheCores(t *testing.T) {
	for _, want := range [][][]int{{{4, 5}}, {{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}}, {{0, 2, 4, 6, 8, 10, 12, 14}, {16, 17, 18, 19, 20, 21, 22, 23, 24}}} {
		if got := lanesOf(slices.Concat(want...)); !reflect.DeepEqual(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestAFailureIsPrintedWholeAndStopsNoOtherJob(t *testing.T) {
	cores, err := allowedCores()
	if err != nil {
		t.Fatal(err)
	}
	core := cores[len(cores)-1]
	var out bytes.Buffer
	failed := runAll([]job{
		newJob("bad", ".", "sh", "-c", "grep Cpus_allowed_list /proc/self/status; exit 1"),
		newJob("good", ".", "printf", `chatter\nok  \tpackage\nℹ pass 3\n`),
	}, [][]int{{core}}, &machine{read: readCPUTime}, &out)
	if !slices.Equal(failed, []string{"bad"}) {
		t.Errorf("%v failed", failed)
	}
	for text, want := range map[string]bool{fmt.Sprintf("list:\t%d\n", core): true, "ok  \tpackage\nℹ pass 3\n": true, "chatter": false} {
		if strings.Contains(out.String(), text) != want {
			t.Errorf("%q should be printed: %v. Got:\n%s", text, want, &out)
		}
	}
}

// The job's child holds a pipe, which ends with it.
func TestAJobsChildrenEndWithAKilledRunner(t *testing.T) {
	if path := os.Getenv("PIPE"); path != "" {
		cores, _ := allowedCores()
		_, _ = newJob("slow", ".", "sh", "-c", `(echo running; sleep 20; echo outlived it) >"$PIPE" & wait`).run(cores)
		return
	}
	path := filepath.Join(t.TempDir(), "pipe")
	runner := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	runner.Env = append(os.Environ(), "PIPE="+path)
	if err := errors.Join(syscall.Mkfifo(path, 0o600), runner.Start()); err != nil {
		t.Fatal(err)
	}
	pipe, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	_, _ = runner.Process.Kill(), runner.Wait()
	if said, _ := io.ReadAll(pipe); strings.Contains(string(said), "outlived") {
		t.Error("a job's child outlived the runner")
	}
}

func TestEveryTestIsFoundAndRunsOnce(t *testing.T) {
	t.Chdir(t.TempDir())
	tests := []string{"TestA(t", "TestAB(t", "TestB(t", "TestC(t", "TestThatTheSearchMisses(_"}
	source := "package node\nimport \"testing\"\n"
	for _, test := range tests {
		source += "func " + test + " *testing.T) {}\n"
	}
	for path, text := range map[string]string{
		"go.mod": "module m\n", "internal/node/a_test.go": source, "untested/a.go": "package untested\n",
		"tools/new/go.mod": "module n\n", "web/test/deep/new.test.js": "", "web/node_modules/other.test.js": "",
	} {
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	jobs, err := findJobs([]string{"-v"}, []string{"alerts"})
	if err != nil {
		t.Fatal(err)
	}
	parts, others := jobs[:len(jobs)-3], jobs[len(jobs)-3:]
	for i, want := range []string{"make alerts", "go tools/new", "node web/test/deep/new.test.js"} {
		if others[i].name != want {
			t.Errorf("got %q, want %q", others[i].name, want)
		}
	}
	cores, _ := allowedCores()
	var ran string
	for _, part := range parts {
		output, err := part.run(cores)
		if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		ran += string(output)
	}
	for _, test := range tests {
		name, _, _ := strings.Cut(test, "(")
		if runs := strings.Count(ran, "--- PASS: "+name+" "); runs != 1 || len(parts) < 2 {
			t.Errorf("%s ran %d times in %d parts", name, runs, len(parts))
		}
	}
}
