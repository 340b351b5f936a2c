package lab

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"syscall"
)

const insideVariable = "BRIGHTRELAY_AUDIT_INSIDE"

// Inside reports whether Isolate started this process.
func Inside() bool { return os.Getenv(insideVariable) != "" }

// Isolate runs this program again in namespaces of its own, and returns its exit code. There
// it may build a network without being root, reaches nothing else, and leaves no process behind.
func Isolate() (int, error) {
	runtime.LockOSThread() // Pdeathsig follows the thread.
	command := exec.Command("/proc/self/exe", os.Args[1:]...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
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
