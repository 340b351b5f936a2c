package control

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
)

// previous is off because it needs that program. Set it before a release: journal/switches.md.
var previous = flag.String("previous", "", "the absolute path of an earlier program, from which to upgrade")

// shell runs the program as an operator does.
type shell struct {
	t *testing.T
	*target
	installed string // the link by which the nodes start, if it can be replaced
}

func needsOwnCluster(t *testing.T) {
	if *remoteURLs != "" {
		t.Skip("needs a cluster of its own")
	}
	t.Parallel()
}

func startShell(t *testing.T, nodes int) shell {
	needsOwnCluster(t)
	return shell{t: t, target: startTarget(t, nodes)}
}

// try returns standard output, or an error that holds standard error. Like an operator, it asks a node that runs, if any does.
func (s shell) try(line string) (string, error) { return s.tryWith(harnesstest.Binary(s.t), line) }

func (s shell) tryWith(program, line string) (string, error) {
	node := s.local.Nodes[max(0, slices.IndexFunc(s.local.Nodes, (*harness.Node).Running))]
	command := exec.CommandContext(s.t.Context(), program, strings.Fields(line)...)
	command.Env = []string{"BRIGHTRELAY_URL=" + node.URL, "BRIGHTRELAY_KEYS=" + s.local.Keys.Dir}
	var complaint strings.Builder
	command.Stderr = &complaint
	out, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", line, err, complaint.String())
	}
	return string(out), err
}

// expect runs a command that must succeed and print something that matches.
func (s shell) expect(line, pattern string) string {
	s.t.Helper()
	out, err := s.try(line)
	if err != nil || !regexp.MustCompile(pattern).MatchString(out) {
		s.t.Fatalf("%s: want %s, got %q, %v", line, pattern, out, err)
	}
	return out
}

func (s shell) room(id string) (r api.Room) {
	s.t.Helper()
	must(s.t, json.Unmarshal([]byte(s.expect("rooms show --json "+id, "")), &r))
	return r
}

func (s shell) call(id string) *call {
	c, err := startCall(s.t.Context(), s.target, id)
	s.t.Cleanup(c.end)
	must(s.t, err)
	return c
}

func (s shell) awaitReady() {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	must(s.t, s.local.AwaitReady(ctx))
}

func TestAdminCommands(t *testing.T) {
	s := startShell(t, 1)
	relay := s.local.Nodes[0].Name
	for _, c := range [][2]string{
		{"rooms list --json", `^{"rooms":\[\]}`},
		{"rooms create maths --ratio 0.25", `maths +0 .* 0.25 `},
		{"members add maths ann --name <Ann> --role tutor", `ann +tutor +"<Ann>"`},
		{"rooms create ruled --opens 2099-03-01T16:00:00+01:00 --closes 2099-03-01T16:00:00Z --needs-tutor", "opens: 2099-03-01T15:00:00Z\ncloses: .*\nneeds tutor"},
		{"rooms create ruled --opens= --no-needs-tutor", "\n\ncloses: 2099-03-01T16:00:00Z\n$"},
		{"members add ruled bob --name Bob --waiting --may-publish camera,screen", `"Bob" +camera,screen +true`},
		{"members allow ruled bob none", `"Bob" +none +true`},
		{"members admit ruled bob", `"Bob" +none +false`},
		{"members add ruled mum --role observer", "mum +observer"},
		{"rooms delete ruled", "deleted"},
		{"members token maths ann --ttl 1m", `link +http://.*/#token=ey`},
		{"rooms budget maths --max-age 300ms --json", `"ratio":0.25,.*"max_age_ms":300`},
		{"rooms stats maths", `ann +false`},
		{"members remove maths ann", "ann is not in maths"},
		{"rooms list", `maths +0 `},
		{"rooms delete maths --json", `^{}`},
		{"relays drain " + relay, "draining"},
		{"relays undrain " + relay, "takes rooms"},
		{"relays list", relay + ` +\w+, store leader`},
	} {
		s.expect(c[0], c[1])
	}
	cut := filepath.Join(t.TempDir(), "cut.json")
	must(t, os.WriteFile(cut, []byte(`{"brightrelay_backup":1,"rooms":[`), 0o600))
	for line, want := range map[string]string{
		"rooms show maths --json":      `{"code":"not_found"`,
		"rooms create a --ratio 99":    "budget.ratio: must be",
		"rooms list --api-key wrong":   "API key",
		"relays forget " + relay:       "stop it first",
		"restore " + cut:               "not a usable backup",
		"keys " + s.local.Keys.Dir:     "already holds keys",
		"rooms create a --max-age 1us": "whole milliseconds",
	} {
		if out, err := s.try(line); err == nil || !strings.Contains(out+err.Error(), want) {
			t.Errorf("%s: want %q, got %q, %v", line, want, out, err)
		}
	}
}

