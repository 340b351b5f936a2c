package codec

import (
	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"github.com/brightbay/brightrelay/internal/track"
)

// VP8 is RFC 7741.
var VP8 = register(Codec{
	Name: track.VP8, Video: true, PayloadType: 96, RTXPayloadType: 97, ClockRate: 90_000, RTPMap: "VP8/90000",
	Parameters:      startBitrate,
	StartsKeyframe:  startsVP8Keyframe,
	NewDepacketizer: func() rtp.Depacketizer { return new(codecs.VP8Packet) },
})

// StartsVP8Frame reports whether a VP8 payload is the first packet of a frame.
func StartsVP8Frame(payload []byte) bool {
	const startOfPartition, partitionIndex = 0x10, 0x07
	return len(payload) > 0 && payload[0]&(startOfPartition|partitionIndex) == startOfPartition
}

func startsVP8Keyframe(payload []byte) bool {
	const extended = 0x80
	if len(payload) < 2 || !StartsVP8Frame(payload) {
		return false
	}
	at := 1
	if payload[0]&extended != 0 {
		const pictureID, longPictureID, tl0Index, layerOrKeyIndex = 0x80, 0x80, 0x40, 0x30
		present := payload[1]
		at++
		if present&pictureID != 0 {
			if at < len(payload) && payload[at]&longPictureID != 0 {
				at++
			}
			at++
		}
		if present&tl0Index != 0 {
			at++
		}
		if present&layerOrKeyIndex != 0 {
			at++
		}
	}
	const deltaFrame = 0x01
	return at < len(payload) && payload[at]&deltaFrame == 0
}
