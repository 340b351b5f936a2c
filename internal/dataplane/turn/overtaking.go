package turn

import (
	"encoding/binary"
	"slices"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

// newest has the highest sequence number of each of a client's streams, which SRTP leaves in the clear.
type newest []streamEnd

type streamEnd struct {
	ssrc uint32
	seq  uint16
}

// overtaken reports whether a later packet of the same stream has come. It is the only sign of a queue in the client's kernel.
func (n *newest) overtaken(packet []byte) bool {
	if len(packet) < wire.FixedHeaderSize || transport.Classify(packet) != transport.RTP {
		return false
	}
	seq, ssrc := binary.BigEndian.Uint16(packet[2:]), binary.BigEndian.Uint32(packet[8:])
	i := slices.IndexFunc(*n, func(end streamEnd) bool { return end.ssrc == ssrc })
	switch {
	case i >= 0 && int16(seq-(*n)[i].seq) < 0:
		return true
	case i >= 0:
		(*n)[i].seq = seq
	case len(*n) < 2*track.MaxStreams: // with their RTX
		*n = append(*n, streamEnd{ssrc, seq})
	}
	return false
}
