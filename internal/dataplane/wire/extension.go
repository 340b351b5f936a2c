package wire

import (
	"encoding/binary"
	"time"
)

// The two forms of header extension block (RFC 8285).
const (
	oneByteProfile     = 0xbede
	twoByteProfile     = 0x1000
	twoByteProfileMask = 0xfff0
	oneByteStop        = 15
)

// withTimes is the bit of a request that asks for arrival times too.
const withTimes = 1 << 15

// A video-timing element has a byte of flags, and six times in milliseconds after the frame's own.
const videoTimingSize = 13

// Extensions holds the elements that Brightrelay reads.
type Extensions struct {
	HasAbsSendTime, HasTransportSeq bool
	AbsSendTime                     uint32 // 24 bits; see AbsSendTime
	TransportSeq                    uint16
	CaptureTime                     uint64 // as NTP on the sender's clock, or zero
	// EncodingMs is how long the frame took from the start of its encoding to its packets, or zero.
	EncodingMs uint16
	HasTiming  bool
	// HasRequest is set by any element with ExtensionReportRequest's id. Request is valid if it is the relay's.
	HasRequest bool
	Request    ReportRequest
}

// ReportRequest is a transport-wide number that asks for a report at once, on Count numbers up to its own.
type ReportRequest struct {
	Seq, Count uint16
}

// ParseExtensions reads a header that ParseRTP accepted. It fails unless an
// element can be appended to the block and later removed without a trace.
func ParseExtensions(header []byte) (e Extensions, ok bool) {
	if header[0]&extensionBit == 0 {
		return e, true
	}
	block := header[extensionStart(header):]
	profile, elements := binary.BigEndian.Uint16(block), block[4:]
	twoByte := profile&twoByteProfileMask == twoByteProfile
	if len(elements) == 0 || !twoByte && profile != oneByteProfile {
		return e, false
	}
	for len(elements) > 0 {
		id, start, size := elements[0]>>4, 1, int(elements[0]&0x0f)+1
		switch {
		case elements[0] == 0: // padding
			size = 0
		case twoByte && len(elements) >= 2:
			id, start, size = elements[0], 2, int(elements[1])
		case twoByte || id == 0 || id == oneByteStop:
			return e, false
		}
		if start+size > len(elements) {
			return e, false
		}
		value := elements[start : start+size]
		switch {
		case id == ExtensionAbsSendTime && size == 3:
			e.HasAbsSendTime, e.AbsSendTime = true, uint24(value)
		case id == ExtensionCaptureTime && size >= 8:
			e.CaptureTime = binary.BigEndian.Uint64(value)
		case id == ExtensionVideoTiming && size == videoTimingSize:
			began, packetized := binary.BigEndian.Uint16(value[1:]), binary.BigEndian.Uint16(value[5:])
			e.HasTiming, e.EncodingMs = true, max(began, packetized)-began
		case id == ExtensionTransportSeq && size == 2:
			e.HasTransportSeq, e.TransportSeq = true, binary.BigEndian.Uint16(value)
		case id == ExtensionTransportSeq:
			return e, false
		case id == ExtensionReportRequest:
			if e.HasRequest = true; size == 4 {
				e.Request = ReportRequest{binary.BigEndian.Uint16(value), binary.BigEndian.Uint16(value[2:]) &^ withTimes}
			}
		}
		elements = elements[start+size:]
	}
	return e, true
}

// AppendTransportSeq adds one word with the transport-wide sequence number to
// header, which must end where its payload would start.
func AppendTransportSeq(header []byte, seq uint16) []byte {
	hi, lo := byte(seq>>8), byte(seq)
	header, twoByte := growBlock(header)
	if twoByte {
		return append(header, ExtensionTransportSeq, 2, hi, lo)
	}
	return append(header, ExtensionTransportSeq<<4|1, hi, lo, 0)
}

// AppendReportRequest is AppendTransportSeq in two words, in the form of transport-wide-cc-02.
func AppendReportRequest(header []byte, r ReportRequest) []byte {
	value := uint32(r.Seq)<<16 | uint32(r.Count|withTimes)
	header, _ = growBlock(header)
	header, twoByte := growBlock(header)
	if twoByte {
		return append(binary.BigEndian.AppendUint32(append(header, ExtensionReportRequest, 4), value), 0, 0)
	}
	return append(binary.BigEndian.AppendUint32(append(header, ExtensionReportRequest<<4|3), value), 0, 0, 0)
}

