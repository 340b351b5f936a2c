package wire

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/track"
)

// Ticks gives a time as an RTP timestamp.
func Ticks(t time.Duration, clockRate int64) uint32 {
	return uint32(t.Microseconds() * (clockRate / 1000) / 1000)
}

// Tracks are the SSRCs of one publisher. Zero means not published.
type Tracks struct{ Audio, Video, VideoRTX uint32 }

// RandomTracks returns consecutive SSRCs, so that either track alone has the Name of both.
func RandomTracks() Tracks {
	first := 1 + rand.Uint32N(1<<32-3)
	return Tracks{Audio: first, Video: first + 1, VideoRTX: first + 2}
}

// List returns those that are published.
func (t Tracks) List() []track.Track {
	return track.Plain.Tracks([]track.Encoding{{SSRC: t.Audio}, {SSRC: t.Video, RTX: t.VideoRTX}}, []track.Codec{track.Opus, track.VP8})
}

// SSRCs lists those that are published.
func (t Tracks) SSRCs() []uint32 {
	return slices.DeleteFunc([]uint32{t.Audio, t.Video, t.VideoRTX}, func(ssrc uint32) bool { return ssrc == 0 })
}
