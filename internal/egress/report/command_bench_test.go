package report

import (
	"bytes"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/lab/harness"
)

// BenchmarkCommand has `rooms report` read a lesson in which every link was lossy from a real node's archive.
func BenchmarkCommand(b *testing.B) {
	binary := filepath.Join(b.TempDir(), "brightrelay")
	must(exec.CommandContext(b.Context(), "go", "build", "-o", binary, "../../../cmd/brightrelay").Output())
	for _, c := range []struct{ members, minutes int }{{2, 50}, {8, 125}} {
		b.Run(fmt.Sprintf("members=%d/minutes=%d", c.members, c.minutes), func(b *testing.B) {
			one, _, step := steppedPair(b, 1, c.members, 1)
			dir := b.TempDir()
			one.config.Disk = must(archive.Open(dir))
			for range 60 * c.minutes {
				step()
			}
			one.seal(func(*part) bool { return true })
			one.writeSealed(b.Context())
			cluster := must(harness.Start(b.Context(), harness.Config{Binary: binary, Nodes: 1, Args: []string{"--shards=1", "--archive", dir}}))
			defer cluster.Close()
			until := one.config.Now()
			from := until.Add(-time.Duration(c.minutes) * time.Minute)
			for b.Loop() {
				output := must(cluster.Command(b.Context(), "rooms", "report", "room-0", "--from", from.Format(time.RFC3339), "--until", until.Format(time.RFC3339)))
				if !bytes.Contains(output, []byte("member-1")) {
					b.Fatalf("it printed %.500s", output)
				}
			}
		})
	}
}
