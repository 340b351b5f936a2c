// Package tunnel joins a node's TURN service to its shards. They exchange packets over loopback or an Inlet, which
// forget when a packet reached the node and when it must have left. A stamp at the packet's end carries that across.
package tunnel

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/transport"
)

// Hub is one node's tunnels. Without one, nothing is stamped.
type Hub struct {
	key    uint64 // ends each stamp, so that nobody outside the process can make one
	opened atomic.Uint32
	legs   sync.Map // by the address of the allocation's socket
	inlets sync.Map // by the shard's port
}

// NewHub returns a Hub with no legs.
func NewHub() *Hub { return &Hub{key: rand.Uint64()} }

// Arrival says when a client's packet reached the node.
type Arrival struct {
	// At is when TCP could deliver it.
	At   time.Duration
	Held media.Held // before that
}

// StampArrival appends a packet's Arrival.
func (h *Hub) StampArrival(packet []byte, arrival Arrival) []byte {
	if h == nil {
		return packet
	}
	for _, field := range [...]time.Duration{arrival.At, arrival.Held.Itself, arrival.Held.Others} {
		packet = order.AppendUint64(packet, uint64(field))
	}
	return order.AppendUint64(packet, h.key)
}

// Arrival undoes StampArrival, if the packet has a stamp.
func (h *Hub) Arrival(stamped []byte) (packet []byte, arrival Arrival, ok bool) {
	packet, stamp := h.split(stamped, 8+8+8)
	if stamp == nil {
		return packet, arrival, false
	}
	held := media.Held{Itself: time.Duration(order.Uint64(stamp[8:])), Others: time.Duration(order.Uint64(stamp[16:]))}
	return packet, Arrival{At: time.Duration(order.Uint64(stamp)), Held: held}, true
}

var order = binary.LittleEndian

func (h *Hub) split(stamped []byte, size int) (packet, stamp []byte) {
	end := len(stamped) - 8
	if h == nil || end < size || order.Uint64(stamped[end:]) != h.key {
		return stamped, nil
	}
	return stamped[:end-size], stamped[end-size : end]
}

// Leg is the way from a shard to one client's connection.
type Leg struct {
	// Cut ends the connection, and discards all that waits for it, in the kernel too. It may be called again.
	Cut func()
	// Relayed is the allocation's address as the client knows it.
	Relayed netip.AddrPort

	hub    *Hub
	addr   netip.AddrPort
	id     uint32 // since a later leg may have the same address
	closed atomic.Bool
	ledger ledger

	spread, stalled, wantsBond, reset atomic.Bool
	expiredAt, droppedUntil           atomic.Int64
	repeated                          atomic.Uint64
	client                            atomic.Pointer[netip.Addr]
}

// SetClient takes the address that the leg's connection comes from.
func (l *Leg) SetClient(addr netip.Addr) { l.client.Store(&addr) }

// Client is the last that was set, if any.
func (l *Leg) Client() netip.Addr { return *cmp.Or(l.client.Load(), new(netip.Addr)) }

// Open announces the leg whose packets come from an address.
func (h *Hub) Open(addr, relayed netip.AddrPort, cut func()) *Leg {
	leg := &Leg{Cut: cut, Relayed: relayed, hub: h, addr: addr}
	if h != nil {
		leg.id = h.opened.Add(1)
		h.legs.Store(addr, leg)
	}
	return leg
}

// Close withdraws the leg.
func (l *Leg) Close() {
	l.closed.Store(true)
	if l.hub != nil {
		l.hub.legs.CompareAndDelete(l.addr, l)
	}
}

// Closed reports whether the leg's address may be someone else's.
func (l *Leg) Closed() bool { return l.closed.Load() }

// Leg returns the leg at an address, or nil.
func (h *Hub) Leg(addr netip.AddrPort) *Leg {
	found, _ := h.legs.Load(addr)
	leg, _ := found.(*Leg)
	return leg
}

// Limits says how long the node may keep a packet for a client.
type Limits struct {
	// SendBy is the last time to hand it to the kernel.
	SendBy time.Duration
	// GoneBy is when even the kernel must have given it up, acknowledged or not.
	GoneBy time.Duration
	Resend bool
}

// limitsSize is SendBy, GoneBy, the terms, the bytes of earlier first sends, the leg's id, and Resend.
const limitsSize = 8 + 8 + 4 + 4 + 4 + 1

// Address marks a packet that has no limits as this leg's.
func (l *Leg) Address(packet []byte) []byte {
	l.ledger.mu.Lock()
	defer l.ledger.mu.Unlock()
	return l.appendStamp(packet, Limits{})
}

// Stamp appends a packet's limits. It also returns the bytes of first sends that have been lost in the node since
// the last call. They earn no tokens, so a resend must then not be sent. Only the session's shard may call it.
func (l *Leg) Stamp(packet []byte, limits Limits) (stamped []byte, unsent int) {
	l.ledger.mu.Lock()
	defer l.ledger.mu.Unlock()
	if stamped = l.appendStamp(packet, limits); !limits.Resend {
		l.ledger.stamped += uint32(len(packet))
	}
	return stamped, l.ledger.takeUnsent()
}

func (l *Leg) appendStamp(packet []byte, limits Limits) []byte {
	stamped := order.AppendUint64(order.AppendUint64(packet, uint64(limits.SendBy)), uint64(limits.GoneBy))
	stamped = order.AppendUint32(order.AppendUint32(order.AppendUint32(stamped, l.ledger.terms), l.ledger.stamped), l.id)
	var resend byte
	if limits.Resend {
		resend = 1
	}
	return order.AppendUint64(append(stamped, resend), l.hub.key)
}

// Parcel is a packet on its way out.
type Parcel struct {
	Packet []byte
	Limits // zero for all but RTP
	// Stray says that it is not for this leg, and must not leave.
	Stray bool
	// The ledger's terms, and its bytes of first sends, when this was stamped.
	terms, after uint32
}

// Unpack undoes Stamp. Only the allocation's reader may call it, and then Release before the packet leaves.
func (l *Leg) Unpack(stamped []byte) Parcel {
	packet, stamp := l.hub.split(stamped, limitsSize)
	if stamp == nil {
		// Only checks and their replies go to an address that is no session's path.
		return Parcel{Packet: packet, Stray: l.hub != nil && transport.Classify(packet) != transport.STUN}
	}
	if order.Uint32(stamp[24:]) != l.id {
		return Parcel{Stray: true}
	}
	limits := Limits{SendBy: time.Duration(order.Uint64(stamp)), GoneBy: time.Duration(order.Uint64(stamp[8:])), Resend: stamp[28] == 1}
	parcel := Parcel{Packet: packet, Limits: limits, terms: order.Uint32(stamp[16:]), after: order.Uint32(stamp[20:])}
	l.ledger.reach(parcel)
	return parcel
}
