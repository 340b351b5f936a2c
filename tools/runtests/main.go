// Command runtests runs all of the repository's tests, for `make test`.
//
// Most of them run clusters or browsers in real time, so they mostly wait, and yet fail if a neighbour
// starves them. Each lane therefore has cores of its own, and runs one job at a time, the longest first.
package main

import (
	"bytes"
	"context"
	"errors"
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
	"syscall"
	"time"
)

const (
	// laneCores is twice what three tabs and their relays use. On four, their pages stall for tenths of a second.
	laneCores = 8
	// jobTimeout ends a job that hangs. Go's own limit comes first, and prints the stacks.
	jobTimeout = 12 * time.Minute
)

// closingLine matches what go test and node --test end with.
var closingLine = regexp.MustCompile(`(?m)^(ok\s|ℹ (tests|pass|fail|skipped|todo) \d).*\n`)

func main() {
	log.SetFlags(0)
	only := flag.String("only", "", "run the jobs whose names match this regular expression")
	testFlags := flag.String("testflags", "", "flags for the product's Go tests")
	patience := flag.Duration("patience", 30*time.Minute, "how long in all to wait for a calm host")
	share := flag.Float64("steal", 0, "take this share of each core from the tests, as a busy host does; it needs root")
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
	host := machine{read: readCPUTime, taken: *share}
	if *share != 0 {
		if err := steal(cores, *share); err != nil {
			log.Fatal("-steal: ", err)
		}
	}
	go host.watch(context.Background(), *patience, func() cpuTime { return readCPUTime(cores) })
	if failed := runAll(jobs, lanesOf(cores), &host, os.Stdout); len(failed) > 0 {
		os.Exit(1)
	}
}

// lanesOf deals out all the cores. There is always a lane, however few they are.
func lanesOf(cores []int) [][]int {
	lanes := make([][]int, max(1, len(cores)/laneCores))
	for i := range lanes {
		lanes[i] = cores[i*len(cores)/len(lanes) : (i+1)*len(cores)/len(lanes)]
	}
	return lanes
}

// machine is what a run knows of its host.
type machine struct {
	gate
	read  func(cores []int) cpuTime
	taken float64 // by steal, which the kernel does not count as stolen
}

// runAll starts the jobs in their order, and returns the names of those that failed.
func runAll(jobs []job, lanes [][]int, host *machine, out io.Writer) (failed []string) {
	queue := make(chan job, len(jobs))
	for _, j := range jobs {
		queue <- j
	}
	close(queue)
	var total results
	var reporting sync.Mutex
	var running sync.WaitGroup
	began, took := time.Now(), make([]time.Duration, len(lanes))
	for lane, cores := range lanes {
		running.Go(func() {
			runtime.LockOSThread() // a child gets the cores of the thread that starts it
			for j := range queue {
				if j.inRealTime() {
					host.await()
				}
				started := time.Since(began)
				var output []byte
				var err error
				stolen := max(host.taken, worstStealIn(func() { output, err = j.run(cores) }, func() cpuTime { return host.read(cores) }))
				took[lane] = time.Since(began)
				verdict := "passed"
				counted, output := read(output, err != nil)
				reporting.Lock()
				switch {
				case err == nil:
					output = bytes.Join(closingLine.FindAll(output, -1), nil)
				case j.timed && counted.onlyMisses && stolen > noisyShare:
					verdict = "has NO VERDICT"
					counted.excuse(fmt.Sprintf("%s, with up to %.0f%% stolen", j.name, 100*stolen))
				default:
					verdict, failed = fmt.Sprintf("FAILED (%v)", err), append(failed, j.name)
				}
				total.add(j.name, counted)
				fmt.Fprintf(out, "== %s %s in %.0f s, on lane %d, with up to %.0f%% stolen\n%s", j.name, verdict, (took[lane] - started).Seconds(), lane, 100*stolen, output)
				reporting.Unlock()
			}
		})
	}
	running.Wait()
	for lane, cores := range lanes {
		fmt.Fprintf(out, "== lane %d, on cores %v, took %.0f s\n", lane, cores, took[lane].Seconds())
	}
	total.print(out, failed)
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
	group, end, err := newGroup()
	if err != nil {
		return nil, err
	}
	defer end()
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: group}
	return command.CombinedOutput()
}

// newGroup makes a process group that is killed at end, or when this process ends. A job's tests are its grandchildren,
// which a signal to the job would miss.
func newGroup() (id int, end func(), _ error) {
	leader := exec.Command("sh", "-c", "read _; kill -KILL 0")
	leader.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	held, err := leader.StdinPipe()
	if err := errors.Join(err, leader.Start()); err != nil {
		return 0, nil, err
	}
	return leader.Process.Pid, func() { _, _ = held.Close(), leader.Wait() }, nil
}
