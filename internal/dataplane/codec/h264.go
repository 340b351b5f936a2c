package codec

import (
	"encoding/binary"

	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"github.com/brightbay/brightrelay/internal/track"
)

// H264 is RFC 6184's mode 1 in the Constrained Baseline profile, which tablets encode in hardware. See journal/h264.md.
var H264 = register(Codec{
	Name: track.H264, Video: true, PayloadType: 106, RTXPayloadType: 105, ClockRate: 90_000, RTPMap: "H264/90000",
	// Without sps-pps-idr-in-keyframe, libwebrtc takes an IDR whose parameter sets were lost for a keyframe.
	Parameters:      "level-asymmetry-allowed=1;packetization-mode=1;profile-level-id=42e01f;sps-pps-idr-in-keyframe=1;" + startBitrate,
	StartsKeyframe:  startsH264Keyframe,
	NewDepacketizer: func() rtp.Depacketizer { return new(codecs.H264Packet) },
})

// startsH264Keyframe looks for a sequence parameter set. An IDR slice is no start: a newcomer could not decode it.
func startsH264Keyframe(payload []byte) bool {
	const typeMask, sps, stapA = 0x1f, 7, 24
	if len(payload) == 0 || payload[0]&typeMask != stapA {
		return len(payload) > 0 && payload[0]&typeMask == sps
	}
	for rest := payload[1:]; len(rest) > 2; rest = rest[min(len(rest), 2+int(binary.BigEndian.Uint16(rest))):] {
		if rest[2]&typeMask == sps { // perhaps behind a delimiter or an SEI
			return true
		}
	}
	return false
}
