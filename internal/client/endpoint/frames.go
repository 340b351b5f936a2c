package endpoint

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/pion/rtp"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/track"
)

// maxFrame bounds a frame whose end never comes. A whole Window of packets fits.
const maxFrame = 4 << 20

// Frame is one picture, or one Opus packet. Each stream's frames come in order, and can all be decoded.
type Frame struct {
	Stream    Stream
	SSRC      uint32
	Codec     track.Codec
	Data      []byte // valid only during the call
	Timestamp uint32
	Keyframe  bool // true of all audio
	// Follows says that no frame is missing between the stream's last one and this.
	Follows bool
	// Captured is on the Endpoint's clock: see captureClock.
	Captured   time.Duration
	Correction Correction
	// Skipped is the time that a sound's timestamps left out before this frame, by its capture times. It is negative if those went back.
	Skipped time.Duration
}

// framer makes frames of one stream's packets.
type framer struct {
	publisher string
	deliver   func(*Frame)
	clock     captureClock
	path      pathDelay
	skipped   time.Duration // in all, by the last frame
	next      Frame         // being built; Follows is known before the rest

	depacketizer rtp.Depacketizer // nil between pictures
	held         map[int64]Packet // video that waits behind a gap
	audio        audioQueue
}

// Assemble also delivers a viewed track as frames. Tracks with the same publisher are put on one clock.
// Repeating it does nothing.
func (e *Endpoint) Assemble(t track.Track, publisher string, deliver func(*Frame)) {
	for _, encoding := range t.Encodings {
		if s := e.stream(encoding.SSRC); s != nil && s.frames == nil {
			s.frames = &framer{publisher: publisher, deliver: deliver, held: map[int64]Packet{}}
		}
	}
}

// RequestKeyframe asks for one of a viewed video.
func (e *Endpoint) RequestKeyframe(t track.Track) {
	for _, encoding := range t.Encodings {
		if s := e.stream(encoding.SSRC); s != nil && s.video {
			e.requestKeyframe(s)
		}
	}
}

// Lacks reports whether an assembled video is known to have a later picture than the last that was delivered.
func (e *Endpoint) Lacks(t track.Track) bool {
	var latest *incoming
	for _, encoding := range t.Encodings {
		if s := e.stream(encoding.SSRC); s != nil && s.frames != nil && s.highest != 0 && (latest == nil || s.lastPacketAt > latest.lastPacketAt) {
			latest = s
		}
	}
	return latest != nil && (latest.unheard || latest.needed <= latest.highest || latest.frames.depacketizer != nil || !latest.frames.next.Follows)
}

// NoteLost takes a publisher's word that it has sent a picture after a packet, which the relay has not had.
func (e *Endpoint) NoteLost(t track.Track, after uint16) {
	for _, encoding := range t.Encodings {
		if s := e.stream(encoding.SSRC); s != nil && s.highest != 0 && uint16(s.highest) == after {
			s.unheard = true
		}
	}
}

// hold keeps a video packet that the decoder cannot take yet.
func (f *framer) hold(n int64, p *Packet) {
	if len(f.held) > 2*Window {
		f.dropBefore(n - Window)
	}
	f.held[n] = Packet{RTP: p.RTP, Payload: bytes.Clone(p.Payload)}
}

func (f *framer) dropBefore(n int64) {
	for m := range f.held {
		if m < n {
			delete(f.held, m)
		}
	}
}

// skipTo gives up all that comes before a keyframe.
func (f *framer) skipTo(n int64) {
	f.dropBefore(n)
	f.depacketizer, f.next.Follows = nil, false
}

// takeVideo takes the packet that the decoder needs next. Unless that is n, which has just come, it is held.
func (e *Endpoint) takeVideo(s *incoming, n int64, p *Packet) {
	f := s.frames
	if s.needed != n {
		held := f.held[s.needed]
		delete(f.held, s.needed)
		p = &held
	}
	if len(p.Payload) == 0 {
		return
	}
	if f.depacketizer != nil && p.Timestamp != f.next.Timestamp { // its publisher never sent the rest
		f.depacketizer, f.next.Follows = nil, false
	}
	if f.depacketizer == nil {
		c := codec.Video(p.PayloadType)
		f.next.Keyframe = c.StartsKeyframe(p.Payload)
		if !f.next.Follows && !f.next.Keyframe {
			if p.Marker {
				e.requestKeyframe(s)
			}
			return
		}
		f.depacketizer = c.NewDepacketizer()
		f.next.Codec, f.next.Timestamp, f.next.Data = c.Name, p.Timestamp, f.next.Data[:0]
	}
	part, err := f.depacketizer.Unmarshal(p.Payload)
	if err != nil || len(f.next.Data) > maxFrame {
		e.stats.Malformed++
		f.depacketizer, f.next.Follows = nil, false
		return
	}
	if f.next.Data = append(f.next.Data, part...); p.Marker {
		f.depacketizer = nil
		e.deliverFrame(s)
	}
}

