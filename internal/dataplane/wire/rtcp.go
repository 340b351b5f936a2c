package wire

import "encoding/binary"

// RTCPKind is what an RTCP packet's type and format together mean.
type RTCPKind uint8

// The kinds that Brightrelay reads.
const (
	KindOther RTCPKind = iota
	KindSenderReport
	KindReceiverReport
	KindExtendedReport
	KindNACK
	KindTransportFeedback
	KindKeyframeRequest // a PLI, or a FIR
	KindREMB
)

const (
	typeSenderReport      = 200
	typeReceiverReport    = 201
	typeSourceDescription = 202
	typeTransportFeedback = 205
	typePayloadFeedback   = 206
	typeExtendedReport    = 207

	formatNACK              = 1
	formatTransportFeedback = 15
	formatPLI               = 1
	formatFIR               = 4
	formatApplication       = 15

	countBits = 0x1f // of the first byte: a count of blocks, or a feedback packet's format

	// Every packet starts with a header and its sender; feedback adds the media SSRC.
	rtcpHeaderSize     = 8
	feedbackHeaderSize = 12
)

// RTCP is one packet of a compound, without its padding. Its methods are safe
// for a packet of the Kind that they name.
type RTCP struct {
	Kind  RTCPKind
	bytes []byte
}

// NextRTCP cuts the first packet off a compound, and reports whether it is well formed.
func NextRTCP(compound []byte) (p RTCP, rest []byte, ok bool) {
	if len(compound) < 4 || compound[0]&0xc0 != version2 {
		return RTCP{}, nil, false
	}
	size := 4 + 4*int(binary.BigEndian.Uint16(compound[2:]))
	if size > len(compound) {
		return RTCP{}, nil, false
	}
	b, rest := compound[:size], compound[size:]
	if b[0]&paddingBit != 0 {
		padding := int(b[size-1])
		if padding > size-4 {
			return RTCP{}, nil, false
		}
		b = b[:size-padding]
	}
	kind, least := classify(b)
	return RTCP{Kind: kind, bytes: b}, rest, len(b) >= least
}

// classify returns a packet's kind, and the least size that such a packet has.
func classify(b []byte) (RTCPKind, int) {
	switch packetType, format := b[1], int(b[0]&countBits); {
	case packetType == typeSenderReport:
		return KindSenderReport, rtcpHeaderSize + senderInfoSize + format*receptionSize
	case packetType == typeReceiverReport:
		return KindReceiverReport, rtcpHeaderSize + format*receptionSize
	case packetType == typeExtendedReport:
		return KindExtendedReport, rtcpHeaderSize
	case packetType == typeTransportFeedback && format == formatNACK:
		return KindNACK, feedbackHeaderSize
	case packetType == typeTransportFeedback && format == formatTransportFeedback:
		return KindTransportFeedback, transportFeedbackHeaderSize
	case packetType == typePayloadFeedback && format == formatPLI:
		return KindKeyframeRequest, feedbackHeaderSize
	case packetType == typePayloadFeedback && format == formatFIR:
		return KindKeyframeRequest, feedbackHeaderSize + firEntrySize
	case packetType == typePayloadFeedback && format == formatApplication &&
		len(b) >= rembSize && string(b[feedbackHeaderSize:][:4]) == rembName:
		return KindREMB, rembSize
	}
	return KindOther, 0
}

// Sender is the SSRC that sent a packet of any kind but KindOther.
func (p RTCP) Sender() uint32 { return binary.BigEndian.Uint32(p.bytes[4:]) }

// MediaSSRC is the stream that a NACK is about.
func (p RTCP) MediaSSRC() uint32 { return binary.BigEndian.Uint32(p.bytes[rtcpHeaderSize:]) }

// beginRTCP appends a header whose length endRTCP fills in.
func beginRTCP(dst []byte, packetType, format byte, sender uint32) []byte {
	return binary.BigEndian.AppendUint32(append(dst, version2|format, packetType, 0, 0), sender)
}

// endRTCP completes the packet that starts at dst[start], which is whole words long.
func endRTCP(dst []byte, start int) []byte {
	binary.BigEndian.PutUint16(dst[start+2:], uint16((len(dst)-start)/4-1))
	return dst
}

func appendWords(dst []byte, words ...uint32) []byte {
	for _, w := range words {
		dst = binary.BigEndian.AppendUint32(dst, w)
	}
	return dst
}
