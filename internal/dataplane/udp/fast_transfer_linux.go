package udp

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/dataplane/udp/frame"
)

// maxCorrupt keeps a flood of corrupt packets from holding Receive for more than about a millisecond.
const maxCorrupt = 4096

// receiveBoth merges the ring's packets and the socket's by their arrival. So a sender's
// fragmented packets keep their place among its others, and a flood on one path cannot starve the other.
func (c *Conn) receiveBoth(in *Inbox) []Packet {
	f, batch, socketEmpty := c.fast, in.packets[:0], false
	if !f.lends {
		defer func() { c.Return(c.Loan()) }()
	}
	for giveUp := c.Received.Corrupt + maxCorrupt; len(batch) < InboxSize && c.Received.Corrupt < giveUp; {
		if len(f.held) == 0 && !socketEmpty {
			f.held = c.receiveSocket(f.inbox)
			socketEmpty = Drained(f.held)
		}
		buffer := in.buffers[len(batch)][:]
		packet, stamp := f.ring.Peek()
		switch arrival := stamp - f.kernelLead; {
		case len(f.held) > 0 && (packet == nil || f.held[0].Arrival < arrival):
			f.hops.Heard(c.source(f.held[0].Local), f.held[0].From)
			f.held[0].Data = buffer[:copy(buffer, f.held[0].Data)]
			batch, f.held = append(batch, f.held[0]), f.held[1:]
		case packet != nil:
			f.ring.Skip()
			data, from, local, ok := frame.Parse(packet)
			if !ok || !f.lends || !isSRTP(data) {
				data, from, local, ok = frame.Read(buffer[:copy(buffer, packet)])
			}
			if !ok {
				c.Received.Corrupt++
				continue
			}
			if !c.addr.Addr().IsUnspecified() {
				local = netip.Addr{}
			}
			batch = batch[:len(batch)+1]
			p := &batch[len(batch)-1]
			p.Data, p.From, p.Local, p.Arrival = data, from, local, arrival
			c.Received.Fast++
		default:
			return batch
		}
	}
	return batch
}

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
		hop, ok := c.fast.hops.HopOn(first.route, c.source(first.local), first.to)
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
		control := s.controls[count].begin(&s.messages[count])
		control.stamp(c.filter.Stamp(o.firstExpiry(packets[start:end])))
		control.probe(first.probe)
		s.ends[count], start = end, end
	}
	return count
}

// source is the address that a packet must come from, or none if the kernel chooses.
func (c *Conn) source(local netip.Addr) netip.Addr {
	if local.IsValid() || c.addr.Addr().IsUnspecified() {
		return local
	}
	return c.addr.Addr()
}
