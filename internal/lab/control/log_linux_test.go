package control

import (
	"context"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
)

func TestANodeOutlivesItsLogsReader(t *testing.T) {
	for name, fault := range map[string]func(pipe *os.File){
		"gone": func(pipe *os.File) { _ = pipe.Close() },
		"stalled": func(pipe *os.File) {
			_ = pipe.SetWriteDeadline(time.Now().Add(time.Second))
			_, _ = pipe.Write(make([]byte, 4<<20)) // until it is full
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			node := harnesstest.Start(t, 1).Nodes[0]
			log := node.DataDir() + ".log"
			must(t, os.Remove(log))
			must(t, syscall.Mkfifo(log, 0o600))
			pipe, err := os.OpenFile(log, os.O_RDWR, 0)
			must(t, err)
			defer pipe.Close()
			must(t, node.Restart(harness.KeptDisk))
			must(t, os.Remove(log)) // the harness would wait to read it
			must(t, node.AwaitReady(ctx))

			fault(pipe)
			first := node.StorePID()
			for node.KillStore(); node.StorePID() == 0 || node.StorePID() == first; time.Sleep(10 * time.Millisecond) {
				must(t, node.Crash())
				must(t, ctx.Err())
			}
			must(t, node.AwaitReady(ctx))
			must(t, node.Terminate(ctx))
		})
	}
}
