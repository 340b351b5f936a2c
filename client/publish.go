package client

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/rtp/codecs"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/track"
)

const (
	// MaxPayload is the most bytes in a packet given to WriteAudio or WriteVideoPacket.
	MaxPayload = endpoint.MaxPayload
	// framePayload keeps packets within the 1,200 bytes that pass any tunnel, as browsers do.
	framePayload = 1178
)

// WriteVideo publishes one encoded VP8 frame of the camera. Its timestamp counts at 90 kHz.
// Like all media, it is dropped while there is no connection.
func (c *Client) WriteVideo(timestamp uint32, frame []byte) {
	c.writeFrame(Stream{Track: Camera}, timestamp, frame)
}

// WriteVideoPacket publishes one VP8 RTP payload (RFC 7741), for callers that
// split frames themselves. The marker is set on a frame's last packet.
func (c *Client) WriteVideoPacket(timestamp uint32, marker bool, payload []byte) error {
	return c.write(queued{stream: Stream{Track: Camera}, timestamp: timestamp, marker: marker}, payload)
}

// WriteStream is WriteVideo for any encoding of the camera or the screen.
func (c *Client) WriteStream(stream Stream, timestamp uint32, frame []byte) error {
	if err := c.checkVideo(stream); err != nil {
		return err
	}
	c.writeFrame(stream, timestamp, frame)
	return nil
}

// WriteStreamPacket is WriteVideoPacket for any encoding of the camera or the screen.
func (c *Client) WriteStreamPacket(stream Stream, timestamp uint32, marker bool, payload []byte) error {
	if err := c.checkVideo(stream); err != nil {
		return err
	}
	return c.write(queued{stream: stream, timestamp: timestamp, marker: marker}, payload)
}

func (c *Client) checkVideo(stream Stream) error {
	if !stream.Track.Video() || stream.Encoding < 0 || stream.Encoding >= c.encodings(stream.Track) {
		return fmt.Errorf("encoding %d of the %s is not a video that this client publishes", stream.Encoding, stream.Track)
	}
	return nil
}

func (c *Client) writeFrame(stream Stream, timestamp uint32, frame []byte) {
	o := &c.outgoing
	o.mu.Lock()
	if o.payloaders[stream] == nil {
		o.payloaders[stream] = &codecs.VP8Payloader{EnablePictureID: true}
	}
	payloads := o.payloaders[stream].Payload(framePayload, frame)
	for i, payload := range payloads {
		o.add(queued{stream: stream, timestamp: timestamp, marker: i == len(payloads)-1}, payload)
	}
	o.mu.Unlock()
	c.mail.Wake()
}

// WriteAudio publishes one Opus packet. Its timestamp counts at 48 kHz, and its
// level is in -dBov: 0 is the loudest, and 127 is silence. If the encoder has DTX on,
// write its packets of one or two bytes too: only one of those in 400 ms is sent.
func (c *Client) WriteAudio(timestamp uint32, level uint8, packet []byte) error {
	return c.write(queued{stream: Stream{Track: Microphone}, timestamp: timestamp, level: level}, packet)
}

// WriteScreenAudio is WriteAudio for a ScreenAudio in Config.Publish. It is sent while the TrackState has it on.
func (c *Client) WriteScreenAudio(timestamp uint32, level uint8, packet []byte) error {
	if c.encodings(ScreenAudio) == 0 {
		return fmt.Errorf("this client does not publish %s", ScreenAudio)
	}
	return c.write(queued{stream: Stream{Track: ScreenAudio}, timestamp: timestamp, level: level}, packet)
}

func (c *Client) write(packet queued, payload []byte) error {
	if len(payload) == 0 || len(payload) > MaxPayload {
		return fmt.Errorf("a payload of %d bytes is not within 1 to %d", len(payload), MaxPayload)
	}
	c.outgoing.mu.Lock()
	c.outgoing.add(packet, payload)
	c.outgoing.mu.Unlock()
	c.mail.Wake()
	return nil
}

// outgoing holds written media until the next Poll, in memory that it reuses.
type outgoing struct {
	waiting atomic.Bool

	mu         sync.Mutex
	open       bool // there is a connection to send on
	state      TrackState
	onAt       [len(track.Publishable)]time.Duration // when each was last switched on
	payloaders map[Stream]*codecs.VP8Payloader       // each numbers its own pictures
	packets    []queued
	payloads   []byte
}

type queued struct {
	timestamp uint32
	size      int
	level     uint8
	marker    bool
	stream    Stream
}

func (o *outgoing) setState(state TrackState) (old TrackState) {
	o.mu.Lock()
	defer o.mu.Unlock()
	old, o.state = o.state, state
	for i, source := range track.Publishable {
		if !old.Sends(source) && state.Sends(source) {
			o.onAt[i] = Now()
		}
	}
	return old
}

func (o *outgoing) lastState() TrackState {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.state
}

// setOpen also forgets what was written for another connection.
func (o *outgoing) setOpen(open bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.open, o.packets, o.payloads = open, o.packets[:0], o.payloads[:0]
	o.waiting.Store(false)
}

func (o *outgoing) add(packet queued, payload []byte) {
	if !o.open || !o.state.Sends(packet.stream.Track) {
		return
	}
	packet.size = len(payload)
	o.packets, o.payloads = append(o.packets, packet), append(o.payloads, payload...)
	o.waiting.Store(true)
}

// drain moves the media to a connection, and reports whether there was any.
func (o *outgoing) drain(now time.Duration, to *endpoint.Endpoint) bool {
	if to == nil || !o.waiting.Load() {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	rest := o.payloads
	for _, packet := range o.packets {
		if packet.stream.Track.Video() {
			to.WriteVideo(now, packet.stream, packet.timestamp, packet.marker, rest[:packet.size])
		} else {
			to.WriteSound(now, packet.stream.Track, packet.timestamp, packet.level, rest[:packet.size])
		}
		rest = rest[packet.size:]
	}
	o.packets, o.payloads = o.packets[:0], o.payloads[:0]
	o.waiting.Store(false)
	return true
}

func (c *Client) sink() *endpoint.Endpoint {
	if c.live == nil {
		return nil
	}
	if c.live.endpoint != nil {
		c.live.endpoint.SetCopies(c.live.sendsRED, c.copying.sound)
	}
	return c.live.endpoint
}

// wantKeyframes asks for one in each encoding of a video.
func (c *Client) wantKeyframes(video Source) {
	for encoding := range c.encodings(video) {
		c.wantKeyframe(Stream{Track: video, Encoding: encoding})
	}
}

func (c *Client) wantKeyframe(stream Stream) {
	if stream == (Stream{Track: Camera}) && c.config.OnKeyframeNeeded != nil {
		c.config.OnKeyframeNeeded()
	}
	if c.config.OnStreamKeyframeNeeded != nil {
		c.config.OnStreamKeyframeNeeded(stream)
	}
}

func (c *Client) setBitrate(video Source, bps int) {
	if video == Camera && c.config.OnBitrate != nil {
		c.config.OnBitrate(bps)
	}
	if c.encodings(video) > 0 && c.config.OnTrackBitrate != nil {
		c.config.OnTrackBitrate(video, bps)
	}
}

// encoder passes a connection's wishes on to the caller, while it is the live one.
type encoder struct{ connection *connection }

func (e encoder) RequestKeyframe(_ time.Duration, stream Stream) {
	if c := e.connection.client; c.live == e.connection {
		c.wantKeyframe(stream)
	}
}

func (e encoder) SetTarget(video Source, bps int) {
	if c := e.connection.client; c.live == e.connection {
		c.setBitrate(video, bps)
	}
}
