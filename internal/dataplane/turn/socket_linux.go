package turn

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
)

const (
	// framing is more than TURN and TLS add to a packet.
	framing = 128
	// congestionControl goes by rate and delay. The usual CUBIC takes a radio's loss for congestion, and carries no video at 8%.
	congestionControl = "bbr"
	// leastTimeout, beyond the round trip, is a quarter of Linux's, and still more than its delayed acknowledgement.
	// longestTimeout is the least that Linux allows.
	leastTimeout, longestTimeout = 50 * time.Millisecond, time.Second
	// overdueAfter, beyond the round trip, suggests a loss long before TCP acts on it.
	overdueAfter = 10 * time.Millisecond
)

// CheckKernel says why connections cannot have the congestion control that suits media, if they cannot.
func CheckKernel() error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestionControl)
}

// control does nothing on a closed connection.
func (c *connection) control(do func(fd int)) {
	_ = c.raw.Control(func(fd uintptr) { do(int(fd)) })
}

func (c *connection) configure() {
	c.control(func(fd int) {
		// A kernel that refuses one of these four is only slower. The timeouts need Linux 6.15. See journal/tcp-media.md.
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestionControl)
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(leastTimeout.Microseconds()))
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(longestTimeout.Milliseconds()))
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
		// The socket then counts as writable only when it has sent everything.
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 1)
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(kernelGivesUp.Milliseconds()))
	})
}

// readDated keeps `arrival` at the earliest that is possible for the bytes that it returns.
func (c *connection) readDated(b []byte) (int, error) {
	if began := udp.Now(); c.awaitBytes() {
		c.emptyAt = began
	}
	c.emptyAt = max(c.emptyAt, c.owner.sweep.emptyAt(c))
	c.arrival.At = c.emptyAt
	began := udp.Now()
	n, err := c.Conn.Read(b)
	if n < len(b) {
		c.emptyAt = began
	}
	c.arrival.Held.Itself = max(0, c.arrival.At-c.order.earliest(began, c.outOfOrder(), c.holdsNothing))
	if !c.order.broken {
		c.readInOrder.Store(c.order.segments)
	}
	return n, err
}

// aborted tells a reset from a close, even if a write has taken its error.
func (c *connection) aborted() bool { return c.info().State == unix.BPF_TCP_CLOSE }

// outOfOrder counts the segments that have ever come ahead of a missing one.
func (c *connection) outOfOrder() uint32 { return c.info().Rcv_ooopack }

// segments counts those with data that have ever been sent, and the repeats among them.
func (c *connection) segments() (sent, repeats uint32) {
	info := c.info()
	return info.Data_segs_out, info.Total_retrans
}

// holdsNothing reports whether the kernel has no received bytes, in order or out of it.
func (c *connection) holdsNothing() (empty bool) {
	c.control(func(fd int) {
		memory, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MEMINFO) // its first field
		empty = err == nil && memory == 0
	})
	return empty
}

// heldSince returns a time after which all came that the connection has yet to pass on, in order or not. Any goroutine may call it.
func (c *connection) heldSince() time.Duration {
	// The kernel is asked first, since bytes go from there to the reader.
	if now := udp.Now(); now-time.Duration(c.passedOnAt.Load()) > sweepEvery && c.holdsNothing() && c.readerWaits.Load() {
		c.passedOnAt.Store(int64(now))
	}
	return time.Duration(c.passedOnAt.Load())
}

// awaitAllSent reports whether the kernel has sent all that it was given, now or within a time.
// A connection that has ended is writable too, but sends nothing more.
func (c *connection) awaitAllSent(within time.Duration) bool {
	if events := c.writability(); events != 0 || within <= 0 {
		return events == unix.POLLOUT
	}
	// A deadline would also fail pion's own writes, and a TLS connection does not survive that.
	return c.drained.wait(within, func() {
		_ = c.raw.Write(func(fd uintptr) bool { return poll(fd, unix.POLLOUT) != 0 })
	}) && c.writability()&^unix.POLLOUT == 0
}

// sendsBy reports whether a packet would leave by then: both of TCP's windows have room, and the pause that pacing makes after the last one ends in time.
func (c *connection) sendsBy(size int, by time.Duration) bool {
	held, info := c.unacknowledged(), c.info()
	pause := time.Duration((udp.MaxDatagram + framing) * uint64(time.Second) / max(info.Pacing_rate, 1))
	return info.Unacked-info.Sacked-info.Lost+info.Retrans < info.Snd_cwnd && held+uint64(size+framing) <= uint64(info.Snd_wnd) && udp.Now()+pause < by
}

func (c *connection) inspect() (_ condition, losses uint32) {
	info := c.info()
	losses = info.Total_retrans + info.Rcv_ooopack
	idle, rtt := time.Duration(info.Last_data_sent)*time.Millisecond, time.Duration(info.Rtt)*time.Microsecond
	switch {
	case info.State != unix.BPF_TCP_ESTABLISHED || info.Notsent_bytes > 0:
		return blocked, losses
	case info.Unacked >= info.Snd_cwnd:
		return full, losses
	case info.Unacked > 0 && idle > rtt+overdueAfter, info.Sacked+info.Lost+info.Retrans > 0, info.Rcv_ooopack != c.readInOrder.Load():
		return heldUp, losses
	}
	return free, losses
}

// unacknowledged is the bytes that the kernel holds, sent or not.
func (c *connection) unacknowledged() uint64 {
	var held int
	c.control(func(fd int) { held, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQ) })
	return uint64(held)
}

// cut resets the connection, so that the kernel discards what it holds. Unlike Close it waits for no other
// goroutine, and so a shard may call it. The reader then fails, and closes the rest.
func (c *connection) cut() {
	c.control(func(fd int) {
		nowhere := unix.RawSockaddr{Family: unix.AF_UNSPEC}
		_, _, _ = unix.Syscall(unix.SYS_CONNECT, uintptr(fd), uintptr(unsafe.Pointer(&nowhere)), unsafe.Sizeof(nowhere))
	})
}

// drain is one wait at a time, which outlives the callers that give up on it.
type drain struct{ done chan struct{} }

func (d *drain) wait(within time.Duration, block func()) bool {
	select {
	case <-d.done: // it ended while nobody was waiting, so it says nothing of now
		d.done = nil
	default:
	}
	if d.done == nil {
		done := make(chan struct{})
		d.done = done
		go func() { block(); close(done) }()
	}
	select {
	case <-d.done:
		return true
	case <-time.After(within):
		return false
	}
}
