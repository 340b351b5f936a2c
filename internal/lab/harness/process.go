package harness

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is what the operating system has charged to a node, over all its lives.
// It includes the process of the node's store member.
type Usage struct {
	CPU     time.Duration // user and system
	PeakRSS uint64        // bytes
}

func (u Usage) plus(other Usage) Usage {
	return Usage{CPU: u.CPU + other.CPU, PeakRSS: max(u.PeakRSS, other.PeakRSS)}
}

// process is one life of a node, with its children.
type process struct {
	cmd    *exec.Cmd
	exited chan struct{}
	used   Usage // under the node's lock
}

// forking is held from a fork to its exec.
var forking sync.Mutex

// startProcess runs cmd on the given cores, or on any if there are none. It takes over the log.
func startProcess(cmd *exec.Cmd, cores []int, log *os.File) (*process, error) {
	// Through a pipe, whose end Wait waits for: the children hold it too.
	cmd.Stdout = struct{ io.Writer }{log}
	cmd.Stderr = cmd.Stdout
	p := &process{cmd: cmd, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The child inherits this thread's cores, and is killed when the thread
		// ends. So the thread stays with the child and is never handed back.
		runtime.LockOSThread()
		defer close(p.exited)
		defer log.Close()
		err := confine(cmd, cores)
		if err == nil {
			forking.Lock()
			err = cmd.Start()
			forking.Unlock()
		}
		started <- err
		if err == nil {
			_ = cmd.Wait() // being killed is the usual way to end
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", cmd.Path, err)
	}
	return p, nil
}

func (p *process) running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// signal is harmless on a process that has ended.
func (p *process) signal(signal syscall.Signal) error {
	if !p.running() {
		return nil
	}
	if err := signalGroup(p.cmd.Process, signal); !errors.Is(err, os.ErrProcessDone) && !errors.Is(err, syscall.ESRCH) {
		return err
	}
	return nil
}

func (p *process) kill() {
	p.usage()
	_ = p.signal(syscall.SIGKILL)
	<-p.exited
}

// processGroups lists the machine's processes by their group. A node leads its own.
func processGroups() map[int][]procfs.Proc {
	groups := map[int][]procfs.Proc{}
	all, _ := procfs.AllProcs() // without /proc there are none
	for _, proc := range all {
		if group, err := syscall.Getpgid(proc.PID); err == nil {
			groups[group] = append(groups[group], proc)
		}
	}
	return groups
}

// family lists the process and its children.
func (p *process) family(groups map[int][]procfs.Proc) []procfs.Proc {
	if !p.running() {
		return nil
	}
	return groups[p.cmd.Process.Pid]
}

// awaitStopped follows a SIGSTOP. It gives up on a thread that stays in the kernel, as one does that waits for a stopped child.
func (p *process) awaitStopped() {
	family := p.family(processGroups())
	for began := time.Now(); slices.ContainsFunc(family, mayRun) && time.Since(began) < time.Second; {
		time.Sleep(time.Millisecond)
	}
}

func mayRun(proc procfs.Proc) bool {
	threads, _ := procfs.AllThreads(proc.PID) // a process that has ended has none
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && stat.State != "T" && stat.State != "Z"
	})
}

// usage never falls. A child that is killed with its parent is charged to nobody, so the last reading counts.
func (p *process) usage() Usage {
	const tick = 10 * time.Millisecond // the unit of /proc
	var now Usage
	for _, proc := range p.family(processGroups()) {
		stat, statErr := proc.Stat()
		status, statusErr := proc.NewStatus()
		if statErr == nil && statusErr == nil {
			now.CPU += time.Duration(int(stat.UTime+stat.STime)+stat.CUTime+stat.CSTime) * tick
			now.PeakRSS += status.VmHWM
		}
	}
	if !p.running() {
		now.CPU = p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()
	}
	p.used = Usage{CPU: max(p.used.CPU, now.CPU), PeakRSS: max(p.used.PeakRSS, now.PeakRSS)}
	return p.used
}

// sockets returns the inodes of the family's sockets.
func (p *process) sockets(groups map[int][]procfs.Proc) []uint64 {
	var inodes []uint64
	for _, proc := range p.family(groups) {
		targets, _ := proc.FileDescriptorTargets() // a process that just ended has none
		for _, target := range targets {
			var inode uint64
			if _, err := fmt.Sscanf(target, "socket:[%d]", &inode); err == nil {
				inodes = append(inodes, inode)
			}
		}
	}
	return inodes
}
