package peer

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"
)

const (
	framesPerSecond = 30
	maxPayload      = 1150
	keyframeFactor  = 4                      // A keyframe's size, in other frames.
	keyframeSpacing = 300 * time.Millisecond // As libwebrtc spaces requested keyframes.
	audioInterval   = 20 * time.Millisecond
	audioPayload    = 160 // 64 kbit/s.
	labelAt         = 14  // After the VP8 descriptor and a keyframe's header.
	labelEnd        = labelAt + 7
)

// part is the label in each video payload that stands in for a decoder's view of it.
type part struct {
	frame        uint32
	index, count uint8
	key          bool
}

func readPart(payload []byte) (part, bool) {
	if len(payload) < labelEnd {
		return part{}, false
	}
	label := payload[labelAt:]
	return part{binary.BigEndian.Uint32(label), label[4], label[5], label[6] == 1}, true
}

// write puts a VP8 descriptor (RFC 7741), a frame header and the label into payload.
func (p part) write(payload []byte) {
	copy(payload, []byte{0x80, 0x80, 0x80 | byte(p.frame>>8), byte(p.frame)})
	label := binary.BigEndian.AppendUint32(payload[:labelAt], p.frame)
	label = append(label, p.index, p.count, 0)
	if p.key {
		label[labelEnd-1] = 1
	}
	if p.index == 0 {
		payload[0] |= 0x10
		payload[4] = 0x11
		if p.key {
			copy(payload[4:], []byte{0x10, 0, 0, 0x9d, 0x01, 0x2a, 0x80, 0x02, 0x68, 0x01})
		}
	}
}

// source writes one stream of random bytes.
type source struct {
	track    *webrtc.TrackLocalStaticRTP
	noise    *rand.ChaCha8
	header   rtp.Header
	sendTime uint8 // The id of abs-send-time, if negotiated.
	odd      bool
}

func newSource(sender *webrtc.RTPSender, odd bool) *source {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], rand.Uint64())
	s := &source{track: sender.Track().(*webrtc.TrackLocalStaticRTP), noise: rand.NewChaCha8(seed), odd: odd}
	// Both counters wrap within seconds, but not before the relay has seen the stream.
	s.header = rtp.Header{Version: 2, SequenceNumber: -uint16(300 + rand.N(2000)), Timestamp: -uint32(rand.N(900_000))}
	for _, extension := range sender.GetParameters().HeaderExtensions {
		if extension.URI == sendTimeURI {
			s.sendTime = uint8(extension.ID)
		}
	}
	return s
}

func (s *source) payload(size int) []byte {
	payload := make([]byte, size)
	_, _ = s.noise.Read(payload) // It cannot fail.
	return payload
}

func (s *source) send(payload []byte, marker bool) {
	packet := rtp.Packet{Header: s.header, Payload: payload}
	packet.Marker = marker
	s.header.SequenceNumber++
	// An odd source uses the parts of the header that browsers seldom do.
	if s.odd && rand.N(4) == 0 {
		packet.CSRC = []uint32{rand.Uint32(), rand.Uint32()}
	}
	if s.odd && rand.N(4) == 0 {
		packet.Padding, packet.Header.PaddingSize = true, byte(1+rand.N(8))
	}
	if s.sendTime != 0 && (!s.odd || rand.N(4) != 0) {
		now, _ := rtp.NewAbsSendTimeExtension(time.Now()).Marshal()
		_ = packet.SetExtension(s.sendTime, now) // Three bytes always fit.
	}
	_ = s.track.WriteRTP(&packet) // A closed session sends nothing.
}

func (s *source) speak(ctx context.Context) {
	Every(ctx, audioInterval, func() {
		s.send(s.payload(audioPayload), false)
		s.header.Timestamp += 48 * uint32(audioInterval.Milliseconds())
	})
}

// film sends a keyframe first, and after that only when one is wanted.
func (s *source) film(ctx context.Context, bps int, keyWanted func() bool) {
	var frame uint32
	var lastKey time.Time
	Every(ctx, time.Second/framesPerSecond, func() {
		size := bps / 8 / framesPerSecond * (70 + rand.N(60)) / 100
		key := time.Since(lastKey) >= keyframeSpacing && (keyWanted() || frame == 0)
		if key {
			size, lastKey = size*keyframeFactor, time.Now()
		}
		frame++
		count := size/maxPayload + 1
		for index := range count {
			payload := s.payload(max(size/count, labelEnd))
			part{frame, uint8(index), uint8(count), key}.write(payload)
			s.send(payload, index == count-1)
		}
		s.header.Timestamp += 90_000 / framesPerSecond
	})
}

// Every calls do at each interval until ctx ends.
func Every(ctx context.Context, interval time.Duration, do func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			do()
		}
	}
}
