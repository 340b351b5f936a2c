package shard

import (
	"bytes"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// cpuTimes are totals since the thread, or the process, began.
type cpuTimes struct {
	thread, process time.Duration // on a processor
	queued          time.Duration // the thread's waits for one
}

// cpuClocks reads the cpuTimes of the thread that opened it, without allocating.
type cpuClocks struct {
	schedstat int // zero or less where the kernel has none
	text      [64]byte
}

func openCPUClocks() cpuClocks {
	fd, _ := unix.Open("/proc/thread-self/schedstat", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	return cpuClocks{schedstat: fd}
}

func (c *cpuClocks) knowsQueueing() bool { return c.schedstat > 0 }

func (c *cpuClocks) close() {
	if c.knowsQueueing() {
		_ = unix.Close(c.schedstat)
	}
}

func (c *cpuClocks) read() cpuTimes {
	times := cpuTimes{thread: readClock(unix.CLOCK_THREAD_CPUTIME_ID), process: readClock(unix.CLOCK_PROCESS_CPUTIME_ID)}
	if c.knowsQueueing() {
		n, _ := unix.Pread(c.schedstat, c.text[:], 0)
		_, rest, _ := bytes.Cut(c.text[:max(n, 0)], []byte(" ")) // it is the second of three numbers
		field, _, _ := bytes.Cut(rest, []byte(" "))
		queued, _ := strconv.ParseInt(string(field), 10, 64)
		times.queued = time.Duration(queued)
	}
	return times
}

func readClock(id int32) time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(id, &used) // fails only for an unknown clock
	return time.Duration(used.Nano())
}
