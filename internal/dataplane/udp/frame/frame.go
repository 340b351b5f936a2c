// Package frame writes and reads the headers that a socket would take care of: Ethernet, IP and UDP.
package frame

import (
	"encoding/binary"
	"net/netip"
)

// The sizes of headers without options.
const (
	offloadSize  = 10 // a virtio_net_hdr, which asks the kernel or the card for checksums and cuts
	EthernetSize = 14
	IPv4Size     = 20
	IPv6Size     = 40
	UDPSize      = 8
)

// The numbers by which one header names the next.
const (
	TypeIPv4    = 0x0800
	TypeIPv6    = 0x86dd
	ProtocolUDP = 17
)

const (
	dontFragment = 0x4000
	hopLimit     = 64 // Linux's default
	checksumAt   = 6  // in the UDP header

	offloadChecksum, offloadCutUDP = 1, 5
)

var be = binary.BigEndian

// MAC is an Ethernet address.
type MAC [6]byte

// Head has room for all that precedes a payload.
type Head [offloadSize + EthernetSize + IPv6Size + UDPSize]byte

// Overhead is what IP and UDP add to a payload for an address.
func Overhead(to netip.Addr) int {
	if to.Is4() {
		return IPv4Size + UDPSize
	}
	return IPv6Size + UDPSize
}

// Type is the Ethernet type of packets for an address.
func Type(to netip.Addr) uint16 {
	if to.Is4() {
		return TypeIPv4
	}
	return TypeIPv6
}

// Write makes the headers for size bytes of payload, as a packet socket with PACKET_VNET_HDR takes them.
// They ask for it to be cut into datagrams of segment bytes, and for the UDP checksums to be finished.
func (h *Head) Write(fromMAC, toMAC MAC, from, to netip.AddrPort, size, segment int) []byte {
	*h = Head{0: offloadChecksum}
	ethernet, ip := h[offloadSize:], h[offloadSize+EthernetSize:]
	*(*MAC)(ethernet), *(*MAC)(ethernet[6:]) = toMAC, fromMAC
	be.PutUint16(ethernet[12:], Type(to.Addr()))

	// The sums are of the values, since reading back what has just been written in parts would stall.
	ipSize, addresses, addressSum := IPv6Size, ip[8:IPv6Size], uint64(0)
	if to.Addr().Is4() {
		ipSize, addresses = IPv4Size, ip[12:IPv4Size]
		ip[0], ip[8], ip[9] = 4<<4|IPv4Size/4, hopLimit, ProtocolUDP
		be.PutUint16(ip[2:], uint16(IPv4Size+UDPSize+size))
		be.PutUint16(ip[6:], dontFragment)
		source, destination := from.Addr().As4(), to.Addr().As4()
		*(*[4]byte)(addresses), *(*[4]byte)(addresses[4:]) = source, destination
		addressSum += uint64(be.Uint32(source[:])) + uint64(be.Uint32(destination[:]))
		const constantWords = (4<<4|IPv4Size/4)<<8 + IPv4Size + UDPSize + dontFragment + hopLimit<<8 + ProtocolUDP
		be.PutUint16(ip[10:], ^fold(constantWords+uint64(size)+addressSum))
	} else {
		ip[0], ip[6], ip[7] = 6<<4, ProtocolUDP, hopLimit
		be.PutUint16(ip[4:], uint16(UDPSize+size))
		*(*[16]byte)(addresses), *(*[16]byte)(addresses[16:]) = from.Addr().As16(), to.Addr().As16()
		addressSum += uint64(sum(addresses, 0))
	}

	udp := ip[ipSize:]
	be.PutUint16(udp, from.Port())
	be.PutUint16(udp[2:], to.Port())
	be.PutUint16(udp[4:], uint16(UDPSize+size))
	be.PutUint16(udp[checksumAt:], fold(addressSum+ProtocolUDP+uint64(UDPSize+size)))

	udpAt := EthernetSize + ipSize
	if size > segment {
		h[1] = offloadCutUDP
		binary.NativeEndian.PutUint16(h[4:], uint16(segment))
	}
	binary.NativeEndian.PutUint16(h[2:], uint16(udpAt+UDPSize))
	binary.NativeEndian.PutUint16(h[6:], uint16(udpAt))
	binary.NativeEndian.PutUint16(h[8:], checksumAt)
	return h[:offloadSize+udpAt+UDPSize]
}

// Read takes apart an IP packet that holds one UDP datagram and has no options. Bytes may follow it.
// It reports whether the lengths and checksums are right.
func Read(packet []byte) (payload []byte, from netip.AddrPort, to netip.Addr, ok bool) {
	return read(packet, true)
}

// Parse is Read without a look at the UDP checksum.
func Parse(packet []byte) (payload []byte, from netip.AddrPort, to netip.Addr, ok bool) {
	return read(packet, false)
}

func read(packet []byte, check bool) (payload []byte, from netip.AddrPort, to netip.Addr, ok bool) {
	var source netip.Addr
	var addresses []byte
	var start, end int
	switch {
	case len(packet) >= IPv4Size && packet[0] == 4<<4|IPv4Size/4 && sum(packet[:IPv4Size], 0) == allOnes:
		addresses, start, end = packet[12:IPv4Size], IPv4Size, int(be.Uint16(packet[2:]))
		source, to = netip.AddrFrom4([4]byte(addresses)), netip.AddrFrom4([4]byte(addresses[4:]))
	case len(packet) >= IPv6Size && packet[0]>>4 == 6:
		addresses, start, end = packet[8:IPv6Size], IPv6Size, IPv6Size+int(be.Uint16(packet[4:]))
		source, to = netip.AddrFrom16([16]byte(addresses)), netip.AddrFrom16([16]byte(addresses[16:]))
	}
	if end < start+UDPSize || end > len(packet) {
		return nil, from, to, false
	}
	udp := packet[start:end]
	size := int(be.Uint16(udp[4:]))
	if size < UDPSize || size > len(udp) {
		return nil, from, to, false
	}
	return udp[UDPSize:size], netip.AddrPortFrom(source, be.Uint16(udp)), to, !check || intact(udp[:size], addresses, to.Is4())
}

func intact(udp, addresses []byte, ipv4 bool) bool {
	stated, pseudo := be.Uint16(udp[checksumAt:]), pseudoSum(addresses, len(udp))
	if stated == 0 {
		return ipv4 // which lets a sender do without
	}
	// A container or virtual machine on this host leaves the checksum for a card that the packet never meets.
	return sum(udp, pseudo) == allOnes || stated == pseudo
}
