package member

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// selfCommand runs this very program, even after an upgrade has replaced its file.
// The child is killed when the thread that starts it ends.
func selfCommand(ctx context.Context, args ...string) *exec.Cmd {
	child := exec.CommandContext(ctx, "/proc/self/exe", args...)
	child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return child
}

// markAsChild names the process, and makes it the kernel's first choice when memory runs out.
func markAsChild() {
	_ = os.WriteFile("/proc/self/comm", []byte("brightrelay-db"), 0)
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
}

// copyToMemory returns the path of a copy that lasts until this process ends.
func copyToMemory(file *os.File) (string, error) {
	memory, err := unix.MemfdCreate("database", unix.MFD_CLOEXEC)
	if err != nil {
		return "", err
	}
	copied, err := os.OpenFile(fmt.Sprint("/proc/self/fd/", memory), os.O_WRONLY, 0)
	if err != nil {
		return "", err
	}
	_, err = file.WriteTo(copied)
	return copied.Name(), errors.Join(err, copied.Close())
}
