package media

import (
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

// codecOf returns the codec of a payload type, if the stream has it. A video's publisher changes between
// its track's own and AV1 as members come and go, under the same SSRC and numbers.
func (s *stream) codecOf(payloadType uint8) *codec.Codec {
	if (payloadType == codec.AV1.PayloadType || payloadType == codec.AV1.RTXPayloadType) && s.video {
		return codec.AV1
	}
	return s.codec
}

// wasOffered is false for a format that the subscriber lacks. The publisher's answer
// that ends such packets may overtake the last of them.
func (sub *subscription) wasOffered(payloadType uint8) bool {
	config := &sub.down.peer.config
	if sub.stream.video {
		return config.PlaysAV1 || payloadType != codec.AV1.PayloadType
	}
	return !config.LacksRED || payloadType != sub.stream.codec.REDPayloadType
}

// decodes is wasOffered for a number, unless that is not held.
func (sub *subscription) decodes(seq int64) bool {
	packets := &sub.stream.packets
	if !packets.Has(seq) {
		return true
	}
	bytes := packets.Bytes(packets.At(seq))
	return bytes == nil || sub.wasOffered(wire.PayloadType(bytes))
}
