package harness

import (
	"context"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/wait"
)

// Service is a running recorder or gateway. It logs beside the nodes.
type Service struct{ process *process }

// StartRecorder starts one for a cluster whose nodes name an archive.
func (c *Cluster) StartRecorder(args ...string) (Service, error) {
	return c.startService("recorder.log", append([]string{"record", "--keys", c.Keys.Dir, "--api-key=", "--spool", filepath.Join(c.config.Dir, "spool")}, args...))
}

// StartGateway returns once one listens at an address.
func (c *Cluster) StartGateway(ctx context.Context, at netip.AddrPort, args ...string) (Service, error) {
	s, err := c.startService("gateway.log", append([]string{"gateway", "--listen", at.String()}, args...))
	if err != nil {
		return s, err
	}
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", at.String())
		if err == nil {
			return s, conn.Close()
		}
		if !s.Running() || !wait.Sleep(ctx, 10*time.Millisecond) {
			s.Stop()
			return s, err
		}
	}
}

func (c *Cluster) startService(logName string, args []string) (Service, error) {
	log, err := os.OpenFile(filepath.Join(c.config.Dir, logName), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return Service{}, err
	}
	command := exec.CommandContext(c.ctx, c.config.Binary, append([]string{args[0], "--url", strings.Join(c.URLs(), ",")}, args[1:]...)...)
	p, err := startProcess(command, c.config.Cores, log)
	return Service{p}, err
}

// PID is its process's.
func (s Service) PID() int { return s.process.cmd.Process.Pid }

// Running reports whether it has not ended.
func (s Service) Running() bool { return s.process.running() }

// Stop gives it a few seconds to store what it holds, or to leave its lessons.
func (s Service) Stop() {
	_ = s.process.signal(syscall.SIGTERM)
	select {
	case <-s.process.exited:
	case <-time.After(3 * time.Second):
		s.process.kill()
	}
}
