package udp

import (
	"math"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/platform/uptime"
)

// runsAtOnce is the most messages that one system call takes.
const runsAtOnce = 16

// RunInbox is an Inbox for a Conn that takes runs.
type RunInbox struct {
	// The odd size keeps the buffers' first lines out of one set of the processor's cache.
	buffers  [runsAtOnce][math.MaxUint16 + 1 + 1<<11 + 1<<8]byte
	messages [runsAtOnce]message
	vectors  [runsAtOnce]unix.Iovec
	addrs    [runsAtOnce]socketAddr
	controls [runsAtOnce]runControl
	packets  []Packet
}

// runControl holds a message's control messages, in the kernel's order. Any later one is cut off.
type runControl struct {
	_       unix.Cmsghdr
	time    unix.Timespec
	segment unix.Cmsghdr
	size    int32
}

// NewRunInbox returns an empty RunInbox.
func NewRunInbox() *RunInbox {
	in := new(RunInbox)
	for i := range runsAtOnce {
		in.messages[i].point(&in.vectors[i], in.buffers[i][:], &in.addrs[i])
		in.messages[i].Control = (*byte)(unsafe.Pointer(&in.controls[i]))
		in.rearm(i)
	}
	return in
}

func (in *RunInbox) rearm(i int) {
	in.messages[i].Namelen = unix.SizeofSockaddrInet6
	in.messages[i].SetControllen(int(unsafe.Sizeof(runControl{})))
	in.controls[i].segment.Type = 0
}

// TakeRuns asks the kernel to hand over a sender's run of packets uncut (GRO). The Conn must then be read
// with ReceiveRuns. It pays for a reader of relays, but not for a relay, whose packets come singly: journal/load-generator.md.
func (c *Conn) TakeRuns() {
	_ = unix.SetsockoptInt(c.fd, unix.SOL_UDP, unix.UDP_GRO, 1) // an old kernel goes on cutting them
}

// ReceiveRuns is Receive for a Conn that takes runs, and reports whether it left the socket empty. It gives no Local.
func (c *Conn) ReceiveRuns(in *RunInbox) (batch []Packet, drained bool) {
	before := Now()
	n, _ := transfer(c.fd, unix.SYS_RECVMMSG, in.messages[:]) // an error means nothing to read
	clocks := uptime.Read()
	in.packets = in.packets[:0]
	for i := range n {
		run, control := in.buffers[i][:in.messages[i].size], &in.controls[i]
		size := len(run)
		if control.segment.Type == unix.UDP_GRO {
			size = int(control.size)
		}
		packet := Packet{From: in.addrs[i].get(), Arrival: c.clock.arrival(time.Duration(control.time.Nano()), clocks)}
		for ; len(run) > 0; run = run[min(size, len(run)):] {
			packet.Data = run[:min(size, len(run), MaxDatagram+1)]
			in.packets = append(in.packets, packet)
		}
		in.rearm(i)
	}
	if drained = n < runsAtOnce; drained {
		clocks.Now = before
		c.clock = newArrivalClock(clocks)
	}
	return in.packets, drained
}
