package failover

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
)

var update = flag.Bool("update", false, "write the machine's actions into the scripts")

// TestScripts runs testdata/*.txt. testdata/README.md describes them.
func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("no scripts: %v", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			want := readLines(t, path)
			got := (&runner{t: t}).run(want)
			if *update {
				if err := os.WriteFile(path, []byte(strings.Join(got, "\n")), 0o600); err != nil {
					t.Fatal(err)
				}
				return
			}
			for i := range min(len(got), len(want)) {
				if got[i] != want[i] {
					t.Fatalf("%s:%d: got %q, want %q", path, i+1, got[i], want[i])
				}
			}
		})
	}
}

func readLines(t *testing.T, path string) []string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return strings.Split(strings.TrimRight(string(text), "\n")+"\n", "\n")
}

type runner struct {
	t       *testing.T
	machine *Machine
	now     time.Duration
	random  float64
	output  []string
}

// run returns the script with the machine's actions in place of the expected ones.
func (r *runner) run(lines []string) []string {
	for _, line := range lines {
		if strings.HasPrefix(line, " ") {
			continue
		}
		r.output = append(r.output, line)
		if line != "" && !strings.HasPrefix(line, "#") {
			r.command(strings.Fields(line))
		}
	}
	return r.output
}

func (r *runner) command(words []string) {
	args := map[string]string{}
	for _, word := range words[1:] {
		key, value, _ := strings.Cut(word, "=")
		args[key] = value
	}
	switch words[0] {
	case "start":
		r.now, r.random = 0, 0.5
		r.machine = New(0, strings.Split(args["urls"], ","), func() float64 { return r.random })
		r.step(Event{Kind: Tick})
	case "keeps":
		r.machine.KeepConnections()
	case "given":
		kept := len(r.output)
		r.output = r.run(readLines(r.t, "testdata/"+args["script"]+".txt"))[:kept]
	case "random":
		r.random = float64(r.number(args["percent"], 0)) / 100
	case "skip":
		r.now += time.Duration(r.number(args["ms"], 0)) * time.Millisecond
	case "wait":
		r.wait(args)
	default:
		r.step(r.event(EventKind(words[0]), args))
	}
}

func (r *runner) wait(args map[string]string) {
	every := time.Duration(r.number(args["every"], 50)) * time.Millisecond
	for end := r.now + time.Duration(r.number(args["ms"], 0))*time.Millisecond; r.now < end; {
		r.now = min(end, r.now+every)
		for _, kind := range []EventKind{Heard, Quiet} {
			if relay := args[string(kind)]; relay != "" {
				r.step(Event{Kind: kind, Relay: relay})
			}
		}
		if url := args["spoke"]; url != "" {
			r.step(Event{Kind: Spoke, URL: url})
		}
		r.step(Event{Kind: Tick})
	}
}

func (r *runner) event(kind EventKind, args map[string]string) Event {
	relay := func(id string) protocol.Relay { return protocol.Relay{ID: id, URL: "@" + id} }
	event := Event{
		Kind: kind, URL: args["url"], Relay: args["relay"], Connection: args["connection"],
		Code: protocol.Code(args["code"]), Final: args["final"] == "true", Epoch: uint64(r.number(args["epoch"], 0)),
		Route: protocol.Route{
			Epoch: uint64(r.number(args["epoch"], 0)), Revision: int64(r.number(args["revision"], 1)), Owner: relay(args["owner"]),
		},
	}
	for _, id := range strings.FieldsFunc(args["standbys"], func(c rune) bool { return c == ',' }) {
		event.Route.Standbys = append(event.Route.Standbys, relay(id))
	}
	return event
}

func (r *runner) number(text string, otherwise int) int {
	if text == "" {
		return otherwise
	}
	n, err := strconv.Atoi(text)
	if err != nil {
		r.t.Fatal(err)
	}
	return n
}

func (r *runner) step(event Event) {
	for _, a := range r.machine.Step(r.now, event) {
		line := fmt.Sprintf("  %d %s", r.now.Milliseconds(), a.Kind)
		for _, field := range [][2]string{
			{"url", a.URL},
			{"relay", a.Relay},
			{"connection", a.Connection},
			{"unreached", a.Unreached},
			{"epoch", strconv.FormatUint(a.Epoch, 10)},
			{"reason", string(a.Reason)},
		} {
			if field[1] != "" && field[1] != "0" {
				line += " " + field[0] + "=" + field[1]
			}
		}
		r.output = append(r.output, line)
	}
}
