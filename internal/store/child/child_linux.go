package child

import (
	"context"
	"os"
	"os/exec"
	"syscall"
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
