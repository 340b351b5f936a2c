package tether

import (
	"cmp"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
)

// starts runs on a thread that never ends, since the kernel kills a child when the thread that started it does.
var starts = sync.OnceValue(func() chan<- func() {
	calls := make(chan func())
	go func() {
		runtime.LockOSThread()
		for call := range calls {
			call()
		}
	}()
	return calls
})

// Start is cmd.Start for any other program. It is killed when this process ends.
func Start(cmd *exec.Cmd) error {
	cmd.SysProcAttr = cmp.Or(cmd.SysProcAttr, &syscall.SysProcAttr{})
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	started := make(chan error)
	starts() <- func() { started <- cmd.Start() }
	return <-started
}
