package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// steal stalls some cores for a share of the time, until this process ends. Everything on them suffers, and not only the tests.
func steal(cores []int, share float64) error {
	if share < 0 || share > mostStolen {
		return fmt.Errorf("the share must be from 0 to %v", mostStolen)
	}
	runtime.GOMAXPROCS(2 * len(cores))
	seed, began := rand.Uint64(), monotonic()
	for _, core := range cores {
		ready := make(chan error)
		go func() {
			err := outrank(core)
			if ready <- err; err != nil {
				return
			}
			for from, until := range stallsOf(core, seed, share) {
				start := unix.NsecToTimespec(int64(began + from))
				_ = unix.ClockNanosleep(unix.CLOCK_MONOTONIC, unix.TIMER_ABSTIME, &start, nil) // a signal only starts one stall early
				for monotonic() < began+until {
				}
			}
		}()
		if err := <-ready; err != nil {
			return err
		}
	}
	return nil
}

// outrank gives this goroutine a thread that goes before all ordinary ones on a core.
func outrank(core int) error {
	runtime.LockOSThread()
	var preemption unix.Sigset_t // Go's own would end a stall after 10 ms
	preemption.Val[0] = 1 << (unix.SIGURG - 1)
	return errors.Join(
		confineThread([]int{core}),
		unix.PthreadSigmask(unix.SIG_BLOCK, &preemption, nil),
		unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0),
	)
}

// monotonic has no point at which Go could take the thread away.
//
//go:nosplit
func monotonic() time.Duration {
	var now syscall.Timespec
	_, _, _ = syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Sec)*time.Second + time.Duration(now.Nsec)
}
