package udp

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/platform/uptime"
)

type inboxSystem struct {
	messages [InboxSize]message
	vectors  [InboxSize]unix.Iovec
	addrs    [InboxSize]socketAddr
	controls [InboxSize]receiveControl
}

// receiveControl holds a datagram's control messages, in the kernel's order.
type receiveControl struct {
	_     unix.Cmsghdr
	time  unix.Timespec
	local localControl
}

func (in *Inbox) prepare() {
	for i := range InboxSize {
		in.system.messages[i].point(&in.system.vectors[i], in.buffers[i][:MaxDatagram+1], &in.system.addrs[i])
		in.system.messages[i].Control = (*byte)(unsafe.Pointer(&in.system.controls[i]))
		in.rearm(i)
	}
}

// rearm restores what the kernel overwrites.
func (in *Inbox) rearm(i int) {
	in.system.messages[i].Namelen = unix.SizeofSockaddrInet6
	in.system.messages[i].SetControllen(int(unsafe.Sizeof(receiveControl{})))
	in.system.controls[i].local.Type = 0
}

// Receive returns the next batch of waiting datagrams, which may be empty.
func (c *Conn) Receive(in *Inbox) []Packet {
	if c.fast != nil {
		return c.receiveBoth(in)
	}
	return c.receiveSocket(in)
}

func (c *Conn) receiveSocket(in *Inbox) []Packet {
	before := Now()
	n, _ := transfer(c.fd, unix.SYS_RECVMMSG, in.system.messages[:]) // an error means nothing to read
	clocks := uptime.Read()
	for i := range n {
		in.packets[i] = Packet{
			Data:    in.buffers[i][:in.system.messages[i].size],
			From:    in.system.addrs[i].get(),
			Local:   in.system.controls[i].local.get(),
			Arrival: c.clock.arrival(time.Duration(in.system.controls[i].time.Nano()), clocks),
		}
		in.rearm(i)
	}
	if n < InboxSize {
		clocks.Now = before // the thread may have been held up since the socket was empty
		c.clock = newArrivalClock(clocks)
	}
	return in.packets[:n]
}

// stepThreshold is the least change of the wall clock's lead that is taken for a
// step. Two readings differ by far less.
const stepThreshold = 200 * time.Microsecond

// arrivalClock turns the kernel's wall-clock stamps into monotonic times.
type arrivalClock struct {
	drained  uptime.Reading // when the socket was last empty
	earliest time.Duration  // no waiting packet came before this
}

func newArrivalClock(drained uptime.Reading) arrivalClock {
	return arrivalClock{drained: drained, earliest: drained.Now - stepThreshold}
}

// arrival converts a stamp. If the wall clock has stepped, the stamp may be from
// either side of the step: the earlier possible reading never understates an age.
func (a *arrivalClock) arrival(stamp time.Duration, c uptime.Reading) time.Duration {
	arrival := min(stamp-c.WallLead, c.Now)
	if (c.WallLead - a.drained.WallLead).Abs() > stepThreshold {
		first := stamp - max(c.WallLead, a.drained.WallLead)
		second := stamp - min(c.WallLead, a.drained.WallLead)
		switch {
		case first >= a.earliest && first <= c.Now:
			arrival = first
		case second >= a.earliest && second <= c.Now:
			arrival = second
		default:
			arrival = a.earliest
		}
	}
	a.earliest = max(a.earliest, arrival-stepThreshold)
	return arrival
}
