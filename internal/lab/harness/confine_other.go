//go:build !linux

package harness

import (
	"errors"
	"os"
	"os/exec"
	"syscall"

	"github.com/brightbay/brightrelay/internal/platform/tether"
)

func confine(cmd *exec.Cmd, cores []int) error {
	if len(cores) > 0 {
		return errors.New("only Linux can hold a process to given cores")
	}
	return tether.HoldStdin(cmd)
}

func signalGroup(p *os.Process, signal syscall.Signal) error { return p.Signal(signal) }
