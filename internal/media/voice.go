package media

import (
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// speechRate is about what a voice adds to a link when its pause ends.
const speechRate = 85 * unit.Kbps

// voice follows a microphone's pauses, in which Opus DTX sends a packet or two every 400 ms. See journal/dtx.md.
type voice struct {
	paused    bool
	timestamp uint32 // of the newest packet
}

// follow takes the newest packet, whose number is so far ahead of the last.
func (v *voice) follow(h wire.RTP, payload []byte, ahead int64) {
	if h.PayloadType == codec.Opus.REDPayloadType {
		var copies [8]codec.Block
		payload, _ = codec.SplitRED(copies[:0], payload)
	}
	v.paused = codec.OpusIsSilence(payload) || int64(h.Timestamp-v.timestamp) > ahead*codec.OpusMostSamples
	v.timestamp = h.Timestamp
}

// keepRoomForSpeech stops the video from growing into what the next word will need of a thin uplink.
func (s *stream) keepRoomForSpeech() {
	if s.voice.paused && s.source.Sending() {
		s.up.estimator.OnBeside(int(speechRate.BytesIn(unit.Upkeep)))
	}
}
