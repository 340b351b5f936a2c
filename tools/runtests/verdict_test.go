package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

const goCases = `package cases
import ("testing"; "github.com/brightbay/brightrelay/internal/lab/timed")
func TestLate(t *testing.T) { timed.Test(t); t.Run("part", func(t *testing.T) { timed.Missed(t, "late"); t.SkipNow() }) }
func TestLateAndWrong(t *testing.T) { timed.Test(t); t.Cleanup(t.Fail); t.Run("part", func(t *testing.T) { timed.Missed(t, "late") }) }
func TestWrong(t *testing.T) { timed.Test(t); t.Fail() }
func TestUnmarked(t *testing.T) { timed.Missed(t, "late") }
func TestCrash(t *testing.T) { timed.Test(t); go panic("no"); select {} }
var after = func() {}
func TestCrashLater(t *testing.T) { timed.Test(t); after = func() { panic("no") } }
func TestRaceLater(t *testing.T) { timed.Test(t); after = func() { println("WARNING: DATA RACE") } }
func TestMain(m *testing.M) { m.Run(); after() }`

const nodeHead = `import { test } from "node:test";
import { inTime } from %q;
const late = (t) => inTime(t, "it", [4], 3), wrong = () => { throw new Error(); };
`

func TestOnlyMissedChecksOfTimeOnANoisyHostHaveNoVerdict(t *testing.T) {
	dir := t.TempDir()
	write := func(name, text string) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	root, _ := filepath.Abs("../..")
	overlay := write("overlay.json", fmt.Sprintf(`{"Replace": {%q: %q}}`, root+"/tools/runtests/cases/a_test.go", write("a_test.go", goCases)))
	if output, err := newJob("", root, "go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", dir+"/cases", "./tools/runtests/cases").run(allCores(t)); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	inGo := func(tests string) []string {
		return []string{"go", "tool", "test2json", "./cases", "-test.v=test2json", "-test.run=^Test(" + tests + ")$"}
	}
	inNode := func(name, tests string) []string {
		return slices.Concat(nodeTest, []string{write(name+".mjs", fmt.Sprintf(nodeHead, root+"/web/test/lib/timed.js")+tests)})
	}
	for _, c := range []struct {
		command []string
		excused bool
	}{
		{inGo("Late"), true},
		{inGo("LateAndWrong"), false},
		{inGo("Late|Wrong"), false},
		{inGo("Unmarked"), false},
		{inGo("Late|Crash"), false},
		{inGo("Late|CrashLater"), false},
		{inGo("Late|RaceLater"), false},
		{inNode("late", `test("a", (t) => t.test("b", late)); test("c", { todo: "known bug journal/bugs/c.md" }, wrong);`), true},
		{inNode("then-wrong", `test("a", (t) => late(t).then(wrong));`), false},
		{inNode("beside-wrong", `test("a", late); test("b", wrong);`), false},
		{inNode("wrong-later", `test("a", (t) => late(t).then(() => void setTimeout(wrong, 50)));`), false},
		{inNode("crash", `test("a", late); test("b", () => new Promise(() => setTimeout(() => process.exit(2), 50)));`), false},
	} {
		for _, host := range []struct {
			share          float64
			timed, excuses bool
		}{{noisyShare + 0.01, true, true}, {noisyShare - 0.01, true, false}, {1, false, false}} {
			if !c.excused && !host.excuses {
				continue
			}
			var cpu cpuTime
			stealing := &machine{read: func([]int) cpuTime {
				cpu = cpuTime{cpu.worked + 10*(1-host.share), cpu.stolen + 10*host.share}
				return cpu
			}}
			var out bytes.Buffer
			failed := runAll([]job{{name: "job", dir: dir, command: c.command, timed: host.timed}}, [][]int{allCores(t)}, stealing, &out)
			if want := c.excused && host.excuses; (len(failed) == 0) != want || strings.Contains(out.String(), "\n== NO VERDICT: job, with up to 21% stolen\n") != want {
				t.Errorf("%v with %+v:\n%s", c.command, host, &out)
			}
		}
	}
}

func allCores(t *testing.T) []int {
	cores, err := allowedCores()
	if err != nil {
		t.Fatal(err)
	}
	return cores
}

func TestAJobsShareIsThatOfItsWorstWindow(t *testing.T) {
	for wanted, want := range map[float64]float64{2: 0.5, 0.1: 0.05} { // by how many cores the job wants
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			got := worstStealIn(func() { time.Sleep(time.Minute) }, func() cpuTime {
				stolen := wanted / 2 * min(time.Since(began), 2*stealWindow).Seconds()
				return cpuTime{wanted*time.Since(began).Seconds() - stolen, stolen}
			})
			if got < want-0.001 || got > want+0.001 {
				t.Errorf("on %v cores: got %v, want %v", wanted, got, want)
			}
		})
	}
}

func TestTimedTestsGetAJobOfTheirOwn(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(dir+"/a_test.go", []byte("func TestA(t *testing.T) {\n\ttimed.Test(t)\n}\nfunc TestB(t *testing.T) {\n}\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	others, timed, err := testsIn(dir, []string{"a_test.go"})
	const want = "[{go a (timed)  [-run ^(TestA)$] 30 true} {go a  [-skip ^(TestA)$] 30 false}]"
	if got := fmt.Sprint(newJob("go a", "").split(others, timed)); got != want || err != nil {
		t.Errorf("got %s, %v", got, err)
	}
}
