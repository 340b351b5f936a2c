package udp

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxSegments keeps a GSO message of the largest packets within 64 KiB.
	maxSegments = 40
	// fullBufferWait is how long one Send waits in all for a full send buffer.
	fullBufferWait = 5 * time.Millisecond
	// nearExpiry is about the longest that a busy machine keeps a thread waiting.
	nearExpiry = 100 * time.Millisecond
)

type outboxSystem struct {
	messages [outboxSize]message
	vectors  [outboxSize]unix.Iovec
	addrs    [outboxSize]socketAddr
	controls [outboxSize]sendControl
	ends     [outboxSize]int // where each message's packets end
}

// sendControl holds a message's control messages. Either or both may be used.
type sendControl struct {
	segment struct {
		unix.Cmsghdr
		size uint16
	}
	local localControl
}

// Send empties the Outbox. Neighbouring packets of one size for one address
// leave as one GSO message, which a shorter packet may end.
func (c *Conn) Send(o *Outbox) {
	if len(o.packets) == 0 {
		return
	}
	start, gso := o.now(), !c.noGSO
	giveUp := start + fullBufferWait
	for waiting := o.packets; len(waiting) > 0; {
		count, expires := o.buildMessages(nextCall(waiting, start), gso)
		// Nothing may come between this reading of the clock and the system call.
		began := o.now()
		if o.tooLate(expires, began) {
			waiting = o.dropLate(waiting, began)
			continue
		}
		sent, errno := c.transfer(unix.SYS_SENDMMSG, o.system.messages[:count])
		now := o.now()
		switch {
		case errno == 0:
			end := o.system.ends[sent-1]
			o.countSent(waiting[:end], began, now)
			o.Stats.Messages += uint64(sent)
			waiting = waiting[end:]
		case errno == unix.EAGAIN && now < giveUp:
			waitFor([]unix.PollFd{{Fd: int32(c.fd), Events: unix.POLLOUT}}, giveUp-now)
		case o.system.ends[0] > 1:
			gso = false // some devices and routes refuse it
		default:
			o.drop(waiting[0], &o.Stats.Failed)
			waiting = waiting[1:]
		}
	}
	o.reset()
}

// nextCall returns the leading packets that share a system call. Those near their
// expiry get one of their own: the thread can lose its processor inside a call,
// and this way it has microseconds for that to happen, not a whole batch's time.
func nextCall(packets []outgoing, now time.Duration) []outgoing {
	urgent := func(p *outgoing) bool { return p.expires != 0 && p.expires-now < nearExpiry }
	n := 1
	for n < len(packets) && urgent(&packets[n]) == urgent(&packets[0]) {
		n++
	}
	return packets[:n]
}

// buildMessages returns the number of messages and the first expiry among them.
func (o *Outbox) buildMessages(packets []outgoing, gso bool) (count int, expires time.Duration) {
	s, expires := &o.system, o.Deadline
	for start := 0; start < len(packets); count++ {
		end := start + 1
		if gso {
			end = start + runLength(packets[start:])
		}
		first, last := &packets[start], &packets[end-1]
		s.addrs[count].set(first.to)
		s.messages[count].point(&s.vectors[count], o.data[first.start:last.start+last.size], &s.addrs[count])
		s.messages[count].attach(&s.controls[count], first, first != last)
		s.ends[count], start = end, end
	}
	for i := range packets {
		if e := packets[i].expires; e != 0 && (expires == 0 || e < expires) {
			expires = e
		}
	}
	return count, expires
}

// attach names the source address, if there is one, and for a run has the kernel
// cut the message into packets the size of the first.
func (m *message) attach(control *sendControl, first *outgoing, run bool) {
	start, size := unsafe.Pointer(&control.local), 0
	if first.local.IsValid() {
		size = control.local.set(first.local)
	}
	if run {
		segment := &control.segment
		segment.Level, segment.Type, segment.size = unix.SOL_UDP, unix.UDP_SEGMENT, uint16(first.size)
		segment.SetLen(unix.CmsgLen(2))
		start, size = unsafe.Pointer(segment), size+unix.CmsgSpace(2)
	}
	m.Control = (*byte)(start)
	m.SetControllen(size)
}

// runLength counts the leading packets that fit one GSO message.
func runLength(packets []outgoing) int {
	first, n := &packets[0], 1
	for ; n < min(len(packets), maxSegments); n++ {
		last, next := &packets[n-1], &packets[n]
		adjoins := last.size == first.size && next.start == last.start+last.size
		if !adjoins || next.size > first.size || next.to != first.to || next.local != first.local {
			break
		}
	}
	return n
}
