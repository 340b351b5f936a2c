package harness

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// Recorder is a running `brightrelay record`.
type Recorder struct{ process *process }

// StartRecorder starts one for a cluster whose nodes name an archive. It logs beside them.
func (c *Cluster) StartRecorder(args ...string) (Recorder, error) {
	log, err := os.OpenFile(filepath.Join(c.config.Dir, "recorder.log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return Recorder{}, err
	}
	p, err := startProcess(exec.CommandContext(c.ctx, c.config.Binary,
		append([]string{"record", "--url", strings.Join(c.URLs(), ","), "--keys", c.Keys.Dir, "--api-key=", "--spool", filepath.Join(c.config.Dir, "spool")}, args...)...), c.config.Cores, log)
	return Recorder{p}, err
}

// PID is its process's.
func (r Recorder) PID() int { return r.process.cmd.Process.Pid }

// Running reports whether it has not ended.
func (r Recorder) Running() bool { return r.process.running() }

// Stop gives it a few seconds to store what it holds.
func (r Recorder) Stop() {
	_ = r.process.signal(syscall.SIGTERM)
	select {
	case <-r.process.exited:
	case <-time.After(3 * time.Second):
		r.process.kill()
	}
}
