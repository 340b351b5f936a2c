package capacity

import (
	"io/fs"
	"os"
	"strings"
	"testing"
	"testing/fstest"
	"time"
)

// procWith makes a proc file system with the machine's times, and this process's processors and nice value.
func procWith(t *testing.T, stat, allowed, nice string) (mount string) {
	t.Helper()
	if allowed != "" { // a kernel that knows none has no such line
		allowed = "Cpus_allowed_list:\t" + allowed + "\n"
	}
	mount = t.TempDir()
	err := os.CopyFS(mount, fstest.MapFS{
		"stat":     {Data: []byte(stat)},
		"self":     {Data: []byte("7"), Mode: fs.ModeSymlink},
		"7/status": {Data: []byte("Cpus_allowed:\tf\n" + allowed + "Mems_allowed:\t1\n")},
		"7/stat":   {Data: []byte("7 (a) b) S 1 7 7 0 -1 4194304 90 0 0 0 5 5 0 0 20 " + nice + " 9 0 100" + strings.Repeat(" 0", 30) + "\n")},
	})
	if err != nil {
		t.Fatal(err)
	}
	return mount
}

func TestIdleTimeIsThatOfTheProcessorsThatTheProcessMayUse(t *testing.T) {
	const stat = "cpu  9 9 9 1111 2222 9\ncpu0 9 9 9 1 2 9\ncpu1 9 9 9 10 20 9\ncpu2 9 9 9 100 200 9\ncpu3 9 9 9 1000 2000 9\nintr 1 2 3 4 5 6\n"
	for allowed, ticks := range map[string]int{"0-3": 3333, "1": 30, "0,2-3": 3303, "7": 0, "": 0} {
		root := procWith(t, stat, allowed, "5")
		if idle, known := Idle(root); idle != time.Duration(ticks)*10*time.Millisecond || known != (ticks > 0) {
			t.Errorf("%q: %v, %v", allowed, idle, known)
		}
	}
	if _, known := Idle(t.TempDir()); known {
		t.Error("it is known without /proc")
	}
}

func TestTimeThatOthersTakeIsNotSpareForACrowd(t *testing.T) {
	const shard = 0.1
	alone, amongThree := Spare(1, Left(1, 0.3, 0.7), 1, shard, shard, 0), Spare(1, Left(1, 0.3, 0), 1, shard, shard, 0)
	if alone < 0.8 || amongThree > 0.3-shard || amongThree < leastSpare {
		t.Errorf("%.2f is spare on a core of its own, and %.2f on one that is full", alone, amongThree)
	}
}

func TestARelayThatHasItsCoresOrCouldHaveThemLetsACrowdInAtFullPace(t *testing.T) {
	if busy, idle, squeezed := Left(4, 4, 0), Left(4, 0.1, 28), Left(4, 0.1, 0); busy != 4 || idle != 4 || squeezed != 1 {
		t.Errorf("%v, %v and %v cores are left", busy, idle, squeezed)
	}
}

func TestTimeOfLowerPriorityWorkIsLeftToARelay(t *testing.T) {
	// In a second, the relay used a tenth of the core and a job with a positive nice value all but a tick of the rest.
	const used, stat = 0.1, "cpu0 5 89 5 1 0 0\n"
	times := Times{Elapsed: Window, Awake: Window / 10, CPU: Window / 10, Queued: Window / 10, Overslept: Window / 10, Rivals: Window / 10}
	for nice, yields := range map[string]bool{"0": true, "-10": true, "5": false, "unknown": false} {
		idle, _ := Idle(procWith(t, stat, "0", nice))
		left := Left(1, used, idle.Seconds())
		if priced := times.Priced(1 - left); (left > 0.99) != yields || (priced == times.CPU) != yields {
			t.Errorf("a relay at nice %s is left %.2f of the core, and pays %v for %v", nice, left, priced, times.CPU)
		}
	}
}
