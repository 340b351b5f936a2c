package witness

import (
	"encoding/binary"
	"net/netip"

	"github.com/pion/stun/v4"
)

// flow is one direction of a TCP connection.
type flow struct{ from, to netip.AddrPort }

// turnStream finds the datagrams in one direction of TURN over plain TCP.
type turnStream struct {
	next    uint32 // TCP's sequence number
	pending []byte
	foreign bool // it is another protocol on a shared port, or a segment was missed
}

// add passes on each datagram that a segment completes. TCP's own repeats count for nothing.
func (s *turnStream) add(seq uint32, payload []byte, found func(datagram []byte)) {
	known := int(int32(s.next - seq))
	if len(payload) <= max(known, 0) {
		return
	}
	if s.foreign = s.foreign || known < 0; s.foreign {
		return
	}
	s.pending, s.next = append(s.pending, payload[known:]...), seq+uint32(len(payload))
	const channelHeader, stunHeader, kindBits, channelData = 4, 20, 0xc0, 0x40 // RFC 8656, section 12
	for len(s.pending) >= channelHeader {
		kind, length := s.pending[0]&kindBits, int(binary.BigEndian.Uint16(s.pending[2:]))
		size := stunHeader + length
		if kind == channelData {
			size = channelHeader + (length+3)&^3
		}
		if s.foreign = kind > channelData; s.foreign || len(s.pending) < size {
			return
		}
		if message := (stun.Message{Raw: s.pending[:size]}); kind == channelData {
			found(s.pending[channelHeader:][:length])
		} else if message.Decode() == nil {
			data, _ := message.Get(stun.AttrData) // only indications have any
			found(data)
		}
		s.pending = s.pending[size:]
	}
}
