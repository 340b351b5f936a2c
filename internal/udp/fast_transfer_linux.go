package udp

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/udp/frame"
)

// receiveBoth fills a batch from the ring and the socket. They take turns to go first, so that a flood on one cannot starve the other.
func (c *Conn) receiveBoth(in *Inbox) []Packet {
	var first, n int
	if c.fast.ringFirst = !c.fast.ringFirst; c.fast.ringFirst {
		first = c.receiveRing(in, 0)
		n = c.receiveSocket(in, first)
	} else {
		first = c.receiveSocket(in, 0)
		n = c.receiveRing(in, first)
	}
	if 0 < first && first < n { // a sender's fragmented packets must not pass its others
		slices.SortStableFunc(in.packets[:n], func(a, b Packet) int { return cmp.Compare(a.Arrival, b.Arrival) })
	}
	return in.packets[:n]
}

// receiveRing adds to a batch of n packets, and returns its new length.
func (c *Conn) receiveRing(in *Inbox, n int) int {
	ring, wildcard := c.fast.ring, c.addr.Addr().IsUnspecified()
	for tries := 0; n < inboxSize && tries < maxRingReads; tries++ {
		packet, stamp := ring.Next()
		if packet == nil {
			break
		}
		buffer := in.buffers[n][:]
		data, from, local, ok := frame.Read(buffer[:copy(buffer, packet)])
		if !ok {
			c.Received.Corrupt++
			continue
		}
		if !wildcard {
			local = netip.Addr{}
		}
		in.packets[n] = Packet{Data: data, From: from, Local: local, Arrival: stamp - c.fast.kernelLead}
		c.Received.Fast++
		n++
	}
	ring.Release()
	return n
}

// maxRingReads keeps a flood of corrupt packets from holding Receive for more than about a millisecond.
const maxRingReads = 64 * inboxSize

// frameMessage is the part of a message that only whole frames need.
type frameMessage struct {
	vectors [2]unix.Iovec
	addr    unix.RawSockaddrLinklayer
	head    frame.Head
}

// buildFrames makes messages for the packet socket, up to the first packet that cannot go that way, and returns their number.
func (c *Conn) buildFrames(o *Outbox, packets []outgoing, gso bool) (count int) {
	s := &o.system
	for start := 0; start < len(packets); count++ {
		first := &packets[start]
		hop, ok := c.fast.hops.Hop(c.source(first), first.to)
		to := unmap(first.to)
		if !ok || frame.Overhead(to.Addr())+first.size > hop.MTU {
			break
		}
		end := start + runLength(packets[start:], gso)
		data, m := o.bytesOf(packets[start:end]), &s.frames[count]
		head := m.head.Write(hop.From, hop.To, netip.AddrPortFrom(hop.Source, c.addr.Port()), to, len(data), first.size)
		m.vectors[0].Base, m.vectors[1].Base = &head[0], &data[0]
		m.vectors[0].SetLen(len(head))
		m.vectors[1].SetLen(len(data))
		m.addr = unix.RawSockaddrLinklayer{Family: unix.AF_PACKET, Ifindex: int32(hop.Device)}
		binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&m.addr.Protocol))[:], frame.Type(to.Addr()))
		s.messages[count].Msghdr = unix.Msghdr{Name: (*byte)(unsafe.Pointer(&m.addr)), Namelen: unix.SizeofSockaddrLinklayer, Iov: &m.vectors[0], Iovlen: 2}
		s.ends[count], start = end, end
	}
	return count
}

// source is the address that a packet must come from, or none if the kernel chooses.
func (c *Conn) source(p *outgoing) netip.Addr {
	if p.local.IsValid() || c.addr.Addr().IsUnspecified() {
		return p.local
	}
	return c.addr.Addr()
}
