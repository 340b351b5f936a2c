package media

import (
	"github.com/brightbay/brightrelay/internal/codec"
	"github.com/brightbay/brightrelay/internal/wire"
)

// codecOf returns the codec of a payload type, if the stream has it. A video's publisher changes between
// its track's own and AV1 as members come and go, under the same SSRC and numbers.
func (s *stream) codecOf(payloadType uint8) *codec.Codec {
	if (payloadType == codec.AV1.PayloadType || payloadType == codec.AV1.RTXPayloadType) && s.video {
		return codec.AV1
	}
	return s.codec
}

// decodes is false for a packet whose codec the subscriber lacks. The publisher's answer
// that ends such packets may overtake the last of them.
func (sub *subscription) decodes(seq int64) bool {
	s := sub.stream
	if sub.down.peer.config.PlaysAV1 || !s.packets.Has(seq) {
		return true
	}
	bytes := s.packets.Bytes(s.packets.At(seq))
	return bytes == nil || s.codecOf(wire.PayloadType(bytes)) == s.codec
}
