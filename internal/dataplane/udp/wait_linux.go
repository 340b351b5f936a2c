package udp

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// waitFor sleeps in the kernel, whose timers are ten times as exact as Go's. It
// tells Go's scheduler, so that other goroutines get the processor meanwhile.
func waitFor(fds []unix.PollFd, timeout time.Duration) {
	spec := unix.NsecToTimespec(int64(max(timeout, 0)))
	_, _ = unix.Ppoll(fds, &spec, nil) // a signal only ends the wait early
}

// SleepUntil sleeps until Now reaches t.
func SleepUntil(t time.Duration) {
	for now := Now(); now < t; now = Now() {
		waitFor(nil, t-now)
	}
}

// Waiter lets one goroutine sleep and others wake it.
type Waiter struct {
	// KeepP hides waits for a time alone from Go's scheduler. Otherwise its monitor
	// thread wakes some 1,400 times a second to hand the P round. Other goroutines
	// then need Ps of their own, so set it only after shard.TuneRuntime: journal/shards-and-the-runtime.md.
	KeepP bool

	event int
}

// NewWaiter returns a Waiter, which must be closed.
func NewWaiter() (*Waiter, error) {
	event, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("make an eventfd: %w", err)
	}
	return &Waiter{event: event}, nil
}

// Wait sleeps until a time, a Wake, or a datagram on conn if that is not nil. It
// may return early.
func (w *Waiter) Wait(until time.Duration, conn *Conn) {
	fds := [3]unix.PollFd{{Fd: int32(w.event), Events: unix.POLLIN}, {Fd: -1, Events: unix.POLLIN}, {Fd: -1, Events: unix.POLLIN}}
	if conn != nil {
		fds[1].Fd = int32(conn.fd)
	}
	if conn != nil && conn.fast != nil {
		if len(conn.fast.held) > 0 {
			return
		}
		conn.fast.ring.Awaited(true)
		defer conn.fast.ring.Awaited(false)
		fds[2].Fd = int32(conn.fast.ring.FD())
	}
	if w.KeepP && conn == nil {
		// The runtime's preemption signal ends this wait, so it cannot hold up a collection.
		spec := unix.NsecToTimespec(int64(max(until-Now(), 0)))
		_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&fds)), 1, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	} else {
		waitFor(fds[:], until-Now())
	}
	if fds[1].Revents&unix.POLLERR != 0 && conn.edge != nil {
		conn.readProbes(conn.fd) // or no wait would last
	}
	if fds[0].Revents != 0 {
		var count [8]byte
		_, _ = unix.Read(w.event, count[:])
	}
}

// Wake ends the present or the next Wait.
func (w *Waiter) Wake() {
	count := [8]byte{1}
	_, _ = unix.Write(w.event, count[:]) // fails only if many wakes are waiting
}

// Close releases the Waiter. No Wake may follow.
func (w *Waiter) Close() error { return unix.Close(w.event) }

// pollerBatch is the most Conns that one call of Ready returns.
const pollerBatch = 4096

// Poller finds which of many Conns have datagrams. Closing a Conn removes it.
type Poller struct {
	fd     int
	events [pollerBatch]unix.EpollEvent
	ready  [pollerBatch]int
}

// NewPoller returns a Poller, which must be closed.
func NewPoller() (*Poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("make an epoll instance: %w", err)
	}
	return &Poller{fd: fd}, nil
}

// Add watches a Conn that is on no FastPath under a tag, which must fit 31 bits.
func (p *Poller) Add(conn *Conn, tag int) error {
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, conn.fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(tag)})
}

// Ready returns the tags of Conns that have datagrams, without waiting. The slice
// is valid until the next call.
func (p *Poller) Ready() []int {
	n, _ := unix.EpollWait(p.fd, p.events[:], 0)
	ready := p.ready[:max(n, 0)]
	for i := range ready {
		ready[i] = int(p.events[i].Fd)
	}
	return ready
}

// Close releases the Poller.
func (p *Poller) Close() error { return unix.Close(p.fd) }
