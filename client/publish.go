package client

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/rtp/codecs"

	"github.com/brightbay/brightrelay/internal/endpoint"
)

const (
	// MaxPayload is the most bytes in a packet given to WriteAudio or WriteVideoPacket.
	MaxPayload = endpoint.MaxPayload
	// framePayload keeps packets within the 1,200 bytes that pass any tunnel, as browsers do.
	framePayload = 1178
)

// WriteVideo publishes one encoded VP8 frame. Its timestamp counts at 90 kHz.
// Like all media, it is dropped while there is no connection.
func (c *Client) WriteVideo(timestamp uint32, frame []byte) {
	o := &c.outgoing
	o.mu.Lock()
	payloads := o.payloader.Payload(framePayload, frame)
	for i, payload := range payloads {
		o.add(queued{video: true, timestamp: timestamp, marker: i == len(payloads)-1}, payload)
	}
	o.mu.Unlock()
	c.mail.Wake()
}

// WriteVideoPacket publishes one VP8 RTP payload (RFC 7741), for callers that
// split frames themselves. The marker is set on a frame's last packet.
func (c *Client) WriteVideoPacket(timestamp uint32, marker bool, payload []byte) error {
	return c.write(queued{video: true, timestamp: timestamp, marker: marker}, payload)
}

// WriteAudio publishes one Opus packet. Its timestamp counts at 48 kHz, and its
// level is in -dBov: 0 is the loudest, and 127 is silence.
func (c *Client) WriteAudio(timestamp uint32, level uint8, packet []byte) error {
	return c.write(queued{timestamp: timestamp, level: level}, packet)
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

	mu        sync.Mutex
	open      bool // there is a connection to send on
	state     TrackState
	payloader codecs.VP8Payloader
	packets   []queued
	payloads  []byte
}

type queued struct {
	timestamp     uint32
	size          int
	level         uint8
	video, marker bool
}

func (o *outgoing) setState(state TrackState) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.state = state
}

// setOpen also forgets what was written for another connection.
func (o *outgoing) setOpen(open bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.open, o.packets, o.payloads = open, o.packets[:0], o.payloads[:0]
	o.waiting.Store(false)
}

func (o *outgoing) add(packet queued, payload []byte) {
	if !o.open || packet.video && o.state.VideoMuted || !packet.video && o.state.AudioMuted {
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
		if packet.video {
			to.WriteVideo(now, packet.timestamp, packet.marker, rest[:packet.size])
		} else {
			to.WriteAudio(now, packet.timestamp, packet.level, rest[:packet.size])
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
	return c.live.endpoint
}

func (c *Client) wantKeyframe() {
	if c.config.Video && c.config.OnKeyframeNeeded != nil {
		c.config.OnKeyframeNeeded()
	}
}

// encoder passes a connection's wishes on to the caller, while it is the live one.
type encoder struct{ connection *connection }

func (e encoder) RequestKeyframe(time.Duration) {
	if c := e.connection.client; c.live == e.connection {
		c.wantKeyframe()
	}
}

func (e encoder) SetTarget(bps int) {
	if c := e.connection.client; c.live == e.connection && c.config.OnBitrate != nil {
		c.config.OnBitrate(bps)
	}
}
