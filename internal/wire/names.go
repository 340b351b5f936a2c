package wire

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
)

// Name is a CNAME (RFC 3550, 6.5.1), which ties one person's streams together.
type Name [8]byte

// RelayName goes with RelaySSRC.
var RelayName = Tracks{Audio: RelaySSRC}.Name()

// Name is made from the publisher's first SSRC, so that SDP and RTCP agree
// without being told, and a full class's reports fit one packet.
func (t Tracks) Name() (name Name) {
	var first [4]byte
	binary.BigEndian.PutUint32(first[:], cmp.Or(t.Audio, t.Video-1))
	hex.Encode(name[:], first[:])
	return name
}

func (n Name) String() string { return string(n[:]) }

// AppendName appends the source description that goes with a report.
func AppendName(dst []byte, ssrc uint32, name Name) []byte {
	const itemCNAME, oneChunk = 1, 1
	start := len(dst)
	dst = append(beginRTCP(dst, typeSourceDescription, oneChunk, ssrc), itemCNAME, byte(len(name)))
	return endRTCP(append(append(dst, name[:]...), 0, 0), start) // zeros end the list and the word
}
