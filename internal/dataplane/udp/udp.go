// Package udp sends and receives datagrams in batches, without blocking or
// allocating. On Linux it uses recvmmsg, sendmmsg, kernel timestamps and GSO;
// elsewhere a plain socket stands in, which is enough for development. A FastPath takes most
// datagrams past the IP stack, behind the same calls.
//
// A Conn, Inbox or Outbox belongs to one goroutine at a time. One Inbox and one
// Outbox can serve all the Conns of a thread.
package udp

import (
	"net/netip"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/platform/uptime"
)

// MaxDatagram is the largest payload sent or received whole.
const MaxDatagram = wire.MaxDatagram

// Now is the clock of this package's times.
func Now() time.Duration { return uptime.Now() }

// Packet is one received datagram.
type Packet struct {
	// Data is valid until the Inbox is used again. An oversized datagram is cut
	// to one byte more than MaxDatagram.
	Data []byte
	From netip.AddrPort
	// Local is the address that it was sent to, if the socket is bound to all.
	Local   netip.Addr
	Arrival time.Duration // when it reached the kernel
}

// Loan stands for all the datagrams that a Conn had lent by some time.
type Loan uint64

// ReceiveStats counts what a Conn has read from a FastPath.
type ReceiveStats struct {
	Fast    uint64 // datagrams
	Corrupt uint64 // dropped for a wrong checksum or length
}

// inboxBuffer is whole cache lines. It holds MaxDatagram and a byte, or a packet of the fast path with its headers.
const inboxBuffer = 1536

// InboxSize is the most datagrams that one Receive returns.
const InboxSize = 64

// Inbox is the memory for one batch of received datagrams.
type Inbox struct {
	buffers [InboxSize][inboxBuffer]byte
	packets [InboxSize]Packet
	system  inboxSystem
}

// NewInbox returns an empty Inbox.
func NewInbox() *Inbox {
	in := new(Inbox)
	in.prepare()
	return in
}

// Drained reports whether a batch from Receive left the socket empty.
func Drained(batch []Packet) bool { return len(batch) < InboxSize }

func unmap(addr netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}
