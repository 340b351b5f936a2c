package codec

import (
	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"github.com/brightbay/brightrelay/internal/track"
)

// AV1 is the Alliance for Open Media's RTP payload format, without its dependency descriptor. Its tools for text
// make slides sharper than VP8's in a third of the bytes: see journal/av1-screens.md. A camera
// gains 2 dB at the same rate: see journal/av1-cameras.md.
var AV1 = register(Codec{
	Name: track.AV1, Video: true, PayloadType: 98, RTXPayloadType: 99, ClockRate: 90_000, RTPMap: "AV1/90000",
	// A new page leaves at the coarsest quantizer, and turns sharp over the next frames. At Chromium's
	// own limit it has nearly twice the bytes, and outlasts the time for its repair.
	Parameters:      "level-idx=5;profile=0;tier=0;" + startBitrate + ";x-google-max-quantization=63",
	StartsKeyframe:  startsAV1Keyframe,
	NewDepacketizer: func() rtp.Depacketizer { return new(codecs.AV1Depacketizer) },
})

func startsAV1Keyframe(payload []byte) bool {
	const continuesOBU, newSequence = 0x80, 0x08
	return len(payload) > 1 && payload[0]&(continuesOBU|newSequence) == newSequence
}
