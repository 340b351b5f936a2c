package control

import (
	"context"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
)

func TestANodeStartsAndEndsWhateverItsLogsReaderDoes(t *testing.T) {
	for name, fault := range map[string]func(reader, writer *os.File){
		"gone": func(reader, _ *os.File) { _ = reader.Close() },
		"stalled": func(_, writer *os.File) {
			_ = writer.SetWriteDeadline(time.Now().Add(time.Second))
			_, _ = writer.Write(make([]byte, 4<<20)) // until it is full
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := harnesstest.Start(t, 1).Nodes[0]
			node.Kill()
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			reader, writer, err := os.Pipe()
			must(t, err)
			defer reader.Close()
			defer writer.Close()
			fault(reader, writer)
			start := func() *exec.Cmd {
				serve := exec.CommandContext(ctx, harnesstest.Binary(t), node.Args()...)
				serve.Stderr = writer
				must(t, serve.Start())
				return serve
			}

			serve := start()
			must(t, node.AwaitReady(ctx))
			second := start()
			if err := second.Wait(); second.ProcessState.ExitCode() != 1 {
				t.Errorf("a node whose port is taken ended with %v", err)
			}
			must(t, serve.Process.Signal(syscall.SIGTERM))
			must(t, serve.Wait())
		})
	}
}
