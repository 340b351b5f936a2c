package endpoint

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

const (
	// Window is how many numbers are remembered: the size of Chromium's packet buffer.
	Window = 2048
	// firstCycle keeps extended numbers above zero, even those before the first packet.
	firstCycle = 1 << 16
)

// What is known of a sequence number.
const (
	markReceived uint8 = 1 << iota
	markStartsFrame
	markStartsKeyframe
	markEndsFrame
)

// incoming is one subscribed stream. Numbers are extended; zero means none yet.
type incoming struct {
	name      Stream
	ssrc, rtx uint32
	video     bool
	deliver   func(time.Duration, *Packet)
	frames    *framer // nil unless they are wanted

	highest   int64
	reception reception

	// The decoder has every packet from its last keyframe up to needed.
	needed    int64
	assembled bool // some frame has been complete
	// The relay's last report counted so many packets, and unheard says that none of the latest has come.
	reported uint32
	unheard  bool

	lastPacketAt, lastKeyframeAt time.Duration
	keyframeTimestamp            uint32
	requests                     requests

	marks [Window]uint8
}

func (s *incoming) mark(n int64) uint8 {
	if n > s.highest || n <= s.highest-Window {
		return 0
	}
	return s.marks[n%Window]
}

// ReceiveRTP takes a decrypted packet, and may overwrite it.
func (e *Endpoint) ReceiveRTP(now time.Duration, packet []byte) {
	h, ok := wire.ParseRTP(packet)
	if !ok {
		e.stats.Malformed++
		return
	}
	packet, h = e.noteArrival(now, packet, h)
	s := e.stream(h.SSRC)
	if s == nil {
		e.stats.UnknownSSRC++
		return
	}
	resent := h.SSRC != s.ssrc
	if resent {
		if packet, h, ok = wire.UnwrapRTX(packet, h, codec.Video(h.PayloadType).PayloadType, s.ssrc); !ok {
			return // a probe
		}
	}
	e.packet = Packet{RTP: h, Bytes: packet, Payload: h.Payload(packet), Stream: s.name, Resent: resent, RTT: e.stats.RTT}
	e.accept(now, s, &e.packet)
}

func (e *Endpoint) accept(now time.Duration, s *incoming, p *Packet) {
	if s.highest == 0 {
		s.start(now, firstCycle+int64(p.Seq))
	}
	n := wire.Extend(s.highest, p.Seq)
	s.lastPacketAt, s.unheard = now, false
	clockRate := codec.Opus.ClockRate
	if s.video {
		clockRate = codec.VP8.ClockRate
	}
	if !p.Resent {
		s.reception.jitter.add(wire.Ticks(now, clockRate), p.Timestamp)
		s.reception.received++
	}
	if n <= max(0, s.highest-Window) || s.mark(n) != 0 {
		e.stats.Duplicates++
		return
	}
	for m := max(s.highest+1, n-Window); m < n; m++ {
		s.marks[m%Window] = 0
	}
	s.highest, s.marks[n%Window] = max(s.highest, n), markReceived

	p.MissedAt = s.requests.arrived(n)
	if !p.Resent {
		// Chromium sees no gap behind a packet that came as RTX.
		e.noteGap(now, s, n)
	}
	if s.frames != nil && len(p.Payload) > 0 {
		e.clockPacket(now, s, p, n == s.highest, clockRate)
	}
	if s.video {
		e.assemble(now, s, n, p)
	} else if e.requestAudio(now, s); s.frames != nil {
		e.takeAudio(now, s, n, p)
	}
	if len(p.Payload) > 0 {
		s.deliver(now, p)
	}
}

func (s *incoming) start(now time.Duration, first int64) {
	s.highest, s.reception.first = first, first
	s.requests = requests{newest: first, keyframeDue: now + keyframeWait, sent: sentCount{highest: first - 1}}
}

// assemble follows what a decoder could play, to know when it is stuck.
func (e *Endpoint) assemble(now time.Duration, s *incoming, n int64, p *Packet) {
	marks := &s.marks[n%Window]
	if p.Marker {
		*marks |= markEndsFrame
	}
	c := codec.Video(p.PayloadType)
	if c == codec.VP8 && codec.StartsVP8Frame(p.Payload) { // AV1 marks only a frame's end
		*marks |= markStartsFrame
	}
	if c.StartsKeyframe(p.Payload) {
		*marks |= markStartsFrame | markStartsKeyframe
		s.keyframeTimestamp, s.lastKeyframeAt = p.Timestamp, now
	} else if p.Timestamp == s.keyframeTimestamp {
		s.lastKeyframeAt = now
	}

	if n > s.needed {
		first, complete := s.frameAround(n)
		if complete && s.mark(first)&markStartsKeyframe != 0 {
			if s.frames != nil && first > s.needed {
				s.frames.skipTo(first)
			}
			s.needed, s.requests.sent.newest = max(s.needed, first), 0
		} else if complete && !s.assembled {
			e.requestKeyframe(s)
		}
		s.assembled = s.assembled || complete
	}
	for ; s.needed != 0 && s.mark(s.needed) != 0; s.needed++ {
		if s.frames != nil {
			e.takeVideo(s, n, p)
		}
		if s.mark(s.needed)&markEndsFrame != 0 {
			s.requests.decoded(now, s.needed)
		}
	}
	if s.frames != nil && n > s.needed {
		s.frames.hold(n, p)
	}
}

// frameAround finds the first packet of the frame that n is in, if all of it is here.
func (s *incoming) frameAround(n int64) (first int64, complete bool) {
	for last := n; s.mark(last)&markEndsFrame == 0; last++ {
		if s.mark(last) == 0 {
			return 0, false
		}
	}
	for first = n; s.mark(first)&markStartsFrame == 0; first-- {
		if s.mark(first) == 0 {
			return 0, false
		} else if s.mark(first-1)&markEndsFrame != 0 {
			break
		}
	}
	return first, true
}
