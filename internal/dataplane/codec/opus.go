package codec

import (
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"

	"github.com/brightbay/brightrelay/internal/track"
)

// Opus is RFC 7587.
var Opus = register(Codec{
	Name: track.Opus, PayloadType: 111, REDPayloadType: 63, ClockRate: 48_000,
	RTPMap: "opus/48000/2", Parameters: "minptime=10;useinbandfec=1;usedtx=1",
})

// OpusMostSamples is the length of the longest packet, 120 ms.
const OpusMostSamples = 5760

// OpusIsSilence reports a packet with no sound in it, as an encoder with DTX gives in a pause.
func OpusIsSilence(packet []byte) bool { return len(packet) == 1 || len(packet) == 2 }

// OpusSamples is how long an Opus packet plays, in ticks.
func OpusSamples(packet []byte) int64 { return opus.PacketDuration2(packet) }
