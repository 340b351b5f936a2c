package bench

import (
	"encoding/binary"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/check"
	"github.com/brightbay/brightrelay/internal/lab/standin"
)

// An RTP packet crosses an emulated link as a parcel, so that it is encrypted or decrypted only
// once: journal/load-generator.md. The link still takes it for the size of its datagram.

const (
	// isParcel is set in a link.Packet's Tag, beside the number of its leg.
	isParcel = 1 << 32

	publishedSize = 17
	indexSize     = 8
	rtxWrapper    = 2
)

// published is what the tap needs of a packet on its way to a relay.
type published struct {
	check.Digest
	startsKeyframe bool
}

// packUp appends a datagram, and then what it holds.
func packUp(parcel, datagram []byte, p published) []byte {
	le := binary.LittleEndian
	parcel = le.AppendUint32(append(parcel, datagram...), p.SSRC)
	parcel = le.AppendUint64(le.AppendUint16(le.AppendUint16(parcel, p.Seq), p.Size), p.Fingerprint)
	if p.startsKeyframe {
		return append(parcel, 1)
	}
	return append(parcel, 0)
}

func unpackUp(parcel []byte) (datagram []byte, p published) {
	le, end := binary.LittleEndian, len(parcel)-publishedSize
	b := parcel[end:]
	digest := check.Digest{SSRC: le.Uint32(b), Seq: le.Uint16(b[4:]), Size: le.Uint16(b[6:]), Fingerprint: le.Uint64(b[8:])}
	return parcel[:end], published{digest, b[16] == 1}
}

// packDown appends a decrypted packet's SRTP index, and the parts of it that a viewer reads. The checker has seen the rest.
func packDown(parcel, plain []byte, index uint64) []byte {
	header, _ := wire.RTPHeaderSize(plain) // it was opened
	tail := len(plain) - standin.ReadAtEnd
	head := min(header+rtxWrapper+standin.ReadAtStart, tail)
	return append(append(binary.LittleEndian.AppendUint64(parcel, index), plain[:head]...), plain[tail:]...)
}

// unpackDown rebuilds a packet in a buffer of its size, whose middle stays as it is.
func unpackDown(plain, parcel []byte) (index uint64) {
	tail := len(parcel) - standin.ReadAtEnd
	copy(plain, parcel[indexSize:tail])
	copy(plain[len(plain)-standin.ReadAtEnd:], parcel[tail:])
	return binary.LittleEndian.Uint64(parcel)
}
