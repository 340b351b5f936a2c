package codec

import "github.com/brightbay/brightrelay/internal/track"

// Opus is RFC 7587.
var Opus = register(Codec{
	Name: track.Opus, PayloadType: 111, REDPayloadType: 63, ClockRate: 48_000,
	RTPMap: "opus/48000/2", Parameters: "minptime=10;useinbandfec=1",
})
