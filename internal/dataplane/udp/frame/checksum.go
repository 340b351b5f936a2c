package frame

import (
	"encoding/binary"
	"math/bits"
)

// allOnes is the sum of anything that includes its own checksum.
const allOnes = 0xffff

func pseudoSum(addresses []byte, udpSize int) uint16 {
	return sum(addresses, fold(ProtocolUDP+uint64(udpSize)))
}

// sum adds data's 16-bit words to start, in ones' complement (RFC 1071).
// Byte order commutes with that sum, so it takes eight bytes at a time and swaps only the result.
func sum(data []byte, start uint16) uint16 {
	le, total := binary.LittleEndian, uint64(bits.ReverseBytes16(start))
	for ; len(data) >= 64; data = data[64:] {
		// Each block starts afresh, so that the processor can work on several.
		block, carry := bits.Add64(le.Uint64(data), le.Uint64(data[8:]), 0)
		block, carry = bits.Add64(block, le.Uint64(data[16:]), carry)
		block, carry = bits.Add64(block, le.Uint64(data[24:]), carry)
		block, carry = bits.Add64(block, le.Uint64(data[32:]), carry)
		block, carry = bits.Add64(block, le.Uint64(data[40:]), carry)
		block, carry = bits.Add64(block, le.Uint64(data[48:]), carry)
		block, carry = bits.Add64(block, le.Uint64(data[56:]), carry)
		total += block>>32 + block&0xffffffff + carry
	}
	for ; len(data) >= 4; data = data[4:] {
		total += uint64(le.Uint32(data))
	}
	for i, b := range data {
		total += uint64(b) << (8 * i)
	}
	return bits.ReverseBytes16(fold(total))
}

// fold adds up the four 16-bit words of a number.
func fold(total uint64) uint16 {
	half := uint32((total + bits.RotateLeft64(total, 32)) >> 32)
	return uint16((half + bits.RotateLeft32(half, 16)) >> 16)
}
