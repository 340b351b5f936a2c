package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/wire"
)

const (
	// maxGap is the longest run of missing packets that is asked for, as in browsers.
	maxGap = 1000
	// An uplink outage of outagePastRepair is cured sooner by a keyframe. outageGap
	// tells it from one lost packet of a stream that rarely sends.
	outagePastRepair = 550 * ms
	outageGap        = 20
	// hindsight is how long past the age limit a packet's fate is remembered, so that
	// a late NACK can still tell whether the picture is broken.
	hindsight = 600 * ms
	// maxStaleRun is how many too-old packets in a row show that a publisher has
	// restarted its numbering. Subscribers' SRTP cannot follow that.
	maxStaleRun = 100
	// firstCycle keeps extended numbers positive when early packets are reordered.
	firstCycle = 1 << 16
	// A publisher may skip maxSkipped numbers, 45 s of the usual video, and earns
	// skipsPerPacket back with each packet that it sends. That covers 75% loss. And
	// the half cycle in which a receiver's SRTP must see a packet then holds 6,000.
	maxSkipped     = 8000
	skipsPerPacket = 3
	// idleAfter is the silence that shows a stream to be turned off. A still screen sends a frame a second.
	idleAfter = 1500 * ms
)

// stream is one published track. Its sequence numbers are extended to 64 bits.
type stream struct {
	up            *uplink
	video         bool
	ssrc          uint32
	packets       window[packet]
	subscriptions []*subscription
	meter         meter
	sending       bool // it has had a packet within idleAfter
	withheld      bool // from everyone, by the room's VideoLimit

	// The newest keyframe: its first packet, or zero if there was none, and its end and size so far.
	keyframe          int64
	keyframeEnd       int64
	keyframeAt        time.Duration
	keyframeTimestamp uint32
	keyframeBytes     int
	// The two before it, which may still be under repair when they come as fast as they can.
	earlierKeyframes [2]span

	brokenAt   int64 // the newest video packet that will never come
	run        openRun
	staleRun   int
	skipped    int64         // numbers, less those earned back
	advancedAt time.Duration // arrival of the newest number

	missing      int   // packets that are still being asked for
	firstMissing int64 // none of them is before this
	askedAhead   int64 // numbers below this were asked for before they came
	reception    reception
}

type packetState uint8

const (
	missing packetState = iota
	abandoned
	held
)

// packet is what a stream knows of one sequence number.
type packet struct {
	// born is the packet's arrival, or the arrival that showed it to be missing.
	born       time.Duration
	position   position
	size       uint16
	headerSize uint16
	askedAge   uint16 // of a missing packet: its age in milliseconds when next to be asked for
	state      packetState
}

// receive keeps the first copy of each number. A packet that is not to be kept
// still starts its number's age.
func (s *stream) receive(now time.Duration, bytes []byte, h wire.RTP, keep, resent bool) {
	core := s.up.core
	if s.packets.end == 0 {
		s.packets.restart(firstCycle + int64(h.Seq))
	}
	seq := wire.Extend(s.packets.end-1, h.Seq)
	switch {
	case seq-s.packets.end > maxSkipped-s.skipped:
		// Forwarding it could put its viewers' SRTP out of step, and cost them their connections.
		core.count(DroppedJump)
		s.up.peer.desync()
		return
	case seq >= s.packets.end:
		s.skipped += seq - s.packets.end
		s.advanceTo(now, seq, resent || seq < s.askedAhead) // some publishers repeat without RTX
	case seq < s.packets.first:
		core.count(DroppedStale)
		if !resent { // a backlog of late repairs is no restart
			s.staleRun++
		}
		return
	case s.packets.at(seq).state == held:
		core.count(DroppedDuplicate)
		return
	case keep:
		s.fill(now, seq)
	}
	p := s.packets.at(seq)
	if !keep {
		core.count(DroppedOverRate)
		s.skipped++ // Its viewers see a gap all the same.
		s.abandon(now, seq)
		return
	}
	p.state, p.size, p.headerSize = held, uint16(len(bytes)), uint16(h.HeaderSize)
	p.position = s.up.peer.room.history.add(now, bytes)
	if !s.sending {
		s.wake(now)
	}
	s.meter.add(linkSize(len(bytes)))
	s.staleRun, s.skipped = 0, max(0, s.skipped-skipsPerPacket)
	if seq == s.packets.end-1 {
		s.run.add(seq, len(bytes), h.Marker)
	}
	core.count(PacketsReceived)
	if s.video && seq > s.keyframe && wire.StartsKeyframe(h.Payload(bytes)) {
		s.earlierKeyframes = [2]span{s.earlierKeyframes[1], {s.keyframe, s.keyframeEnd}}
		s.keyframe, s.keyframeAt, s.keyframeTimestamp, s.keyframeBytes = seq, now, h.Timestamp, 0
		s.up.keyframes.arrived(now)
	}
	if s.keyframe != 0 && h.Timestamp == s.keyframeTimestamp {
		s.keyframeBytes, s.keyframeEnd = s.keyframeBytes+len(bytes), max(s.keyframeEnd, seq+1)
	}
	if s.withheld {
		return
	}
	for _, sub := range s.subscriptions {
		sub.down.dueAt = 0
	}
}

