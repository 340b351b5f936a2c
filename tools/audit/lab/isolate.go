package lab

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

const insideVariable = "BRIGHTRELAY_AUDIT_INSIDE"

// Inside reports whether Isolate started this process.
func Inside() bool { return os.Getenv(insideVariable) != "" }

// Isolate runs this program again on some cores and in namespaces of its own, and returns its exit code. There
// it may build a network without being root, reaches nothing else, and leaves no process behind.
func Isolate(args []string, cores unix.CPUSet, output io.Writer) (int, error) {
	runtime.LockOSThread() // Pdeathsig and the cores follow the thread, which is therefore not used again.
	if err := unix.SchedSetaffinity(0, &cores); err != nil {
		return 0, err
	}
	command := exec.Command("/proc/self/exe", args...)
	command.Stdout, command.Stderr = output, output
	command.Env = append(os.Environ(), insideVariable+"=1", "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET | syscall.CLONE_NEWNS | syscall.CLONE_NEWPID,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
		Setsid:      true, // Or the kernel hangs up a paused node when the caller's shell exits.
	}
	err := command.Run()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return exit.ExitCode(), nil
	}
	return 0, err
}
