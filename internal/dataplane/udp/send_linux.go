package udp

import (
	"slices"
	"time"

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
	frames   [outboxSize]frameMessage
	ends     [outboxSize]int // where each message's packets end
}

// Send empties the Outbox. Neighbouring packets of one size for one address
// leave as one GSO message, which a shorter packet may end.
func (c *Conn) Send(o *Outbox) {
	if c.fast != nil {
		c.fast.hops.Update(Now()) // also with nothing to send, or the news of an idle socket's flows would pile up
	}
	if len(o.packets) == 0 {
		return
	}
	c.keepLooking(o.packets[0])
	c.markProbes(o)
	start, gso := o.now(), !c.noGSO
	giveUp, filtered := start+fullBufferWait, c.filter != nil && c.filter.InForce()
	queueUnread := c.edge != nil
	for waiting := o.packets; len(waiting) > 0; {
		call := waiting
		if queueUnread && waiting[0].isResend() {
			c.allowForQueue(o, waiting)
			queueUnread = false
		}
		switch {
		case c.timed != nil && waiting[0].isResend():
			c.sendTimed(o, waiting[:1])
			waiting = waiting[1:]
			continue
		case c.timed != nil || queueUnread: // what comes before the first resend is in the queue when that is read
			if n := slices.IndexFunc(waiting, outgoing.isResend); n > 0 {
				call = waiting[:n]
			}
		case !filtered:
			call = nextCall(waiting, start, gso)
		}
		fd, count := c.buildCall(o, call, gso)
		ends, fast := o.system.ends[:count], fd != c.fd
		expires := o.firstExpiry(waiting[:ends[count-1]])
		// Nothing may come between this reading of the clock and the system call.
		began := o.now()
		if o.tooLate(expires, began) {
			waiting = o.dropLate(waiting, began)
			continue
		}
		sent, errno := transfer(fd, unix.SYS_SENDMMSG, o.system.messages[:count])
		now, done := o.now(), 0
		if sent > 0 {
			done = ends[sent-1]
			o.countSent(waiting[:done], began, now)
			o.Stats.Messages += uint64(sent)
			if !waiting[done-1].to.Addr().IsLoopback() {
				c.sentAt = began
			}
		}
		if late := expires != 0 && now+filterMargin >= expires; late {
			c.settleLate(o, waiting, ends[:sent], now, filtered)
		}
		switch {
		case errno == unix.EAGAIN && now < giveUp:
			waitFor([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, giveUp-now)
		case fast:
			o.Stats.Fast += uint64(done)
			// A packet socket also fails when the device has taken only part of a run, so nothing is tried again.
			for ; sent < count && done < ends[sent]; done++ {
				o.drop(waiting[done], &o.Stats.Failed)
			}
		case errno == 0:
		case ends[0] > 1:
			gso = false // some devices and routes refuse it
		default:
			o.drop(waiting[0], &o.Stats.Failed)
			done = 1
		}
		waiting = waiting[done:]
	}
	o.reset()
}

func (p outgoing) isResend() bool { return p.expires != 0 }

// settleLate follows a call that took until its messages' deadlines. The kernel does not say which of them
// the filter dropped, so no packet of a late one may earn tokens.
func (c *Conn) settleLate(o *Outbox, packets []outgoing, ends []int, now time.Duration, filtered bool) {
	start := 0
	for _, end := range ends {
		run := packets[start:end]
		if expires := o.firstExpiry(run); c.filter != nil && expires != 0 && now+filterMargin >= expires {
			for _, p := range run {
				o.unsent(p)
			}
		}
		if start = end; !filtered {
			o.countInGap(run, now)
		}
	}
}

// buildCall makes messages of some leading packets, and returns their socket and their number.
func (c *Conn) buildCall(o *Outbox, packets []outgoing, gso bool) (fd, count int) {
	if c.fast != nil {
		if count = c.buildFrames(o, packets, gso); count > 0 {
			return c.fast.sender, count
		}
		c.fast.hops.Missed(c.source(packets[0].local), packets[0].to)
		packets = packets[:runLength(packets, gso)]
	}
	return c.fd, c.buildMessages(o, packets, gso)
}

// nextCall returns the leading packets that share a system call with no Filter or timed writes. A message near its
// expiry gets one of its own: the thread can lose its processor inside a call, and this way
// it has microseconds for that to happen, and makes only that message late.
func nextCall(packets []outgoing, now time.Duration, gso bool) []outgoing {
	urgent := func(p outgoing) bool { return p.expires != 0 && p.expires-now < nearExpiry }
	switch n := slices.IndexFunc(packets, urgent); n {
	case -1:
		return packets
	case 0:
		return packets[:runLength(packets, gso)]
	default:
		return packets[:n]
	}
}

// buildMessages returns the number of messages.
func (c *Conn) buildMessages(o *Outbox, packets []outgoing, gso bool) (count int) {
	s := &o.system
	for start := 0; start < len(packets); count++ {
		first, end := &packets[start], start+runLength(packets[start:], gso)
		s.addrs[count].set(first.to)
		s.messages[count].point(&s.vectors[count], o.bytesOf(packets[start:end]), &s.addrs[count])
		control := s.controls[count].begin(&s.messages[count])
		if end > start+1 {
			control.segment(first.size)
		}
		control.stamp(c.filter.Stamp(o.firstExpiry(packets[start:end])))
		control.probe(first.probe)
		control.source(first.local)
		s.ends[count], start = end, end
	}
	return count
}

func (o *Outbox) bytesOf(run []outgoing) []byte {
	last := &run[len(run)-1]
	return o.data[run[0].start : last.start+last.size]
}

// firstExpiry returns the time by which some packets must have left, or zero.
func (o *Outbox) firstExpiry(packets []outgoing) time.Duration {
	expires := o.Deadline
	for i := range packets {
		if e := packets[i].expires; e != 0 && (expires == 0 || e < expires) {
			expires = e
		}
	}
	return expires
}

// runLength counts the leading packets that fit one message.
func runLength(packets []outgoing, gso bool) int {
	first, n := &packets[0], 1
	for ; gso && n < min(len(packets), maxSegments); n++ {
		last, next := &packets[n-1], &packets[n]
		adjoins := last.size == first.size && next.start == last.start+last.size
		if !adjoins || first.probe || next.probe || next.size > first.size || next.to != first.to || next.local != first.local {
			break
		}
	}
	return n
}