// wake makes room for a stream that starts, or is turned on again.
func (s *stream) wake(now time.Duration) {
	s.sending, s.meter = true, meter{}
	if s.video {
		s.up.keyframes.wake(now)
		s.up.dueAt = 0
	}
	for _, sub := range s.subscriptions {
		sub.down.measureDemand(now)
	}
}

// advanceTo makes seq the newest number, and those skipped missing.
func (s *stream) advanceTo(now time.Duration, seq int64, resent bool) {
	skipped, gap := int(seq-s.packets.end), missing
	switch {
	case skipped > maxGap || skipped > outageGap && now-s.advancedAt > outagePastRepair:
		s.writeOff(now, seq)
		skipped = 0
	case skipped > 0 && s.withheld:
		s.broke(now, seq-1)
		gap = abandoned
	case skipped > 0:
		if s.missing == 0 {
			s.firstMissing = s.packets.end
		}
		s.missing += skipped
		s.up.dueAt = 0
	}
	s.up.loss.add(skipped, 1)
	s.reception.expected += uint32(skipped) + 1

	born := now
	if s.advancedAt != 0 && s.advancedAt <= s.up.core.overflowedAt {
		born = s.advancedAt // The relay itself may have dropped them, at any time since.
		if resent {
			now = born // And this packet's first copy with them.
		}
	}
	for s.packets.end < seq {
		s.packets.push(packet{born: born, state: gap})
	}
	s.packets.push(packet{born: now})
	s.advancedAt = now
}

// writeOff gives up everything before seq. After an outage, repairs would come too
// late, and swamp the uplink as it returns. The publisher is not told of the loss,
// which says nothing of its rate.
func (s *stream) writeOff(now time.Duration, seq int64) {
	s.up.core.Counters[UplinkUnrepaired] += uint64(seq-s.packets.end) + uint64(s.missing)
	s.missing = 0
	s.packets.restart(seq)
	s.broke(now, seq-1)
}

// forgetMissing stops asking for packets, and reports none of them as lost.
func (s *stream) forgetMissing() {
	for seq := max(s.firstMissing, s.packets.first); s.missing > 0 && seq < s.packets.end; seq++ {
		if p := s.packets.at(seq); p.state == missing {
			p.state, s.brokenAt = abandoned, max(s.brokenAt, seq)
			s.missing--
		}
	}
}

func (s *stream) fill(now time.Duration, seq int64) {
	if s.packets.at(seq).state == missing {
		s.missing--
		s.up.core.count(UplinkRepaired)
	}
	for _, sub := range s.subscriptions {
		sub.onLateArrival(now, seq)
	}
}

// abandon stops asking for a packet.
func (s *stream) abandon(now time.Duration, seq int64) {
	s.packets.at(seq).state = abandoned
	s.reception.lost++
	s.broke(now, seq)
}

// broke tells the subscriptions, and those still to be made, that seq will never come.
func (s *stream) broke(now time.Duration, seq int64) {
	if s.video {
		s.brokenAt = max(s.brokenAt, seq)
	}
	for _, sub := range s.subscriptions {
		sub.breakAt(now, seq)
	}
}

// bytes returns nil for a packet that is not held, or no longer.
func (s *stream) bytes(p *packet) []byte {
	if p.state != held {
		return nil
	}
	return s.up.peer.room.history.read(p.position, int(p.size))
}

func (s *stream) upkeep(now time.Duration) {
	s.meter.roll()
	s.sending = s.sending && now-s.advancedAt < idleAfter
	horizon := now - s.up.peer.room.budget.MaxAge - hindsight
	for ; s.packets.first < s.packets.end; s.packets.first++ {
		if p := s.packets.at(s.packets.first); p.born >= horizon || p.state == missing {
			break
		}
	}
	if s.staleRun > maxStaleRun {
		s.up.peer.desync()
	}
}

// Rates on the link of the service's usual media, which stand in for a stream's
// own until it has been measured.
const (
	usualVideo = 1600 * kbps
	usualAudio = 90 * kbps
)

// demand is the rate that forwarding the stream takes.
func (s *stream) demand() rate {
	switch {
	case !s.sending:
		return 0
	case s.meter.rolled >= meterSpans/2:
		return s.meter.rate
	case s.video:
		return usualVideo
	}
	return usualAudio
}

// young reports whether the stream began to send in the last three seconds.
func (s *stream) young() bool { return s.sending && s.meter.rolled < 3*meterSpans }

// span is the numbers from first up to end.
type span struct{ first, end int64 }

func (s span) has(seq int64) bool { return seq >= s.first && seq < s.end }

// inKeyframe reports whether a packet is of one of the last three keyframes.
func (s *stream) inKeyframe(seq int64) bool {
	return span{s.keyframe, s.keyframeEnd}.has(seq) || s.earlierKeyframes[0].has(seq) || s.earlierKeyframes[1].has(seq)
}

// recentKeyframe is the size of a keyframe that may still be queued. A still
// screen's is many seconds' worth of its usual rate.
func (s *stream) recentKeyframe(now time.Duration) int {
	if now-s.keyframeAt > 2*longestQueued {
		return 0
	}
	return s.keyframeBytes
}

// linkSize is about what a published packet takes on a subscriber's link.
func linkSize(plain int) int {
	const transportSeqSize = 4
	return plain + transportSeqSize + wire.TagSize + wire.IPOverhead
}