func TestRunbookForALostQuorum(t *testing.T) {
	s := startShell(t, 3)
	nodes, dir := s.local.Nodes, t.TempDir()
	nightly, salvaged := filepath.Join(dir, "nightly.json"), filepath.Join(dir, "salvaged.json")
	lesson := s.call("lesson")
	s.expect("rooms create other", "other")
	s.expect("backup "+nightly, "saved 2 rooms")
	s.expect("members add other late", "late")

	before := s.room("lesson")
	survivor := s.local.Named(before.Owner)
	must(t, api.Retry(t.Context(), func() error {
		_, err := survivor.API().Room(t.Context(), "other") // the survivor then has the last change
		return err
	}))
	for _, node := range nodes {
		if node != survivor {
			node.Kill()
		}
	}
	_, err := survivor.API().PutRoom(t.Context(), "refused", api.RoomChange{})
	if api.CodeOf(err) != api.CodeUnavailable || !strings.Contains(err.Error(), "quorum") {
		t.Errorf("a change without a quorum: %v", err)
	}
	must(t, lesson.awaitAudio(t.Context()))

	survivor.Kill()
	lesson.end()
	s.expect("backup --from-disk "+survivor.DataDir()+" "+salvaged, "saved [23] rooms")
	for _, node := range nodes {
		must(t, node.Restart(harness.EmptyDisk))
	}
	s.awaitReady()
	s.expect("restore --earlier-nodes-stopped "+salvaged, "restored [23] rooms")
	s.expect("restore --earlier-nodes-stopped "+nightly, "restored 0 rooms.*kept 2")
	after := s.room("lesson")
	if after.Epoch <= before.Epoch || !reflect.DeepEqual(after.Members, before.Members) || len(s.room("other").Members) != 1 {
		t.Errorf("%+v was restored as %+v, beside %+v", before, after, s.room("other"))
	}
	if again, err := lesson.joinPupil(t.Context()); err == nil {
		again.Close()
		t.Error("a token from before the restore works")
	}
	s.call("lesson")
}

// startPrevious starts three nodes of the -previous program, or else of this one.
func startPrevious(t *testing.T) (s shell, replaceBinary func()) {
	if *previous == "" {
		return startShell(t, 3), func() {}
	}
	needsOwnCluster(t)
	installed := filepath.Join(t.TempDir(), "brightrelay")
	must(t, os.Symlink(*previous, installed))
	local, err := harness.Start(t.Context(), harness.Config{Binary: installed, Nodes: 3})
	must(t, err)
	t.Cleanup(local.Close)
	return shell{t: t, target: newTarget(t, local.URLs(), local.Keys, local), installed: installed}, func() {
		must(t, errors.Join(os.Remove(installed), os.Symlink(harnesstest.Binary(t), installed)))
	}
}

func TestRunbookForARollingUpgrade(t *testing.T) {
	s, replaceBinary := startPrevious(t)
	var lessons []*call
	for i := range 9 {
		lessons = append(lessons, s.call(fmt.Sprint("lesson-", i)))
	}
	w := newWorkload(s.target)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for i := range 4 {
		running.Go(func() { w.run(ctx, seeded(i)) })
	}
	replaceBinary()
	for _, node := range s.local.Nodes {
		limited, cancel := context.WithTimeout(ctx, patience)
		must(t, node.Terminate(limited))
		cancel()
		must(t, node.Restart(harness.KeptDisk))
		s.awaitReady()
		for _, lesson := range lessons {
			must(t, lesson.awaitAudio(ctx))
		}
		for i := range len(s.nodes) { // each node makes a room, while their versions differ
			id := fmt.Sprint("after-", node.Name, "-at-", i)
			must(t, api.Retry(ctx, func() error { _, err := s.nodes[i].PutRoom(ctx, id, api.RoomChange{}); return err }))
			must(t, s.call(id).removePupil(ctx))
		}
	}
	stop()
	running.Wait()
	w.check(t)
	var longest time.Duration
	for _, lesson := range lessons {
		if s.room(lesson.id).Epoch == 1 {
			t.Errorf("%s never moved", lesson.id)
		}
		longest = max(longest, time.Duration(lesson.longestGap.Load())*audioInterval)
	}
	t.Logf("the longest run of audio that a pupil missed: %v; calls: %v", longest, w.outcomes)
}

func TestAlertsUseMetricsThatANodeServes(t *testing.T) {
	s := startShell(t, 1)
	s.call("private-lesson")
	served, err := scrape(t.Context(), s.nodes[0])
	must(t, err)
	if strings.Contains(served, "private-lesson") || strings.Contains(served, "pupil") {
		t.Error("a metric names a room or a member")
	}
	for _, path := range []string{"../../../deploy/alerts.yaml", "../../../docs/monitoring.md", "../../../docs/metrics.md"} {
		text, err := os.ReadFile(path)
		must(t, err)
		for _, name := range regexp.MustCompile(`brightrelay_\w+`).FindAllString(string(text), -1) {
			if !strings.Contains(served, "\n"+name) {
				t.Errorf("%s names %s, which is not served", path, name)
			}
		}
	}
}
