package wire

import (
	"encoding/binary"
	"time"
)

const (
	// MaxReceptions is the most blocks that one report holds.
	MaxReceptions = countBits

	senderInfoSize = 20
	receptionSize  = 24
	maxTotalLost   = 1<<23 - 1 // the field is signed

	// Extended report blocks (RFC 3611), which give a receiver its round-trip time.
	blockReferenceTime = 4
	blockEcho          = 5
)

// SenderReport ties a stream's timestamps to its sender's clock, for lip sync.
type SenderReport struct {
	SSRC            uint32
	NTP             uint64
	Timestamp       uint32
	Packets, Octets uint32
}

// Reception is one block of a sender or receiver report.
type Reception struct {
	SSRC         uint32
	FractionLost uint8
	TotalLost    uint32 // at most maxTotalLost is written
	HighestSeq   uint32
	Jitter       uint32
	Echo         Echo // of the last sender report
}

// FractionLost is a Reception's, from the counts since the last report.
func FractionLost(lost, expected int64) uint8 {
	if lost <= 0 || expected <= 0 {
		return 0
	}
	return uint8(min(255, 256*lost/expected))
}

// Echo returns a report's time to its sender, which learns the round trip from it.
type Echo struct {
	Last  uint32 // ShortNTP of the report; zero if there was none
	Delay uint32 // ShortNTP of how long it was held
}

// NTP encodes a time as 32.32 fixed-point seconds.
func NTP(t time.Duration) uint64 {
	return uint64(t/time.Second)<<32 | uint64(t%time.Second)<<32/uint64(time.Second)
}

// FromNTP undoes NTP.
func FromNTP(ntp uint64) time.Duration {
	return time.Duration(ntp>>32)*time.Second + time.Duration(ntp&(1<<32-1)*uint64(time.Second)>>32)
}

// ShortNTP is the middle 32 bits of an NTP time.
func ShortNTP(ntp uint64) uint32 { return uint32(ntp >> 16) }

// NewEcho answers a report that carried the time ntp, and was held this long.
func NewEcho(ntp uint64, held time.Duration) Echo {
	return Echo{Last: ShortNTP(ntp), Delay: ShortNTP(NTP(held))}
}

// RoundTrip is how long the report and its echo travelled, given the NTP time of the echo's arrival.
func (e Echo) RoundTrip(ntp uint64) (time.Duration, bool) {
	ticks := int32(ShortNTP(ntp) - e.Last - e.Delay)
	return time.Duration(ticks) * time.Second >> 16, e.Last != 0 && ticks >= 0
}

// SenderReport reads a KindSenderReport packet.
func (p RTCP) SenderReport() SenderReport {
	b := p.bytes[rtcpHeaderSize:]
	return SenderReport{
		SSRC: p.Sender(), NTP: binary.BigEndian.Uint64(b), Timestamp: binary.BigEndian.Uint32(b[8:]),
		Packets: binary.BigEndian.Uint32(b[12:]), Octets: binary.BigEndian.Uint32(b[16:]),
	}
}

// AppendSenderReport appends a sender report with no reception block.
func AppendSenderReport(dst []byte, r SenderReport) []byte {
	start := len(dst)
	dst = binary.BigEndian.AppendUint64(beginRTCP(dst, typeSenderReport, 0, r.SSRC), r.NTP)
	return endRTCP(appendWords(dst, r.Timestamp, r.Packets, r.Octets), start)
}

// Receptions yields the blocks of a sender or receiver report.
func (p RTCP) Receptions(yield func(Reception) bool) {
	b := p.bytes[rtcpHeaderSize:]
	if p.Kind == KindSenderReport {
		b = b[senderInfoSize:]
	}
	for range p.bytes[0] & countBits {
		if !yield(Reception{
			SSRC: binary.BigEndian.Uint32(b), FractionLost: b[4], TotalLost: uint24(b[5:]),
			HighestSeq: binary.BigEndian.Uint32(b[8:]), Jitter: binary.BigEndian.Uint32(b[12:]),
			Echo: readEcho(b[16:]),
		}) {
			return
		}
		b = b[receptionSize:]
	}
}

// AppendReceiverReport appends a receiver report of at most MaxReceptions blocks.
func AppendReceiverReport(dst []byte, sender uint32, blocks []Reception) []byte {
	start := len(dst)
	dst = beginRTCP(dst, typeReceiverReport, byte(len(blocks)), sender)
	for _, r := range blocks {
		dst = appendWords(dst, r.SSRC, uint32(r.FractionLost)<<24|min(r.TotalLost, maxTotalLost),
			r.HighestSeq, r.Jitter, r.Echo.Last, r.Echo.Delay)
	}
	return endRTCP(dst, start)
}

// ReferenceTime reads the RRTR block of an extended report.
func (p RTCP) ReferenceTime() (ntp uint64, ok bool) {
	if b := p.block(blockReferenceTime); len(b) >= 8 {
		return binary.BigEndian.Uint64(b), true
	}
	return 0, false
}

// AppendReferenceTime appends an extended report with an RRTR block.
func AppendReferenceTime(dst []byte, sender uint32, ntp uint64) []byte {
	start := len(dst)
	dst = appendWords(beginRTCP(dst, typeExtendedReport, 0, sender), blockReferenceTime<<24|2)
	return endRTCP(binary.BigEndian.AppendUint64(dst, ntp), start)
}

// ReferenceEcho reads what the DLRR block of an extended report says to a receiver.
func (p RTCP) ReferenceEcho(receiver uint32) (Echo, bool) {
	for b := p.block(blockEcho); len(b) >= 12; b = b[12:] {
		if binary.BigEndian.Uint32(b) == receiver {
			return readEcho(b[4:]), true
		}
	}
	return Echo{}, false
}

// AppendReferenceEcho appends an extended report with a DLRR block.
func AppendReferenceEcho(dst []byte, sender, receiver uint32, e Echo) []byte {
	start := len(dst)
	dst = beginRTCP(dst, typeExtendedReport, 0, sender)
	return endRTCP(appendWords(dst, blockEcho<<24|3, receiver, e.Last, e.Delay), start)
}

// block returns the contents of an extended report's first block of a type.
func (p RTCP) block(blockType byte) []byte {
	for b := p.bytes[rtcpHeaderSize:]; len(b) >= 4; {
		size := 4 + 4*int(binary.BigEndian.Uint16(b[2:]))
		if size > len(b) {
			break
		}
		if b[0] == blockType {
			return b[4:size]
		}
		b = b[size:]
	}
	return nil
}

func readEcho(b []byte) Echo {
	return Echo{Last: binary.BigEndian.Uint32(b), Delay: binary.BigEndian.Uint32(b[4:])}
}
