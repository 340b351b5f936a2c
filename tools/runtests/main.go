// Command runtests runs all of the repository's tests, for `make test`.
//
// Most of them run clusters or browsers in real time, so they mostly wait, and yet fail if a neighbour
// starves them. Each lane therefore has cores of its own, and runs one job at a time, the longest first.
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// laneCores is the least with which the browsers' tests enforce their time limits.
	laneCores = 4
	// jobTimeout ends a job that hangs. Go's own limit comes first, and prints the stacks.
	jobTimeout = 12 * time.Minute
)

// closingLine matches what go test and node --test end with.
var closingLine = regexp.MustCompile(`(?m)^(ok\s|ℹ (tests|pass|fail|skipped|todo) \d).*\n`)

func main() {
	log.SetFlags(0)
	only := flag.String("only", "", "run the jobs whose names match this regular expression")
	testFlags := flag.String("testflags", "", "flags for the product's Go tests")
	flag.Parse() // the arguments are targets of make, to run beside the tests
	pattern, err := regexp.Compile(*only)
	if err != nil {
		log.Fatal(err)
	}
	jobs, err := findJobs(strings.Fields(*testFlags), flag.Args())
	if err != nil {
		log.Fatal(err)
	}
	if jobs = slices.DeleteFunc(jobs, func(j job) bool { return !pattern.MatchString(j.name) }); len(jobs) == 0 {
		log.Fatalf("no job matches %q", *only)
	}
	cores, err := allowedCores()
	if err != nil {
		log.Fatal(err)
	}
	if failed := runAll(jobs, cores, os.Stdout); len(failed) > 0 {
		log.Fatalf("== FAILED: %s", strings.Join(failed, ", "))
	}
}

// lanesOf deals out all the cores, at least width to a lane. There is always a lane, however few they are.
func lanesOf(cores []int, width int) [][]int {
	lanes := make([][]int, max(1, len(cores)/width))
	for i := range lanes {
		lanes[i] = cores[i*len(cores)/len(lanes) : (i+1)*len(cores)/len(lanes)]
	}
	return lanes
}

// runAll starts the wide jobs and then the others, each in their order, and returns the names of those that failed.
func runAll(jobs []job, cores []int, out io.Writer) (failed []string) {
	wide, narrow := make(chan job, len(jobs)), make(chan job, len(jobs))
	for _, j := range jobs {
		if j.wide {
			wide <- j
		} else {
			narrow <- j
		}
	}
	close(wide)
	close(narrow)
	var reporting sync.Mutex
	drain := func(queue chan job, lane []int) {
		runtime.LockOSThread() // a child gets the cores of the thread that starts it
		for j := range queue {
			began := time.Now()
			output, err := j.run(lane)
			verdict := "passed"
			reporting.Lock()
			if err != nil {
				verdict, failed = fmt.Sprintf("FAILED (%v)", err), append(failed, j.name)
			} else {
				output = bytes.Join(closingLine.FindAll(output, -1), nil)
			}
			fmt.Fprintf(out, "== %s %s in %.0f s, on cores %d to %d\n%s", j.name, verdict, time.Since(began).Seconds(), lane[0], lane[len(lane)-1], output)
			reporting.Unlock()
		}
	}
	var running sync.WaitGroup
	for _, pair := range lanesOf(cores, 2*laneCores) {
		running.Go(func() {
			drain(wide, pair)
			for _, lane := range lanesOf(pair, laneCores) {
				running.Go(func() { drain(narrow, lane) })
			}
		})
	}
	running.Wait()
	return failed
}

func (j job) run(cores []int) (output []byte, _ error) {
	if err := confineThread(cores); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), jobTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, j.command[0], j.command[1:]...)
	command.Dir, command.WaitDelay = j.dir, 10*time.Second // for children that keep its output open
	return command.CombinedOutput()
}
