package interop

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"sync"
	"testing"
	"time"

	"github.com/pion/interceptor"
	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/lab/link"
)

func TestMain(m *testing.M) { harnesstest.Main(m) }

const (
	frameInterval = 20 * time.Millisecond
	// firstSeq makes both streams wrap within the test.
	firstSeq = 65450
	// patience only ends a test that is already failing.
	patience = 90 * time.Second
)

func TestStockPionReceivesThePublishersBytesThroughLoss(t *testing.T) {
	node := harnesstest.Start(t, 1).Nodes[0]
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	must(node.API().PutRoom(ctx, "maths", api.RoomChange{Members: []api.Member{{ID: "tutor"}, {ID: "student"}}}))

	record := &tap{t: t, published: map[packetID][]byte{}, received: map[byte]int{}}
	tutor, student := newPeer(t, record), newPeer(t, record)
	video, audio := newTrack(webrtc.MimeTypeVP8), newTrack(webrtc.MimeTypeOpus)
	lossy := link.Config{Loss: 0.05, Delay: 5 * time.Millisecond}
	for member, pc := range map[string]*webrtc.PeerConnection{"tutor": tutor, "student": student} {
		token := must(node.API().Token(ctx, "maths", member, 0))
		running.Go(func() {
			path := link.Path{Access: link.NewAccess(lossy, link.Config{}, 1, 0)}
			join := protocol.Join{Token: token.Token, Client: "stock-pion"}
			err := attend(ctx, pc, node.URL, join, path, func() {
				if pc == tutor {
					publish(pc, video)
					publish(pc, audio)
				}
			})
			if ctx.Err() == nil {
				t.Errorf("%s: %v", member, err)
				cancel()
			}
		})
	}

	for frame := 0; !record.enough(); time.Sleep(frameInterval) {
		if ctx.Err() != nil {
			t.Fatalf("too few video, audio and RTX packets came: %v", record.counts())
		}
		if tutor.ConnectionState() == webrtc.PeerConnectionStateConnected {
			succeed(video.WriteRTP(videoPacket(frame)))
			succeed(audio.WriteRTP(randomPacket(frame, 48000)))
			frame++
		}
	}
}

func newTrack(mimeType string) *webrtc.TrackLocalStaticRTP {
	return must(webrtc.NewTrackLocalStaticRTP(webrtc.RTPCodecCapability{MimeType: mimeType}, mimeType[:5], "tutor"))
}

func publish(pc *webrtc.PeerConnection, track webrtc.TrackLocal) {
	go drain(must(pc.AddTransceiverFromTrack(track, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly})).Sender().Read)
}

// randomPacket has no extension block, a one-byte one and a two-byte one in turn.
func randomPacket(frame, clockRate int) *rtp.Packet {
	p := &rtp.Packet{
		Header:  rtp.Header{Version: 2, Marker: true, SequenceNumber: uint16(firstSeq + frame), Timestamp: uint32(frame * clockRate / 50)},
		Payload: make([]byte, 100+frame*37%200),
	}
	_, _ = rand.Read(p.Payload)
	if form := frame % 3; form > 0 {
		p.Extension, p.ExtensionProfile = true, []uint16{rtp.ExtensionProfileOneByte, rtp.ExtensionProfileTwoByte}[form-1]
		succeed(p.SetExtension(9, p.Payload[:1+frame%7]))
	}
	return p
}

// videoPacket is a whole VP8 frame, and a keyframe twice a second.
func videoPacket(frame int) *rtp.Packet {
	const startOfPartition, deltaFrame = 0x10, 1
	p := randomPacket(frame, 90000)
	p.Payload[0], p.Payload[1] = startOfPartition, deltaFrame
	if frame%25 == 0 {
		p.Payload[1] = 0
	}
	return p
}

type packetID struct {
	payloadType byte
	seq         uint16
}

// tap sees each plain packet right before pion encrypts it, and right after pion has decrypted it.
type tap struct {
	interceptor.NoOp
	t *testing.T

	mu        sync.Mutex
	published map[packetID][]byte
	videoSSRC uint32
	received  map[byte]int // by payload type
	done      bool
}

func (r *tap) NewInterceptor(string) (interceptor.Interceptor, error) { return r, nil }

func (r *tap) BindLocalStream(_ *interceptor.StreamInfo, next interceptor.RTPWriter) interceptor.RTPWriter {
	return interceptor.RTPWriterFunc(func(header *rtp.Header, payload []byte, a interceptor.Attributes) (int, error) {
		r.mu.Lock()
		r.published[packetID{header.PayloadType, header.SequenceNumber}] = append(must(header.Marshal()), payload...)
		if header.PayloadType == codec.VP8.PayloadType {
			r.videoSSRC = header.SSRC
		}
		r.mu.Unlock()
		return next.Write(header, payload, a)
	})
}

func (r *tap) BindRemoteStream(_ *interceptor.StreamInfo, next interceptor.RTPReader) interceptor.RTPReader {
	return interceptor.RTPReaderFunc(func(buffer []byte, a interceptor.Attributes) (int, interceptor.Attributes, error) {
		n, a, err := next.Read(buffer, a)
		if err == nil {
			r.compare(buffer[:n])
		}
		return n, a, err
	})
}

// compare undoes the RTX wrapper and the transport-wide element with pion's parser.
func (r *tap) compare(data []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var p rtp.Packet
	succeed(p.Unmarshal(data))
	if len(p.Payload) == 0 || r.done {
		return
	}
	r.received[p.PayloadType]++
	if p.PayloadType == codec.VP8.RTXPayloadType {
		p.PayloadType, p.SSRC = codec.VP8.PayloadType, r.videoSSRC
		p.SequenceNumber, p.Payload = binary.BigEndian.Uint16(p.Payload), p.Payload[2:]
	}
	_ = p.DelExtension(wire.ExtensionTransportSeq) // audio has none unless it was negotiated
	p.Extension = len(p.Extensions) > 0
	if want := r.published[packetID{p.PayloadType, p.SequenceNumber}]; !bytes.Equal(must(p.Marshal()), want) {
		r.t.Errorf("received %x\npublished %x", data, want)
	}
}

func (r *tap) enough() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.done = r.received[codec.VP8.PayloadType] >= 150 && r.received[codec.Opus.PayloadType] >= 150 && r.received[codec.VP8.RTXPayloadType] >= 5
	return r.done
}

func (r *tap) counts() [3]int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return [...]int{r.received[codec.VP8.PayloadType], r.received[codec.Opus.PayloadType], r.received[codec.VP8.RTXPayloadType]}
}
