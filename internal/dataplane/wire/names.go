package wire

import (
	"encoding/binary"
	"encoding/hex"

	"github.com/brightbay/brightrelay/internal/track"
)

// Name is a CNAME (RFC 3550, 6.5.1), which ties one person's streams together.
type Name [8]byte

// RelayName goes with RelaySSRC.
var RelayName = nameOf(RelaySSRC)

// NameOf is made from a publisher's first SSRC, so that SDP and RTCP agree without being told.
func NameOf(tracks []track.Track) Name {
	if len(tracks) == 0 {
		return Name{}
	}
	return nameOf(tracks[0].Encodings[0].SSRC)
}

func nameOf(ssrc uint32) (name Name) {
	var bytes [4]byte
	binary.BigEndian.PutUint32(bytes[:], ssrc)
	hex.Encode(name[:], bytes[:])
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