// PlayoutStep is the unit of a playout delay.
const PlayoutStep = 10 * time.Millisecond

// AppendPlayoutDelay adds an element that has libwebrtc hold frames for at least so many steps. It leaves the most at libwebrtc's own.
func AppendPlayoutDelay(header []byte, steps uint8) []byte {
	const most = 1000
	value := uint32(steps)<<12 | most
	header, twoByte := growBlock(header)
	if twoByte {
		header, _ = growBlock(header)
		return append(binary.BigEndian.AppendUint32(append(header, ExtensionPlayoutDelay), 3<<24|value), 0, 0, 0)
	}
	return binary.BigEndian.AppendUint32(header, (ExtensionPlayoutDelay<<4|2)<<24|value)
}

// RemoveTransportSeq undoes AppendTransportSeq in place, and returns the
// shorter packet. The packet must have the element.
func RemoveTransportSeq(packet []byte, h RTP) ([]byte, RTP) { return removeWords(packet, h, 1) }

// RemoveReportRequest is the same for AppendReportRequest.
func RemoveReportRequest(packet []byte, h RTP) ([]byte, RTP) { return removeWords(packet, h, 2) }

func removeWords(packet []byte, h RTP, count uint16) ([]byte, RTP) {
	length, removed := packet[extensionStart(packet)+2:], 4*int(count)
	words := binary.BigEndian.Uint16(length) - count
	binary.BigEndian.PutUint16(length, words)
	if words == 0 {
		packet[0] &^= extensionBit
		removed += 4
	}
	h.HeaderSize -= removed
	copy(packet[removed:], packet[:h.HeaderSize])
	return packet[removed:], h
}

// AppendAudioLevel adds a level in -dBov (RFC 6464) to a header with no two-byte extensions.
func AppendAudioLevel(header []byte, level uint8) []byte {
	const silence = 127
	header, _ = growBlock(header)
	return append(header, ExtensionAudioLevel<<4, min(level, silence), 0, 0)
}

// AppendAbsSendTime adds the send time to a header with no two-byte extensions.
func AppendAbsSendTime(header []byte, now time.Duration) []byte {
	t := AbsSendTime(now)
	header, _ = growBlock(header)
	return append(header, ExtensionAbsSendTime<<4|2, byte(t>>16), byte(t>>8), byte(t))
}

// The abs-send-time element counts 2^18 ticks a second in 24 bits.
const (
	absSendTimeShift  = 18
	absSendTimePeriod = 64 * time.Second
)

// AbsSendTime encodes a time as the abs-send-time element does.
func AbsSendTime(t time.Duration) uint32 {
	return uint32(t % absSendTimePeriod << absSendTimeShift / time.Second)
}

// ExtendAbsSendTime returns the time nearest to reference that encodes as ticks.
func ExtendAbsSendTime(reference time.Duration, ticks uint32) time.Duration {
	return nearest(reference, time.Duration(ticks)*time.Second>>absSendTimeShift, absSendTimePeriod)
}

// nearest moves a reading of a clock that wraps by whole periods, to lie nearest to reference.
func nearest(reference, reading, period time.Duration) time.Duration {
	ahead, half := (reading-reference)%period, period/2
	return reference + (ahead+period+half)%period - half
}

// growBlock makes the extension block's length one word more, and starts a block if there is none.
func growBlock(header []byte) (_ []byte, twoByte bool) {
	if header[0]&extensionBit == 0 {
		header[0] |= extensionBit
		return binary.BigEndian.AppendUint32(header, oneByteProfile<<16|1), false
	}
	block := header[extensionStart(header):]
	binary.BigEndian.PutUint16(block[2:], binary.BigEndian.Uint16(block[2:])+1)
	return header, binary.BigEndian.Uint16(block) != oneByteProfile
}

func extensionStart(header []byte) int { return FixedHeaderSize + 4*int(header[0]&0x0f) }

func uint24(b []byte) uint32 { return uint32(b[0])<<16 | uint32(b[1])<<8 | uint32(b[2]) }
