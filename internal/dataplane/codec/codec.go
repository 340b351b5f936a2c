// Package codec holds all that differs between payload formats, in one file for each.
// The relay makes every SDP offer, so a codec's payload types are the same for everyone
// and no packet needs rewriting.
package codec

import (
	"github.com/pion/rtp"

	"github.com/brightbay/brightrelay/internal/track"
)

// startBitrate spares a publisher the slow climb from Chromium's 300 kbit/s, which it would repeat after each failover.
const startBitrate = "x-google-start-bitrate=1500"

// Codec is one payload format.
type Codec struct {
	Name        track.Codec
	Video       bool
	PayloadType uint8
	// RTXPayloadType is zero if packets are resent as they are.
	RTXPayloadType uint8
	// REDPayloadType is that of its redundant packets (RFC 2198), or zero.
	REDPayloadType uint8
	ClockRate      int64 // ticks a second of RTP timestamps
	// RTPMap and Parameters are the values of its a=rtpmap and a=fmtp lines.
	RTPMap, Parameters string
	// StartsKeyframe reports whether a video's payload is the first packet of a keyframe.
	StartsKeyframe func(payload []byte) bool
	// NewDepacketizer returns what makes one frame of a video's payloads.
	NewDepacketizer func() rtp.Depacketizer
}

// Carries reports whether original packets of the codec may have a payload type.
func (c *Codec) Carries(payloadType uint8) bool {
	return payloadType == c.PayloadType || payloadType == c.REDPayloadType && payloadType != 0
}

var all = map[track.Codec]*Codec{}

func register(c Codec) *Codec {
	all[c.Name] = &c
	return &c
}

// Named returns a codec, or nil if there is none of that name.
func Named(name track.Codec) *Codec { return all[name] }

// WithPayloadType returns the codec whose original packets have a payload type, or nil.
func WithPayloadType(payloadType uint8) *Codec {
	for _, c := range all {
		if c.PayloadType == payloadType {
			return c
		}
	}
	return nil
}

// Video returns the codec of a video's packet, original or resent. A track may change it under one SSRC.
func Video(payloadType uint8) *Codec {
	if payloadType == AV1.PayloadType || payloadType == AV1.RTXPayloadType {
		return AV1
	}
	return VP8
}

// For returns the codec in which every client can publish and play a source.
func For(source track.Source) *Codec {
	if source.Video() {
		return VP8
	}
	return Opus
}
