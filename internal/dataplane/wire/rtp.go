package wire

import "encoding/binary"

// FixedHeaderSize is an RTP header with no contributing source or extension.
const FixedHeaderSize = 12

const (
	version2     = 0x80
	paddingBit   = 0x20
	extensionBit = 0x10
	markerBit    = 0x80
)

// RTP is the parsed header of an RTP packet (RFC 3550).
type RTP struct {
	Marker      bool
	PayloadType uint8
	Seq         uint16
	Timestamp   uint32
	SSRC        uint32
	// HeaderSize includes contributing sources and extensions.
	HeaderSize  int
	PaddingSize int
}

// ParseRTP reads a plain RTP packet, and reports whether it is well formed.
func ParseRTP(packet []byte) (RTP, bool) {
	size, ok := RTPHeaderSize(packet)
	if !ok {
		return RTP{}, false
	}
	h := RTP{
		Marker:      packet[1]&markerBit != 0,
		PayloadType: PayloadType(packet),
		Seq:         binary.BigEndian.Uint16(packet[2:]),
		Timestamp:   binary.BigEndian.Uint32(packet[4:]),
		SSRC:        binary.BigEndian.Uint32(packet[8:]),
		HeaderSize:  size,
	}
	if packet[0]&paddingBit != 0 {
		h.PaddingSize = int(packet[len(packet)-1])
		if h.PaddingSize == 0 || size+h.PaddingSize > len(packet) {
			return RTP{}, false
		}
	}
	return h, true
}

// RTPHeaderSize finds where the payload starts. The payload may be encrypted.
func RTPHeaderSize(packet []byte) (int, bool) {
	if len(packet) < FixedHeaderSize || packet[0]&0xc0 != version2 {
		return 0, false
	}
	size := extensionStart(packet)
	if packet[0]&extensionBit != 0 {
		if len(packet) < size+4 {
			return 0, false
		}
		size += 4 + 4*int(binary.BigEndian.Uint16(packet[size+2:]))
	}
	return size, size <= len(packet)
}

// Payload is what lies between the packet's header and its padding.
func (h RTP) Payload(packet []byte) []byte { return packet[h.HeaderSize : len(packet)-h.PaddingSize] }

// AppendRTPHeader appends a fixed header. It sets the padding bit if h has a
// PaddingSize, and ignores HeaderSize.
func AppendRTPHeader(dst []byte, h RTP) []byte {
	first, second := byte(version2), h.PayloadType
	if h.PaddingSize > 0 {
		first |= paddingBit
	}
	if h.Marker {
		second |= markerBit
	}
	dst = binary.BigEndian.AppendUint16(append(dst, first, second), h.Seq)
	dst = binary.BigEndian.AppendUint32(dst, h.Timestamp)
	return binary.BigEndian.AppendUint32(dst, h.SSRC)
}

// Readdress moves a packet between a stream and its RTX stream, in place.
func Readdress(header []byte, payloadType uint8, seq uint16, ssrc uint32) {
	header[1] = header[1]&markerBit | payloadType
	binary.BigEndian.PutUint16(header[2:], seq)
	binary.BigEndian.PutUint32(header[8:], ssrc)
}

// UnwrapRTX turns an RTX packet (RFC 4588) into the video packet that it
// carries, in place. It fails for one that is only padding.
func UnwrapRTX(packet []byte, h RTP, payloadType uint8, ssrc uint32) ([]byte, RTP, bool) {
	payload := h.Payload(packet)
	if len(payload) < 2 {
		return nil, h, false
	}
	h.PayloadType, h.Seq, h.SSRC = payloadType, binary.BigEndian.Uint16(payload), ssrc
	copy(packet[2:], packet[:h.HeaderSize])
	packet = packet[2:]
	Readdress(packet, h.PayloadType, h.Seq, h.SSRC)
	return packet, h, true
}

// PayloadType returns that of a packet which has been parsed.
func PayloadType(packet []byte) uint8 { return packet[1] &^ markerBit }

// Extend returns the number nearest to reference whose low 16 bits are seq.
func Extend(reference int64, seq uint16) int64 {
	return reference + int64(int16(seq-uint16(reference)))
}

// LinkSize is about what a published packet takes on a subscriber's link.
func LinkSize(plain int) int {
	const transportSeqSize = 4
	return plain + transportSeqSize + TagSize + IPOverhead
}
