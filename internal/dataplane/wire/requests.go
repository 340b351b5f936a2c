package wire

import (
	"encoding/binary"
	"math/bits"
)

const (
	firEntrySize = 8

	rembName         = "REMB"
	rembSize         = feedbackHeaderSize + 8
	rembMantissaBits = 18
)

// NACKed yields the sequence numbers that a NACK names (RFC 4585).
func (p RTCP) NACKed(yield func(seq uint16) bool) {
	for entries := p.bytes[feedbackHeaderSize:]; len(entries) >= 4; entries = entries[4:] {
		first := binary.BigEndian.Uint16(entries)
		for named := uint32(binary.BigEndian.Uint16(entries[2:]))<<1 | 1; named != 0; named &= named - 1 {
			if !yield(first + uint16(bits.TrailingZeros32(named))) {
				return
			}
		}
	}
}

// PLISize is what AppendPLI adds.
const PLISize = feedbackHeaderSize

// LargestNACK is the most that AppendNACK adds for so many numbers.
func LargestNACK(seqs int) int { return feedbackHeaderSize + 4*seqs }

// AppendNACK appends a NACK for seqs, which pack best in rising order.
func AppendNACK(dst []byte, sender, media uint32, seqs []uint16) []byte {
	start := len(dst)
	dst = appendWords(beginRTCP(dst, typeTransportFeedback, formatNACK, sender), media)
	for len(seqs) > 0 {
		first, following := seqs[0], uint32(0)
		for seqs = seqs[1:]; len(seqs) > 0 && seqs[0]-first-1 < 16; seqs = seqs[1:] {
			following |= 1 << (seqs[0] - first - 1)
		}
		dst = appendWords(dst, uint32(first)<<16|following)
	}
	return endRTCP(dst, start)
}

// KeyframeSSRCs yields the streams that a keyframe request is about: a PLI's one,
// or that of each entry in a FIR (RFC 5104).
func (p RTCP) KeyframeSSRCs(yield func(ssrc uint32) bool) {
	if p.bytes[0]&countBits == formatPLI {
		yield(p.MediaSSRC())
		return
	}
	for entries := p.bytes[feedbackHeaderSize:]; len(entries) >= firEntrySize; entries = entries[firEntrySize:] {
		if !yield(binary.BigEndian.Uint32(entries)) {
			return
		}
	}
}

// AppendPLI appends a request for a keyframe.
func AppendPLI(dst []byte, sender, media uint32) []byte {
	return endRTCP(appendWords(beginRTCP(dst, typePayloadFeedback, formatPLI, sender), media), len(dst))
}

// REMB is the rate that a KindREMB packet allows, in bits a second.
func (p RTCP) REMB() int64 {
	const maxExponent = 62 - rembMantissaBits
	field := uint24(p.bytes[feedbackHeaderSize+5:])
	return int64(field&(1<<rembMantissaBits-1)) << min(field>>rembMantissaBits, maxExponent)
}

// AppendREMB appends a limit on everything that the owner of the streams sends.
func AppendREMB(dst []byte, sender uint32, bitsPerSecond int64, streams ...uint32) []byte {
	start := len(dst)
	exponent := max(0, bits.Len64(uint64(bitsPerSecond))-rembMantissaBits)
	dst = append(appendWords(beginRTCP(dst, typePayloadFeedback, formatApplication, sender), 0), rembName...)
	dst = appendWords(dst, uint32(len(streams))<<24|uint32(exponent)<<rembMantissaBits|uint32(bitsPerSecond>>exponent))
	return endRTCP(appendWords(dst, streams...), start)
}
