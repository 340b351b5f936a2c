package recording

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
)

func TestARecorderWaitsForNoReaderOfItsLog(t *testing.T) {
	dir := t.TempDir()
	cluster := harnesstest.Start(t, 1, "--shards=1")
	reader, log, err := os.Pipe()
	check(t, err)
	defer reader.Close()
	defer log.Close()
	must(log.Write(make([]byte, must(unix.FcntlInt(log.Fd(), unix.F_GETPIPE_SZ, 0)))))
	recorder := exec.CommandContext(t.Context(), must(os.Readlink(fmt.Sprint("/proc/", cluster.Nodes[0].PID(), "/exe"))),
		"record", "--url", cluster.URLs()[0], "--keys", cluster.Keys.Dir, "--api-key=", "--archive", dir, "--spool", t.TempDir())
	recorder.Stderr = log
	check(t, recorder.Start())
	t.Cleanup(func() { _ = recorder.Wait() }) // it is killed
	await(t, "what follows its first line", func() bool {
		all, _ := cluster.Nodes[0].API().ArchiveNames(t.Context())
		return len(all.Names) > 0
	})
}