func (e *Endpoint) deliverFrame(s *incoming) {
	f, frame := s.frames, &s.frames.next
	// Publishers tie a packet of sound to the clock as they send it, when its last sample has been taken.
	timestamp := frame.Timestamp
	if !s.video {
		timestamp -= uint32(codec.OpusSamples(frame.Data))
	}
	frame.Stream, frame.SSRC, frame.Captured = s.name, s.ssrc, e.captured(s, timestamp)
	frame.Correction = e.correction(s, timestamp)
	skipped := f.clock.slips.at(timestamp)
	frame.Skipped, f.skipped = skipped-f.skipped, skipped
	if f.clock.slips.mute.stamped && frame.Skipped > plausibleLag { // the program had nothing to say
		frame.Skipped = 0
	}
	f.deliver(frame)
	frame.Follows = true
}

// audioWait is how long sound waits behind a gap: the relay's age limit, and a long round trip.
const audioWait = 600 * time.Millisecond

// audioQueue puts sound in order, and fills its gaps from redundant copies.
type audioQueue struct {
	next    int64  // the number to deliver
	end     uint32 // the timestamp that follows the last frame delivered
	started bool
	waiting []heldAudio // behind a gap or to be dated, by number
	copies  []heldAudio // that may fill it
}

type heldAudio struct {
	n         int64
	timestamp uint32
	data      []byte
	since     time.Duration
}

func (e *Endpoint) takeAudio(now time.Duration, s *incoming, n int64, p *Packet) {
	q := &s.frames.audio
	if !q.started {
		q.next, q.end, q.started = n, p.Timestamp, true
	}
	// After a gap that was given up, copies may have gone ahead of the count.
	if n < q.next || len(q.waiting) > 0 && n < q.waiting[0].n && int32(p.Timestamp-q.end) < 0 {
		return
	}
	frame, copies := heldAudio{n, p.Timestamp, p.Payload, now}, e.blocks[:0]
	if p.PayloadType == codec.Opus.REDPayloadType {
		frame.data, copies = codec.SplitRED(copies, p.Payload)
	}
	if n == q.next && !e.undated(now, s) {
		e.deliverAudio(s, frame)
	} else {
		frame.data = bytes.Clone(frame.data)
		at, _ := slices.BinarySearchFunc(q.waiting, n, func(h heldAudio, n int64) int { return int(h.n - n) })
		q.waiting = slices.Insert(q.waiting, at, frame)
		for _, block := range copies {
			q.keepCopy(p.Timestamp-block.Age, block.Data)
		}
	}
	e.releaseAudio(now, s)
}

func (q *audioQueue) keepCopy(timestamp uint32, data []byte) {
	at, known := slices.BinarySearchFunc(q.copies, timestamp, func(h heldAudio, t uint32) int { return int(int32(h.timestamp - t)) })
	if !known && len(data) > 0 && len(q.copies) < Window {
		q.copies = slices.Insert(q.copies, at, heldAudio{timestamp: timestamp, data: bytes.Clone(data)})
	}
}

// releaseAudio delivers what no longer waits. A copy has no number, so it is placed by its timestamp.
func (e *Endpoint) releaseAudio(now time.Duration, s *incoming) {
	q := &s.frames.audio
	if e.undated(now, s) && len(q.waiting) < Window {
		return
	}
	for len(q.waiting) > 0 {
		head := q.waiting[0]
		q.copies = slices.DeleteFunc(q.copies, func(h heldAudio) bool { return int32(h.timestamp-q.end) < 0 })
		fills := head.n > q.next && len(q.copies) > 0 && int32(head.timestamp-q.copies[0].timestamp) > 0
		next := head
		if fills {
			next = q.copies[0]
			next.n = q.next
		}
		// Where copies have filled the time up to it, only the count of numbers is behind.
		if head.n > q.next && next.timestamp != q.end && !q.copiesFill(head) {
			if now-head.since < cmp.Or(e.config.AudioWait, audioWait) && len(q.waiting) < Window {
				return
			}
			s.frames.next.Follows = false
		}
		if fills {
			q.copies = slices.Delete(q.copies, 0, 1)
		} else {
			q.waiting = slices.Delete(q.waiting, 0, 1)
		}
		e.deliverAudio(s, next)
	}
	q.copies = q.copies[:0]
}

// copiesFill reports whether there is a copy for each number that is missing before a packet. Any time left over was a pause in speech.
func (q *audioQueue) copiesFill(head heldAudio) bool {
	last := head.n - q.next - 1
	return last < int64(len(q.copies)) && int32(head.timestamp-q.copies[last].timestamp) > 0
}

func (e *Endpoint) deliverAudio(s *incoming, h heldAudio) {
	f := s.frames
	f.audio.next = h.n + 1
	if len(h.data) == 0 { // padding
		return
	}
	f.audio.end = h.timestamp + uint32(codec.OpusSamples(h.data))
	f.next.Codec, f.next.Keyframe, f.next.Timestamp, f.next.Data = track.Opus, true, h.timestamp, h.data
	e.deliverFrame(s)
}
