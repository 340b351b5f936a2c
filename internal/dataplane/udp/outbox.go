package udp

import (
	"net/netip"
	"time"
)

const (
	// outboxSize keeps a batch in the processor's cache, and its system call to
	// about a quarter of a millisecond.
	outboxSize = 128

	// ExpiryMargin is how long before its expiry a packet is already dropped. It
	// covers the system call, inside which the clock cannot be read.
	ExpiryMargin = 2 * time.Millisecond
	// On a busy machine a thread loses its processor inside calls, for about as long each
	// time. So the margin grows by the slowest recent call or other wait, but a single pause must not stop all repair.
	slowCallLasts, maxSlowCall = 2 * time.Second, 40 * time.Millisecond
)

// SendStats counts what became of an Outbox's packets.
type SendStats struct {
	Packets, Bytes uint64 // handed to the kernel
	Messages       uint64 // a run of packets sent with GSO is one message
	Fast           uint64 // of Packets, those that took a FastPath
	Failed         uint64 // refused by the kernel
	Expired        uint64 // dropped before the system call
	Stale          uint64 // dropped for the Deadline
	// InGap counts packets that were in time before the system call and expired
	// when it returned. They may have left late. With a Filter in force there are none.
	InGap uint64
}

// Outbox collects packets for Conn.Send, which keeps their order.
type Outbox struct {
	Stats SendStats
	// Deadline, if not zero, is a time after which no packet is sent.
	Deadline time.Duration
	// Dropped, if not nil, is told of each packet without an expiry that is not sent, or that a Filter may have dropped.
	Dropped func(to netip.AddrPort, size int)

	data    []byte
	packets []outgoing
	now     func() time.Duration
	system  outboxSystem

	queued    time.Duration // the mean that resends have lately allowed for a device's queue
	slowCall  time.Duration // the longest of slowCalls that still counts
	slowCalls [slowCallLasts/time.Second + 1]struct{ second, took time.Duration }
}

type outgoing struct {
	to          netip.AddrPort
	local       netip.Addr
	route       *Route // or nil
	start, size int
	expires     time.Duration
	probe       bool // the kernel is to hand it back as it leaves
}

// NewOutbox returns an empty Outbox.
func NewOutbox() *Outbox {
	return &Outbox{
		data:    make([]byte, 0, outboxSize*MaxDatagram),
		packets: make([]outgoing, 0, outboxSize),
		now:     Now,
	}
}

// Full reports whether the Outbox must be sent before the next Buffer or Add.
func (o *Outbox) Full() bool { return len(o.packets) == outboxSize }

// Buffer returns an empty slice. A packet appended to it needs no copy in Add.
func (o *Outbox) Buffer() []byte {
	return o.data[len(o.data) : len(o.data) : len(o.data)+MaxDatagram]
}

// Add queues a packet. If expires is not zero, it is not sent after that time.
func (o *Outbox) Add(packet []byte, to netip.AddrPort, expires time.Duration) {
	o.AddFrom(packet, netip.Addr{}, to, expires)
}

// AddFrom is Add with a Packet's Local address as the source. On a host with
// several, the kernel might choose one that the receiver does not know.
func (o *Outbox) AddFrom(packet []byte, local netip.Addr, to netip.AddrPort, expires time.Duration) {
	o.AddOn(nil, packet, local, to, expires)
}

// AddOn is AddFrom for a busy flow, whose sender keeps a Route for it.
func (o *Outbox) AddOn(route *Route, packet []byte, local netip.Addr, to netip.AddrPort, expires time.Duration) {
	if len(packet) == 0 || len(packet) > MaxDatagram {
		o.Stats.Failed++
		return
	}
	start := len(o.data)
	o.data = o.data[:start+len(packet)]
	if &o.data[start] != &packet[0] {
		copy(o.data[start:], packet)
	}
	o.packets = o.packets[:len(o.packets)+1]
	p := &o.packets[len(o.packets)-1]
	p.to, p.local, p.route, p.start, p.size, p.expires, p.probe = to, local, route, start, len(packet), expires, false
}

func (o *Outbox) reset() { o.data, o.packets = o.data[:0], o.packets[:0] }

// tooLate reports whether something that expires then must not be sent now.
func (o *Outbox) tooLate(expires, now time.Duration) bool {
	return expires != 0 && now+ExpiryMargin+o.slowCall > expires
}

// Margin is how much sooner than ExpiryMargin resends are being dropped, for a busy machine or a device's queue.
func (o *Outbox) Margin() time.Duration { return o.slowCall + o.queued }

// noteQueued takes what a resend has allowed for the queue.
func (o *Outbox) noteQueued(wait time.Duration) {
	const memory = 32 // resends
	o.queued += (min(wait, maxSlowCall) - o.queued) / memory
}

// drop counts a packet that is not sent.
func (o *Outbox) drop(p outgoing, counter *uint64) {
	*counter++
	o.unsent(p)
}

func (o *Outbox) unsent(p outgoing) {
	if p.expires == 0 && o.Dropped != nil {
		o.Dropped(p.to, p.size)
	}
}

// dropLate returns those of packets that may still be sent, in their memory.
func (o *Outbox) dropLate(packets []outgoing, now time.Duration) []outgoing {
	kept := packets[:0]
	for _, p := range packets {
		switch {
		case o.tooLate(p.expires, now):
			o.drop(p, &o.Stats.Expired)
		case o.tooLate(o.Deadline, now):
			o.drop(p, &o.Stats.Stale)
		default:
			kept = append(kept, p)
		}
	}
	return kept
}

// NoteWait takes a time for which the thread has just lacked its processor. Waits outside
// a call are far more common than those inside one, and so widen the margin before the first of these.
func (o *Outbox) NoteWait(waited, now time.Duration) {
	o.noteCall(min(waited, maxSlowCall), now.Truncate(time.Second))
}

// noteCall keeps the slowest call of each second, so that when one is forgotten the next slowest takes its place.
func (o *Outbox) noteCall(took, second time.Duration) {
	latest := &o.slowCalls[int(second/time.Second)%len(o.slowCalls)]
	if latest.second != second || took > latest.took {
		latest.second, latest.took = second, took
	}
	o.slowCall = 0
	for _, call := range o.slowCalls {
		if second-call.second <= slowCallLasts {
			o.slowCall = max(o.slowCall, call.took)
		}
	}
}

// countSent records the packets that a system call took between two times.
func (o *Outbox) countSent(packets []outgoing, began, now time.Duration) {
	o.NoteWait(now-began, now)
	for i := range packets {
		o.Stats.Packets++
		o.Stats.Bytes += uint64(packets[i].size)
	}
}

// countInGap takes packets whose system call returned at that time, with no Filter in force.
func (o *Outbox) countInGap(packets []outgoing, now time.Duration) {
	for i := range packets {
		if packets[i].expires != 0 && now > packets[i].expires {
			o.Stats.InGap++
		}
	}
}
