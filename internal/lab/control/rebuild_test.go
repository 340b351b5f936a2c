package control

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/harness"
)

// The backup shows no lesson on that relay, but it may have begun one of any room since.
func TestChangesAfterARebuildWaitForARelayThatWasLeftRunning(t *testing.T) {
	for _, from := range []string{"the cluster", "a disk"} {
		t.Run("from "+from, func(t *testing.T) {
			s := startShell(t, 4)
			members, left, file := s.local.Nodes[:3], s.local.Nodes[3], filepath.Join(t.TempDir(), "rooms.json")
			s.expect("rooms create maths", "maths")
			s.expect("members add maths ann", "ann")
			s.expect("backup "+file, "saved 1 rooms")
			left.Pause()
			for _, node := range members {
				node.Kill()
			}
			if from == "a disk" {
				s.expect("backup --from-disk "+members[0].DataDir()+" "+file, "saved 1 rooms")
			}
			for _, node := range members {
				must(t, node.Restart(harness.EmptyDisk))
			}
			for _, node := range members {
				must(t, node.AwaitReady(t.Context()))
			}

			expectPending := func(line string) {
				_, err := s.try(line + " --wait 1s")
				if text := fmt.Sprint(err); !strings.Contains(text, "relays forget unknown-relays") || strings.Count(text, "relays forget") != 1 {
					t.Errorf("%s does not wait for just the earlier store: %v", line, err)
				}
			}
			expectPending("restore " + file)
			changes := []string{"members remove maths ann", "rooms create made-since", "rooms delete unknown-here"}
			var trying sync.WaitGroup
			for _, line := range changes {
				trying.Go(func() { expectPending(line) })
			}
			trying.Wait()

			if from == "a disk" {
				left.Kill()
				s.expect(regexp.MustCompile(`relays forget [\w-]+`).FindString(s.expect("relays list", "")), "forgotten")
			} else {
				must(t, left.Restart(harness.EmptyDisk))
				s.awaitReady()
				expectPending(changes[0])
				s.expect("restore --earlier-nodes-stopped "+file, "kept 1")
			}
			s.expect("restore "+file, "kept 1")
			for _, line := range changes {
				s.expect(line, "")
			}
		})
	}
}
