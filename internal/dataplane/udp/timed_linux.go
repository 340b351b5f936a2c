package udp

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// timedWriter has the kernel look at the clock and write in one system call, which no signal, tracer or freezer can part.
// It needs no privilege. The call is an io_submit of two requests, which the kernel reads and runs in turn. The first reads
// a timer into the address of the second's bytes. A timer that has fired puts 1 there, and so the write fails.
type timedWriter struct {
	mu       sync.Mutex
	context  uintptr
	timer    int
	requests [2]aioRequest
	list     [2]*aioRequest
}

// aioRequest is the kernel's struct iocb.
type aioRequest struct {
	tag           uint64
	_             [2]uint32
	operation     uint16
	_             int16
	fd            uint32
	address, size uint64
	_             [3]uint64
}

// aioResult is the kernel's struct io_event.
type aioResult struct {
	tag, _   uint64
	value, _ int64
}

const aioRead, aioWrite = 0, 1

// CheckTimedWrites says why this kernel is too old for them, if it is.
func CheckTimedWrites() error { return checkProcess(needs{major: 6, minor: 10}) }

func newTimedWriter() (*timedWriter, error) {
	timer, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("timerfd_create: %w", err)
	}
	w := &timedWriter{timer: timer}
	w.list = [2]*aioRequest{&w.requests[aioRead], &w.requests[aioWrite]}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, uintptr(len(w.list)), uintptr(unsafe.Pointer(&w.context)), 0); errno != 0 {
		w.close()
		return nil, fmt.Errorf("io_setup: %w", errno)
	}
	if results := w.submit(timer, []byte{0}); results[aioRead] != -int64(unix.EAGAIN) {
		w.close()
		return nil, errors.Join(errors.New("io_submit cannot time a write"), CheckTimedWrites())
	}
	return w, nil
}

// write fails with os.ErrDeadlineExceeded from a time on. The socket must not block.
func (w *timedWriter) write(fd int, b []byte, by time.Duration) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var boot unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &boot) // before Now, so that a pause between them makes the timer early
	fires := unix.ItimerSpec{Value: unix.NsecToTimespec(max(1, boot.Nano()+int64(by-Now())))}
	if err := unix.TimerfdSettime(w.timer, unix.TFD_TIMER_ABSTIME, &fires, nil); err != nil {
		return 0, err
	}
	if Now() >= by { // a timer that is set in the past takes a moment to fire
		return 0, os.ErrDeadlineExceeded
	}
	switch n := w.submit(fd, b)[aioWrite]; {
	case n == -int64(unix.EFAULT):
		return 0, os.ErrDeadlineExceeded
	case n < 0:
		return 0, unix.Errno(-n)
	default:
		return int(n), nil
	}
}

// submit returns each request's bytes, or its error number negated.
func (w *timedWriter) submit(fd int, b []byte) [2]int64 {
	var pinner runtime.Pinner
	defer pinner.Unpin()
	pinner.Pin(&b[0])
	write := &w.requests[aioWrite]
	*write = aioRequest{tag: aioWrite, operation: aioWrite, fd: uint32(fd), address: uint64(uintptr(unsafe.Pointer(&b[0]))), size: uint64(len(b))}
	w.requests[aioRead] = aioRequest{tag: aioRead, operation: aioRead, fd: uint32(w.timer), address: uint64(uintptr(unsafe.Pointer(&write.address))), size: 8}
	// Neither request blocks. One that the kernel did not take has no result.
	_, _, _ = unix.RawSyscall(unix.SYS_IO_SUBMIT, w.context, uintptr(len(w.list)), uintptr(unsafe.Pointer(&w.list)))
	var results [2]aioResult
	values := [2]int64{-int64(unix.EIO), -int64(unix.EIO)}
	n, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, w.context, 0, uintptr(len(results)), uintptr(unsafe.Pointer(&results)), uintptr(unsafe.Pointer(&unix.Timespec{})), 0)
	if errno == 0 {
		for _, result := range results[:n] {
			values[result.tag] = result.value
		}
	}
	return values
}

func (w *timedWriter) close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, w.context, 0, 0)
	_ = unix.Close(w.timer)
	w.context, w.timer = 0, -1
}

// sendTimed sends one resend by a timed write. That takes no address, so an empty start of the datagram goes first, and is held (MSG_MORE).
func (c *Conn) sendTimed(o *Outbox, resend []outgoing) {
	p, began := resend[0], o.now()
	if len(o.dropLate(resend, began)) == 0 {
		return
	}
	c.buildMessages(o, resend, false)
	start := &o.system.messages[0]
	start.Iovlen = 0
	if _, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(c.fd), uintptr(unsafe.Pointer(start)), unix.MSG_MORE); errno != 0 {
		o.drop(p, &o.Stats.Failed)
		return
	}
	_, err := c.timed.write(c.fd, o.bytesOf(resend), o.firstExpiry(resend)-filterMargin)
	if err == nil {
		now := o.now()
		o.Stats.Messages++
		o.countSent(resend, began, now)
		o.countInGap(resend, now)
		return
	}
	// A write from no memory discards the datagram's start, to which the next packet would otherwise be added.
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(c.fd), 0, 1)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		o.drop(p, &o.Stats.Expired)
	} else {
		o.drop(p, &o.Stats.Failed)
	}
}
