package harness

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is what the operating system has charged to a node, over all its lives.
type Usage struct {
	CPU     time.Duration // user and system
	PeakRSS uint64        // bytes
}

func (u Usage) plus(other Usage) Usage {
	return Usage{CPU: u.CPU + other.CPU, PeakRSS: max(u.PeakRSS, other.PeakRSS)}
}

// process is one life of a node.
type process struct {
	cmd    *exec.Cmd
	exited chan struct{}
}

// forking is held from a fork to its exec.
var forking sync.Mutex

// startProcess runs cmd on the given cores, or on any if there are none.
func startProcess(cmd *exec.Cmd, cores []int) (*process, error) {
	p := &process{cmd: cmd, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The child inherits this thread's cores, and is killed when the thread
		// ends. So the thread stays with the child and is never handed back.
		runtime.LockOSThread()
		defer close(p.exited)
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
func (p *process) signal(signal os.Signal) error {
	if err := p.cmd.Process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

func (p *process) kill() {
	_ = p.signal(os.Kill)
	<-p.exited
}

func (p *process) usage() Usage {
	if proc, err := procfs.NewProc(p.cmd.Process.Pid); err == nil && p.running() {
		stat, statErr := proc.Stat()
		status, statusErr := proc.NewStatus()
		if statErr == nil && statusErr == nil {
			return Usage{CPU: time.Duration(stat.CPUTime() * float64(time.Second)), PeakRSS: status.VmHWM}
		}
	}
	if p.running() {
		return Usage{}
	}
	return Usage{CPU: p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()}
}

// sockets returns the inodes of the process's sockets.
func (p *process) sockets() []uint64 {
	proc, err := procfs.NewProc(p.cmd.Process.Pid)
	if err != nil {
		return nil
	}
	targets, _ := proc.FileDescriptorTargets() // a process that just ended has none
	var inodes []uint64
	for _, target := range targets {
		var inode uint64
		if _, err := fmt.Sscanf(target, "socket:[%d]", &inode); err == nil {
			inodes = append(inodes, inode)
		}
	}
	return inodes
}
