package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/brightbay/brightrelay/internal/lab/timed"
)

// results counts tests and subtests. Each that skipped has a line with its name and its reason.
type results struct {
	passed, failed int
	skipped        []string
	// onlyMisses says that a job ran to its end, and that all of its failures are of checks of time.
	onlyMisses bool
	// unjudged counts the failed tests of the jobs with no verdict.
	unjudged  int
	noVerdict []string
}

// knownBug is how the reason of a test that is marked as one begins, in Go and in JavaScript.
const knownBug = "known bug journal/bugs/"

var (
	goLogLine = regexp.MustCompile(`^\s+\S+\.go:\d+: (.*)`)
	nodeCount = regexp.MustCompile(`(?m)^ℹ (pass|fail|cancelled) (\d+)$`)
	nodeSkip  = regexp.MustCompile(`(?m)^ *[﹣✔✖⚠] (.*) \([\d.]+ms\) # (.*)$`)
	// nodeFailure heads an entry under "failing tests". A test that fails only for its subtests has none.
	nodeFailure = regexp.MustCompile(`(?m)^✖ .*$`)
	// strayFailure is one that came when its test had ended, and so is in no test's result.
	strayFailure = regexp.MustCompile(`(?m)^(panic:|fatal error:|WARNING: DATA RACE|ℹ Error:)`)
)

// read returns a job's results, and the part of its output that a person needs. A job with no tests counts as one.
func read(output []byte, failed bool) (results, []byte) {
	r, text := readGo(output)
	if r.passed+r.failed+len(r.skipped) == 0 {
		r = readNode(string(text))
	}
	r.onlyMisses = r.onlyMisses && !strayFailure.Match(text)
	if failed {
		r.failed = max(1, r.failed)
	} else if len(r.skipped) == 0 {
		r.passed = max(1, r.passed)
	}
	return r, text
}

// readGo takes the events of go test -json, and drops the output of tests that did not fail. Other lines stay as they are.
func readGo(output []byte) (r results, text []byte) {
	type test struct{ Package, Test string }
	type event struct {
		test
		Action, Output string
	}
	var events []event
	reasons, quiet, settled := map[test]string{}, map[test]bool{}, map[test]bool{}
	for line := range bytes.Lines(output) {
		var e event
		if json.Unmarshal(line, &e) != nil || e.Action == "" {
			e = event{Output: string(line)}
		}
		if events = append(events, e); e.Test == "" {
			continue
		}
		settled[e.test] = settled[e.test] || e.Action == "pass" || e.Action == "skip" || strings.TrimSpace(e.Output) == timed.OnlyMisses
		switch logged := goLogLine.FindStringSubmatch(e.Output); {
		case logged != nil && !strings.HasPrefix(reasons[e.test], knownBug):
			reasons[e.test] = logged[1]
		case e.Action == "pass":
			r.passed, quiet[e.test] = r.passed+1, true
		case e.Action == "skip":
			r.skipped, quiet[e.test] = append(r.skipped, e.Test+": "+cmp.Or(reasons[e.test], "no reason given")), true
		case e.Action == "fail":
			r.failed++
		}
	}
	r.onlyMisses = r.failed > 0 && !slices.Contains(slices.Collect(maps.Values(settled)), false)
	for _, e := range events {
		if !quiet[e.test] {
			text = append(text, e.Output...)
		}
	}
	return r, text
}

// readNode takes the spec reporter's lines. A test marked as todo counts as skipped.
func readNode(output string) (r results) {
	output, failures, _ := strings.Cut(output, "\n✖ failing tests:") // which repeats them
	names := slices.DeleteFunc(nodeFailure.FindAllString(failures, -1), func(line string) bool { return strings.Contains(line, "# "+knownBug) })
	r.onlyMisses = len(names) > 0 && strings.Contains(output, "the file ran to its end\n") &&
		!slices.ContainsFunc(names, func(line string) bool { return !strings.HasPrefix(line, "✖ timed: ") })
	for _, found := range nodeCount.FindAllStringSubmatch(output, -1) {
		if count, _ := strconv.Atoi(found[2]); found[1] == "pass" {
			r.passed += count
		} else {
			r.failed += count
		}
	}
	for _, found := range nodeSkip.FindAllStringSubmatch(output, -1) {
		r.skipped = append(r.skipped, found[1]+": "+found[2])
	}
	return r
}

func (r *results) excuse(job string) {
	r.failed, r.unjudged, r.noVerdict = 0, r.failed, []string{job}
}

func (r *results) add(job string, more results) {
	r.passed, r.failed = r.passed+more.passed, r.failed+more.failed
	r.unjudged, r.noVerdict = r.unjudged+more.unjudged, append(r.noVerdict, more.noVerdict...)
	for _, line := range more.skipped {
		r.skipped = append(r.skipped, job+": "+line)
	}
}

func (r *results) print(out io.Writer, failedJobs []string) {
	slices.Sort(r.skipped)
	list := func(title string, known bool) {
		lines := slices.DeleteFunc(slices.Clone(r.skipped), func(line string) bool { return strings.Contains(line, knownBug) != known })
		if len(lines) > 0 {
			fmt.Fprintf(out, "== %d %s:\n%s\n", len(lines), title, strings.Join(lines, "\n"))
		}
	}
	list("skipped as known bugs", true)
	list("skipped for other reasons", false)
	for _, job := range r.noVerdict {
		fmt.Fprintf(out, "== NO VERDICT: %s\n", job)
	}
	if len(failedJobs) > 0 {
		fmt.Fprintf(out, "== FAILED: %s\n", strings.Join(failedJobs, ", "))
	}
	fmt.Fprintf(out, "%d passed, %d failed, %d skipped\n", r.passed, r.failed, len(r.skipped)+r.unjudged)
}
