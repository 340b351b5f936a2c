package control

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
)

func TestThePreviousProgramRunsUntilTheVersionRisesAndThenTakesNoLesson(t *testing.T) {
	if *previous == "" {
		t.Skip("needs -previous")
	}
	s, _ := startPrevious(t)
	lesson, nodes, present := s.call("lesson"), s.local.Nodes, harnesstest.Binary(t)
	start := func(node *harness.Node, program string) {
		must(t, os.Remove(s.installed))
		must(t, os.Symlink(program, s.installed))
		must(t, node.Restart(harness.KeptDisk))
	}
	restart := func(node *harness.Node, program string) {
		must(t, node.Terminate(t.Context()))
		start(node, program)
	}
	replace := func(node *harness.Node, program string) {
		restart(node, program)
		s.awaitReady()
		must(t, lesson.awaitAudio(t.Context()))
	}
	refused := func(line, why string) {
		t.Helper()
		if _, err := s.try(line); err == nil || !strings.Contains(err.Error(), why) {
			t.Fatalf("%s: got %v, want %q", line, err, why)
		}
	}
	hasNewest := strings.Contains(s.expect("relays list", "cluster version [34]"), "cluster version 4\n")
	for _, node := range nodes {
		replace(node, present)
	}
	backup := filepath.Join(t.TempDir(), "backup.json")
	saved, err := s.tryWith(*previous, "backup "+backup)
	if err != nil || !strings.Contains(saved, "saved 1 room") {
		t.Fatalf("until the version rises, the previous command should make a backup: %q, %v", saved, err)
	}
	last := nodes[2]
	if hasNewest { // so nothing can rise, and every node may go back
		for _, node := range nodes {
			s.expect("relays list", "cluster version 4\n")
			replace(node, *previous)
		}
		s.call("after").end()
		return
	}
	s.expect("relays list", "cluster version 3; once you need no roll back")
	replace(last, *previous)
	s.expect("relays list", "still to upgrade to 4: "+last.Name)
	refused("relays raise-version 4", last.Name)
	replace(last, present)

	heal := last.Isolate()
	s.expect("relays raise-version 4", "has version 4")
	heal()
	s.awaitReady()
	s.expect("relays list --url "+last.URL, "cluster version 4\n")
	earlier, err := os.ReadFile(backup)
	must(t, err)
	_, refusal := s.tryWith(*previous, "backup "+backup)
	if kept, _ := os.ReadFile(backup); refusal == nil || !bytes.Equal(kept, earlier) {
		t.Error("the previous command would drop the lessons, so it should fail and keep the earlier backup: ", refusal)
	}
	if _, err := s.tryWith(*previous, "rooms show lesson"); err != nil {
		t.Error("rooms that use no new feature should stay readable: ", err)
	}
	s.expect("backup "+backup, "saved 1 room")

	restart(last, *previous)
	brief, cancel := context.WithTimeout(t.Context(), 15*time.Second) // longer than a node waits before it starts alone
	defer cancel()
	if last.AwaitReady(brief) == nil || !strings.Contains(last.LogTail(), "upgrade it") {
		t.Errorf("the previous program is ready, or does not say why not:\n%s", last.LogTail())
	}
	s.call("after").end()
	must(t, lesson.awaitAudio(t.Context()))

	args := last.Args()
	limited, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	said, _ := exec.CommandContext(limited, *previous, "serve", "--name", "stranger", "--url", "http://"+freeAddress(t), "--keys", s.local.Keys.Dir,
		"--peer-listen", freeAddress(t), "--media-port", "0", "--store-members", args[slices.Index(args, "--store-members")+1]).CombinedOutput()
	if !strings.Contains(string(said), "upgrade it") || strings.Contains(string(said), "joined the cluster") {
		t.Errorf("under a new name, the previous program said:\n%s", said)
	}
	start(last, present) // the previous program has exited
	s.awaitReady()
	must(t, lesson.awaitAudio(t.Context()))
}
