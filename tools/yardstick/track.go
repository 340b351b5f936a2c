package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/sdp/v3"
	"github.com/pion/webrtc/v4"
)

const historySize = 1024

// track is an outgoing RTP stream that remembers its recent packets.
type track struct {
	kind         webrtc.RTPCodecType
	owner        string
	transportSeq *atomic.Uint32 // shared by the tracks of one connection

	mu               sync.Mutex
	writer           webrtc.TrackLocalWriter
	clockRate        uint32
	ssrc, rtxSSRC    uint32
	pt, rtxPT        uint8
	twccID, levelID  uint8
	sendTimeID       uint8
	seq, rtxSeq      uint16
	packets, payload uint32
	history          [historySize]sentPacket
	sendTimes        []time.Duration // indexed by frame number
}

type sentPacket struct {
	seq      uint16
	captured time.Duration
	marker   bool
	payload  []byte
	resentAt time.Duration
}

func (t *track) ID() string                            { return t.owner + "-" + t.kind.String() }
func (t *track) RID() string                           { return "" }
func (t *track) StreamID() string                      { return t.owner }
func (t *track) Kind() webrtc.RTPCodecType             { return t.kind }
func (t *track) Unbind(webrtc.TrackLocalContext) error { return nil }

// Bind takes note of what was negotiated.
func (t *track) Bind(ctx webrtc.TrackLocalContext) (codec webrtc.RTPCodecParameters, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range ctx.CodecParameters() {
		if strings.EqualFold(c.MimeType, webrtc.MimeTypeRTX) {
			t.rtxPT, t.rtxSSRC = uint8(c.PayloadType), uint32(ctx.SSRCRetransmission())
		} else {
			codec = c
		}
	}
	if codec.MimeType == "" {
		return codec, fmt.Errorf("%s: %w", t.ID(), errors.ErrUnsupported)
	}
	for _, e := range ctx.HeaderExtensions() {
		switch e.URI {
		case sdp.TransportCCURI:
			t.twccID = uint8(e.ID)
		case sdp.ABSSendTimeURI:
			t.sendTimeID = uint8(e.ID)
		case sdp.AudioLevelURI:
			t.levelID = uint8(e.ID)
		}
	}
	t.writer, t.ssrc = ctx.WriteStream(), uint32(ctx.SSRC())
	t.pt, t.clockRate = uint8(codec.PayloadType), codec.ClockRate
	return codec, nil
}

// nextFrame logs a frame as published now.
func (t *track) nextFrame(source uint16) stamp {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := stamp{source: source, frame: uint32(len(t.sendTimes)), sent: now()}
	t.sendTimes = append(t.sendTimes, s.sent)
	return s
}

func (t *track) published() []time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.sendTimes
}

func (t *track) send(p sentPacket) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.seq++
	p.seq = t.seq
	t.history[p.seq%historySize] = p
	t.packets++
	t.payload += uint32(len(p.payload))
	t.write(p, t.ssrc, t.pt)
}

// resend repeats a packet, at most once per round trip, and returns its size.
func (t *track) resend(seq uint16, rtt time.Duration) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	kept := &t.history[seq%historySize]
	if kept.seq != seq || kept.payload == nil || now()-kept.resentAt < rtt {
		return 0
	}
	kept.resentAt = now()
	p := *kept
	if t.rtxSSRC == 0 {
		t.write(p, t.ssrc, t.pt)
	} else {
		t.rtxSeq++
		p.seq, p.payload = t.rtxSeq, append(binary.BigEndian.AppendUint16(nil, seq), p.payload...)
		t.write(p, t.rtxSSRC, t.rtxPT)
	}
	return len(p.payload)
}

// write drops errors: a packet that cannot be sent shows up as a late frame.
func (t *track) write(p sentPacket, ssrc uint32, pt uint8) {
	h := rtp.Header{
		Version: 2, Marker: p.marker, PayloadType: pt, SSRC: ssrc,
		SequenceNumber: p.seq, Timestamp: t.rtpTime(p.captured),
	}
	// On a two-way connection pion also lists the subscribing m-lines' extensions.
	if t.sendTimeID != 0 {
		sendTime, _ := rtp.NewAbsSendTimeExtension(time.Now()).Marshal()
		_ = h.SetExtension(t.sendTimeID, sendTime)
	} else if t.twccID != 0 {
		_ = h.SetExtension(t.twccID, binary.BigEndian.AppendUint16(nil, uint16(t.transportSeq.Add(1))))
	}
	if t.levelID != 0 {
		_ = h.SetExtension(t.levelID, []byte{50}) // -50 dBov
	}
	_, _ = t.writer.WriteRTP(&h, p.payload)
}

func (t *track) rtpTime(at time.Duration) uint32 {
	return uint32(at.Microseconds() * int64(t.clockRate) / 1e6)
}

func (t *track) senderReport() *rtcp.SenderReport {
	const ntpToUnix = 2208988800
	t.mu.Lock()
	defer t.mu.Unlock()
	at := now()
	wall := epoch.Add(at)
	return &rtcp.SenderReport{
		SSRC: t.ssrc, RTPTime: t.rtpTime(at), PacketCount: t.packets, OctetCount: t.payload,
		NTPTime: uint64(wall.Unix()+ntpToUnix)<<32 | uint64(wall.Nanosecond())<<32/1e9,
	}
}
