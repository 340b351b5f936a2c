//go:build !linux

package harness

import (
	"errors"
	"os/exec"
)

func confine(_ *exec.Cmd, cores []int) error {
	if len(cores) > 0 {
		return errors.New("only Linux can hold a process to given cores")
	}
	return nil
}
