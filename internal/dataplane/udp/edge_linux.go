package udp

import (
	"errors"
	"fmt"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/dataplane/udp/backlog"
)

// Edge keeps resends within their age limit from the last reading of the clock until they leave the machine.
// Any goroutine may use it. A nil Edge does nothing.
type Edge struct {
	filter *Filter
	queues *backlog.Watch
	timed  []*timedWriter // with no filter: one for WriteBy, and one for each Conn
}

// OpenEdge takes Conns that are not yet in use, and their Filter or nil. With an error, the Edge still does the rest of its work.
func OpenEdge(conns []*Conn, filter *Filter) (*Edge, error) {
	queues, err := backlog.Open(Now)
	if err != nil {
		err = fmt.Errorf("read the network devices' queues: %w", err)
	}
	e := &Edge{filter: filter, queues: queues}
	for _, c := range conns {
		c.edge = e
	}
	if filter == nil {
		err = errors.Join(err, e.openTimed(conns))
	}
	return e, err
}

func (e *Edge) openTimed(conns []*Conn) error {
	for i := range 1 + len(conns) {
		w, err := newTimedWriter()
		if err != nil {
			return err
		}
		if e.timed = append(e.timed, w); i > 0 {
			conns[i-1].timed = w
		}
	}
	return nil
}

// Filter returns the Edge's, or nil.
func (e *Edge) Filter() *Filter {
	if e == nil {
		return nil
	}
	return e.filter
}

// QueueWait is how long a network device would hold a packet from an address, if so many bytes were sent just before it.
func (e *Edge) QueueWait(sender *backlog.Sender, from netip.Addr, ahead int) time.Duration {
	if e == nil || e.queues == nil {
		return 0
	}
	return e.queues.Wait(sender, from, ahead)
}

// TimesWrites reports whether WriteBy may be called.
func (e *Edge) TimesWrites() bool { return e != nil && e.timed != nil }

// WriteBy writes to a socket that does not block. It fails with os.ErrDeadlineExceeded if the kernel gets to it only after a time.
func (e *Edge) WriteBy(fd int, b []byte, by time.Duration) (int, error) {
	return e.timed[0].write(fd, b, by)
}

// Close may be called once the Conns are no longer in use. It leaves the Filter open.
func (e *Edge) Close() {
	if e == nil {
		return
	}
	if e.queues != nil {
		e.queues.Close()
	}
	for _, w := range e.timed {
		w.close()
	}
}

func (c *Conn) lookAtOwnPackets() {
	unsent := backlog.Unsent(c.fd)
	if c.fast != nil {
		unsent += backlog.Unsent(c.fast.sender)
	}
	c.sender.Look(Now(), c.sentAt, unsent)
}

// keepLooking learns between resends whether a long queue is in this socket's way.
func (c *Conn) keepLooking(next outgoing) {
	if c.edge != nil && c.sender.IsDue(Now()) {
		c.lookAtOwnPackets()
		c.edge.QueueWait(&c.sender, c.source(next.local), 0)
	}
}

// markProbes chooses the packets that show whether a long queue is in their destination's way.
func (c *Conn) markProbes(o *Outbox) {
	if c.flows.Idle() {
		return
	}
	if c.readProbes(c.fd); c.fast != nil {
		c.readProbes(c.fast.sender)
	}
	now := Now()
	for i := range o.packets {
		p := &o.packets[i]
		p.probe = c.flows.Send(p.to, o.bytesOf(o.packets[i:i+1]), !p.isResend(), now)
	}
}

func (c *Conn) readProbes(fd int) {
	const mostHeaders = 256
	var frame [mostHeaders + MaxDatagram]byte
	for {
		n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(fd), uintptr(unsafe.Pointer(&frame)), uintptr(len(frame)), unix.MSG_ERRQUEUE|unix.MSG_DONTWAIT, 0, 0)
		if errno != 0 {
			return
		}
		c.flows.Left(c.edge.queues, frame[:n], Now())
	}
}

// allowForQueue brings each resend's expiry forward by its wait in the device's queue.
func (c *Conn) allowForQueue(o *Outbox, packets []outgoing) {
	c.lookAtOwnPackets()
	ahead := 0
	for i := range packets {
		p := &packets[i]
		if p.expires != 0 {
			wait := c.edge.QueueWait(&c.sender, c.source(p.local), ahead)
			if now := Now(); c.sender.SeesLongLine(now) {
				wait = min(wait, c.edge.QueueWait(c.flows.Follow(c.source(p.local), p.to, now), c.source(p.local), ahead))
			}
			p.expires = max(1, p.expires-wait)
			o.noteQueued(wait)
		}
		ahead += p.size
	}
}
