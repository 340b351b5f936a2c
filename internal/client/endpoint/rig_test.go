package endpoint_test

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

const ms = time.Millisecond

var (
	own    = plainSSRCs{Audio: 11, Video: 12, VideoRTX: 13}
	other  = plainSSRCs{Audio: 21, Video: 22, VideoRTX: 23}
	camera = endpoint.Stream{Track: track.Camera}

	keyStart   = []byte{0x10, 0x00, 0, 0}
	deltaStart = []byte{0x10, 0x01, 0, 0}
	middle     = []byte{0x00, 0xaa, 0, 0}
)

type plainSSRCs struct{ Audio, Video, VideoRTX uint32 }

func (s plainSSRCs) tracks() []track.Track { return endpoint.NewTracks(track.Plain, s.Audio) }

type timed[T any] struct {
	at     time.Duration
	packet T
}

// rig plays the relay, and reads what the endpoint sends with pion's parsers.
type rig struct {
	*endpoint.Endpoint
	t   testing.TB
	now time.Duration

	rtp          []timed[*rtp.Packet]
	rtcp         []timed[rtcp.Packet]
	delivered    []endpoint.Packet
	keyframes    int
	target       int
	asked        endpoint.Stream
	transportSeq uint16
}

func newRig(t testing.TB, config endpoint.Config) *rig {
	r := &rig{t: t, now: time.Second}
	config.Output, config.Encoder, config.CameraBps = r, r, 1_500_000
	if config.Tracks == nil {
		config.Tracks = own.tracks()
	}
	r.Endpoint = endpoint.New(config)
	for _, t := range other.tracks() {
		r.View(t, track.Large, r.deliver)
	}
	return r
}

func (r *rig) deliver(_ time.Duration, p *endpoint.Packet) {
	kept := *p
	kept.Bytes = bytes.Clone(p.Bytes)
	r.delivered = append(r.delivered, kept)
}

func (r *rig) SendRTP(packet []byte, index uint64) {
	p := &rtp.Packet{}
	if err := p.Unmarshal(bytes.Clone(packet)); err != nil || uint16(index) != p.SequenceNumber {
		r.t.Fatalf("index %d, packet %v: %v", index, p, err)
	}
	r.rtp = append(r.rtp, timed[*rtp.Packet]{r.now, p})
}

func (r *rig) SendRTCP(compound []byte) {
	packets, err := rtcp.Unmarshal(bytes.Clone(compound))
	if err != nil {
		r.t.Fatal(err)
	}
	for _, p := range packets {
		r.rtcp = append(r.rtcp, timed[rtcp.Packet]{r.now, p})
	}
}

func (r *rig) RequestKeyframe(_ time.Duration, stream endpoint.Stream) {
	r.keyframes++
	r.asked = stream
}

func (r *rig) SetTarget(video track.Source, bps int) {
	if video == track.Camera {
		r.target = bps
	}
}

func (r *rig) wait(d time.Duration) {
	end := r.now + d
	for due := r.Tick(r.now); due <= end; due = r.Tick(r.now) {
		r.now = due
	}
	r.now = end
}

func videoPacket(seq uint16, marker bool, payload []byte) []byte {
	h := wire.RTP{PayloadType: codec.VP8.PayloadType, SSRC: other.Video, Seq: seq, Timestamp: uint32(seq), Marker: marker}
	return append(wire.AppendRTPHeader(nil, h), payload...)
}

// forward adds a transport number to a packet with a bare header.
func (r *rig) forward(packet []byte) {
	header := wire.AppendTransportSeq(bytes.Clone(packet[:wire.FixedHeaderSize]), r.transportSeq)
	r.transportSeq++
	r.ReceiveRTP(r.now, append(header, packet[wire.FixedHeaderSize:]...))
}

func (r *rig) frame(seq uint16, payload []byte) { r.forward(videoPacket(seq, true, payload)) }

func (r *rig) resend(seq uint16, payload []byte) {
	packet := videoPacket(seq, true, append(binary.BigEndian.AppendUint16(nil, seq), payload...))
	wire.Readdress(packet, codec.VP8.RTXPayloadType, r.transportSeq, other.VideoRTX)
	r.forward(packet)
}

func (r *rig) tell(p rtcp.Packet) {
	packet, err := p.Marshal()
	if err != nil {
		r.t.Fatal(err)
	}
	r.ReceiveRTCP(r.now, packet)
}

// learnRTT answers a report that left rtt ago.
func (r *rig) learnRTT(rtt time.Duration) {
	r.ReceiveRTCP(r.now, wire.AppendReferenceEcho(nil, wire.RelaySSRC, own.Video, wire.NewEcho(wire.NTP(r.now-rtt), 0)))
}

func sent[T rtcp.Packet](r *rig) (found []timed[T]) {
	for _, s := range r.rtcp {
		if p, ok := s.packet.(T); ok {
			found = append(found, timed[T]{s.at, p})
		}
	}
	return found
}

func (r *rig) nackTimes(seq uint16) (times []time.Duration) {
	for _, s := range sent[*rtcp.TransportLayerNack](r) {
		for _, pair := range s.packet.Nacks {
			pair.Range(func(n uint16) bool {
				if n == seq {
					times = append(times, s.at)
				}
				return true
			})
		}
	}
	return times
}

func (r *rig) plis() []timed[*rtcp.PictureLossIndication] {
	return sent[*rtcp.PictureLossIndication](r)
}
