package turn

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Each packet takes several questions to the kernel, none of which blocks. A closure for each would be allocated: journal/cost-of-turn.md.

// query has those questions as functions that are made once, and their answers.
type query struct {
	readInfo, pollOut func(fd uintptr)
	pollIn            func(fd uintptr) bool

	info   unix.TCPInfo
	events int16
	waited bool
}

var queries = sync.Pool{New: func() any {
	q := new(query)
	q.readInfo = func(fd uintptr) {
		size := uint32(unix.SizeofTCPInfo)
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&q.info)), uintptr(unsafe.Pointer(&size)), 0)
	}
	q.pollOut = func(fd uintptr) { q.events = poll(fd, unix.POLLOUT) }
	q.pollIn = func(fd uintptr) bool {
		some := poll(fd, unix.POLLIN) != 0
		q.waited = q.waited || !some
		return some
	}
	return q
}}

// poll returns those of the events that have come, and any error or end. It also has the kernel wake Go's poller at the next.
func poll(fd uintptr, events int16) int16 {
	for socket := (unix.PollFd{Fd: int32(fd), Events: events}); ; {
		var atOnce unix.Timespec
		if _, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&socket)), 1, uintptr(unsafe.Pointer(&atOnce)), 0, 0, 0); errno != unix.EINTR {
			return socket.Revents
		}
	}
}

// info is zero for a closed connection.
func (c *connection) info() unix.TCPInfo {
	q := queries.Get().(*query)
	defer queries.Put(q)
	q.info = unix.TCPInfo{}
	_ = c.raw.Control(q.readInfo)
	return q.info
}

func (c *connection) writability() int16 {
	q := queries.Get().(*query)
	defer queries.Put(q)
	q.events = unix.POLLHUP // once it is closed
	_ = c.raw.Control(q.pollOut)
	return q.events
}

// awaitBytes returns once there is something to read, and reports whether it had to wait.
func (c *connection) awaitBytes() (waited bool) {
	c.readerWaits.Store(true)
	defer c.readerWaits.Store(false)
	q := queries.Get().(*query)
	defer queries.Put(q)
	q.waited = false
	_ = c.raw.Read(q.pollIn)
	return q.waited
}
