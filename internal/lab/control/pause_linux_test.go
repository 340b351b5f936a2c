package control

import (
	"testing"

	"github.com/prometheus/procfs"

	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
)

func TestNoThreadRunsOnceAPauseHasBegun(t *testing.T) {
	needsOwnCluster(t)
	node := harnesstest.Start(t, 1).Nodes[0]
	pids := []int{node.PID(), node.StorePID()}
	for range 50 {
		resume := node.Pause()
		for _, pid := range pids {
			threads, err := procfs.AllThreads(pid)
			if err != nil || len(threads) == 0 {
				t.Fatalf("process %d has %d threads: %v", pid, len(threads), err)
			}
			for _, thread := range threads {
				if stat, _ := thread.Stat(); stat.State == "R" {
					t.Fatalf("thread %d runs", thread.PID)
				}
			}
		}
		resume()
	}
}
