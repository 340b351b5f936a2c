package client

import (
	"fmt"
	"time"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

// Codec names the format of a frame or a packet.
type Codec = track.Codec

// The codecs.
const (
	Opus = track.Opus
	VP8  = track.VP8
	AV1  = track.AV1
)

// Frame is one encoded picture, or one Opus packet. It is valid only during the callback.
type Frame struct {
	Member string
	Stream Stream
	// Codec may change at any keyframe, as members come and go.
	Codec Codec
	// Data is what a decoder takes. For AV1 that is a temporal unit, as OBUs with their sizes and no delimiter.
	Data     []byte
	Keyframe bool // true of all audio
	// Follows says that nothing is missing between the stream's last frame and this one. It is false for
	// the first, after a failover, and after a loss that could not be repaired. A video then has a keyframe.
	Follows bool

	// Captured is when the camera or the microphone took it, by this machine's clock, whatever the
	// publisher's says. A member's tracks are in step, and all late by the least delay on the way here.
	// It never goes back while frames follow each other.
	Captured time.Time
	// EarlyBy, unless zero, is how much too early this camera's frames were dated from EarlySince
	// until this one. A browser's timestamps may leap after a stall, which takes seconds to tell from a queue.
	EarlyBy    time.Duration
	EarlySince time.Time
	// ProbablyEarlyBy is the best guess in those seconds. Use the last frame's, if the stream ends before EarlyBy comes.
	ProbablyEarlyBy time.Duration
	// Skipped is the sound that the microphone did not take before this packet, as in a stall. It is negative if an earlier one was too high.
	Skipped time.Duration
	// Timestamp is the publisher's, at 90 kHz for video and 48 kHz for audio. It starts anywhere.
	Timestamp uint32
}

// playsAV1 is false for a program that may take every video packet for VP8.
func (c *Config) playsAV1() bool { return c.OnPacket == nil || c.AllFormats }

// RequestKeyframe asks for a keyframe of a member's video, for a program that has dropped frames. The client
// asks by itself after a loss. Every viewer pays for a keyframe, so the relay grants few.
func (c *Client) RequestKeyframe(member string, video Source) error {
	if video != Camera && video != Screen {
		return fmt.Errorf("%q is not camera or screen", video)
	}
	c.mail.Post(func() {
		if c.live == nil {
			return
		}
		for _, t := range c.live.offered {
			if t.member == member && t.Source == video {
				c.live.endpoint.RequestKeyframe(t.Track)
			}
		}
	})
	return nil
}

// assemble has a viewed track delivered to OnFrame.
func (c *connection) assemble(t offeredTrack) {
	onFrame := c.client.config.OnFrame
	if onFrame == nil {
		return
	}
	var frame Frame
	origin := time.Now().Add(-Now())
	c.endpoint.Assemble(t.Track, t.member, func(f *endpoint.Frame) {
		frame = Frame{
			Member: t.member, Stream: f.Stream, Codec: f.Codec, Data: f.Data, Keyframe: f.Keyframe, Follows: f.Follows,
			Captured: origin.Add(f.Captured), Timestamp: f.Timestamp, Skipped: f.Skipped,
		}
		if f.Correction.Provisional {
			frame.ProbablyEarlyBy, frame.EarlySince = f.Correction.By, origin.Add(f.Correction.Since)
		} else if f.Correction.By > 0 {
			frame.EarlyBy, frame.EarlySince = f.Correction.By, origin.Add(f.Correction.Since)
		}
		onFrame(&frame)
	})
	c.endpoint.FollowTiming(t.Track, func() endpoint.Timing { return c.client.timingOf(t.member) })
}

func (c *Client) timingOf(member string) endpoint.Timing {
	for i := range c.people {
		if p := &c.people[i]; p.Member == member {
			return endpoint.Timing{ExactCamera: p.State.ExactCamera, SteadySound: p.State.SteadySound}
		}
	}
	return endpoint.Timing{}
}

func (c *connection) deliver(now time.Duration, member string, p *endpoint.Packet) {
	config := &c.client.config
	if config.OnPacket == nil {
		return
	}
	c.packet = Packet{
		Member: member, Video: p.Stream.Track.Video(), Stream: p.Stream, SSRC: p.SSRC, Seq: p.Seq, Timestamp: p.Timestamp, Marker: p.Marker,
		Codec: Opus, Payload: p.Payload, RTP: p.Bytes, Arrival: now, MissedAt: p.MissedAt, Resent: p.Resent,
	}
	if c.packet.Video {
		c.packet.Codec = codec.Video(p.PayloadType).Name
	} else if p.PayloadType == codec.Opus.REDPayloadType {
		if c.packet.Payload, _ = codec.SplitRED(nil, p.Payload); len(c.packet.Payload) == 0 {
			return
		}
		if !config.AllFormats {
			c.packet.RTP, c.packet.Payload = withoutCopies(p, c.packet.Payload)
		}
	}
	if g := c.gates[p.SSRC]; g == nil {
		config.OnPacket(&c.packet)
	} else {
		g.pass(&c.packet, config.OnPacket)
	}
}

// withoutCopies turns a redundant audio packet, in place, into the Opus packet that it carries.
func withoutCopies(p *endpoint.Packet, primary []byte) (packet, payload []byte) {
	packet = append(append(p.Bytes[:p.HeaderSize], primary...), p.Bytes[len(p.Bytes)-p.PaddingSize:]...)
	wire.Readdress(packet, codec.Opus.PayloadType, p.Seq, p.SSRC)
	return packet, packet[p.HeaderSize:][:len(primary)]
}
