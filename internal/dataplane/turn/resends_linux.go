package turn

import (
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/dataplane/udp/backlog"
	"github.com/brightbay/brightrelay/internal/dataplane/udp/deadline"
)

// TCP sends what it was given until that is acknowledged, however old. So the deadline filter is told where each resend lies
// in the stream, and drops it once it has expired. The stream can never pass that place, and so the connection is cut.
// With no filter nothing says when TCP will repeat, so any resend that expires unacknowledged costs its connection.
const (
	// delayedAck is how long a client's kernel may keep an acknowledgement back.
	delayedAck = 50 * time.Millisecond
	// stoppedCheck is how often the filter is asked about an expired resend.
	stoppedCheck = 10 * time.Millisecond
)

// resends follows those that the client has yet to acknowledge.
type resends struct {
	sender backlog.Sender

	mu      sync.Mutex
	held    []heldResend
	cookie  uint64
	check   *time.Timer
	stopped uint64 // the end of the last that the filter dropped
}

type heldResend struct {
	deadline.Span
	// From judgeAt on, it may cost the connection.
	judgeAt time.Duration
}

// ackTime is how long an acknowledgement may take when nothing is lost. TCP repeats a segment after about as long.
func ackTime(info unix.TCPInfo) time.Duration {
	return time.Duration(info.Rtt)*time.Microsecond + max(delayedAck, time.Duration(4*info.Rttvar)*time.Microsecond)
}

// filter returns the deadline filter, if that is in force.
func (c *connection) filter() *udp.Filter {
	if filter := c.owner.edge.Filter(); filter != nil && filter.InForce() {
		return filter
	}
	return nil
}

// queueWait is how long the network device would hold a segment.
func (c *connection) queueWait() time.Duration {
	const kernelTick = 10 * time.Millisecond
	sentAt, unsent := udp.Now()-time.Duration(c.info().Last_data_sent)*time.Millisecond-kernelTick, 1
	c.control(func(fd int) { unsent = backlog.Unsent(fd) })
	c.resends.sender.Look(udp.Now(), sentAt, unsent)
	return c.owner.edge.QueueWait(&c.resends.sender, c.local.AddrPort().Addr(), 0)
}

// takesResend reports whether one with so much time left can be followed. With no filter, its acknowledgement must fit that time.
func (c *connection) takesResend(left time.Duration) bool {
	r, info := &c.resends, c.info()
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.filter() == nil {
		left -= ackTime(info)
	}
	r.forget(info)
	return left > 0 && len(r.held) < deadline.MaxSpans/2 // TLS may write a packet as several records
}

func (r *resends) forget(info unix.TCPInfo) {
	r.held = slices.DeleteFunc(r.held, func(h heldResend) bool {
		return h.End <= info.Bytes_acked || info.State == 0 || info.State == unix.BPF_TCP_CLOSE
	})
}

// writeResend needs c.writing. After an error the stream cannot go on.
func (c *connection) writeResend(b []byte, expires time.Duration) (n int, err error) {
	if err := c.holdResend(len(b), expires); err != nil {
		return 0, err
	}
	if !c.owner.edge.TimesWrites() {
		return c.Conn.Write(b)
	}
	err = net.ErrClosed
	c.control(func(fd int) { n, err = c.owner.edge.WriteBy(fd, b, expires-udp.ExpiryMargin) })
	if errors.Is(err, unix.EAGAIN) || err == nil && n < len(b) {
		err = os.ErrDeadlineExceeded // the rest would have to wait
	}
	return n, err
}

// holdResend takes the size of the next write.
func (c *connection) holdResend(size int, expires time.Duration) (err error) {
	start, info := c.streamEnd()
	r, filter := &c.resends, c.owner.edge.Filter()
	h := heldResend{Span: deadline.Span{Start: start, End: start + uint64(size), Stamp: filter.Stamp(expires)}, judgeAt: expires - toKernel}
	if c.filter() != nil {
		h.judgeAt = max(expires, udp.Now()+ackTime(info)) // a repeat before then may be needless
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.check == nil {
		c.control(func(fd int) { r.cookie, err = unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_COOKIE) })
		r.check = time.AfterFunc(checkEvery, c.checkResends)
	}
	r.noteStopped(filter)
	r.held = append(r.held, h)
	r.schedule()
	return errors.Join(err, r.publish(filter))
}

// streamEnd is the number of the next byte to be written.
func (c *connection) streamEnd() (uint64, unix.TCPInfo) {
	for before := c.info(); ; {
		held, after := c.unacknowledged(), c.info()
		if after.Bytes_acked == before.Bytes_acked {
			return after.Bytes_acked + held, after
		}
		before = after
	}
}

func (r *resends) noteStopped(filter *udp.Filter) {
	if filter != nil {
		r.stopped = max(r.stopped, filter.Stopped(r.cookie))
	}
}

func (r *resends) publish(filter *udp.Filter) error {
	if filter == nil {
		return nil
	}
	spans := make([]deadline.Span, len(r.held))
	for i, h := range r.held {
		spans[i] = h.Span
	}
	return filter.SetSpans(r.cookie, spans)
}

func (r *resends) schedule() {
	next := r.held[0].judgeAt
	for _, h := range r.held {
		next = min(next, h.judgeAt)
	}
	if wait := next - udp.Now(); wait > 0 {
		r.check.Reset(wait)
	} else {
		r.check.Reset(stoppedCheck)
	}
}

// checkResends goes on until none is held, also after the connection's end.
func (c *connection) checkResends() {
	r := &c.resends
	r.mu.Lock()
	defer r.mu.Unlock()
	filter, now := c.filter(), udp.Now()
	r.noteStopped(filter)
	r.forget(c.info())
	if slices.ContainsFunc(r.held, func(h heldResend) bool {
		return now >= h.judgeAt && (filter == nil || r.stopped == h.End)
	}) {
		c.noteExpiry()
		c.cut()
		r.held = nil
	}
	if len(r.held) > 0 {
		r.schedule()
		return
	}
	_ = r.publish(c.owner.edge.Filter()) // it fails only if there is nothing to free
}
