package lab

import (
	"errors"
	"fmt"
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

// ShareCores deals this process's cores out, so that rounds which are played at once cannot starve each other.
func ShareCores(count int) ([]unix.CPUSet, error) {
	var all unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return nil, err
	}
	if count > all.Count() {
		return nil, fmt.Errorf("%d cores are too few for %d rounds at once", all.Count(), count)
	}
	shares := make([]unix.CPUSet, count)
	for core, dealt := 0, 0; dealt < all.Count(); core++ {
		if all.IsSet(core) {
			shares[dealt*count/all.Count()].Set(core)
			dealt++
		}
	}
	return shares, nil
}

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
