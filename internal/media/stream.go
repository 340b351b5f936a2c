package media

import (
	"cmp"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/media/history"
	"github.com/brightbay/brightrelay/internal/media/keyframe"
	"github.com/brightbay/brightrelay/internal/media/repair"
	"github.com/brightbay/brightrelay/internal/track"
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
	// A publisher may skip maxSkipped numbers, 45 s of the usual video, and earns
	// skipsPerPacket back with each packet that it sends. That covers 75% loss. And
	// the half cycle in which a receiver's SRTP must see a packet then holds 6,000.
	maxSkipped     = 8000
	skipsPerPacket = 3
)

// stream is one encoding of a published track. Its sequence numbers are extended to 64 bits.
type stream struct {
	up               *uplink
	video            bool
	small            bool // its track has a larger encoding
	screen           bool
	off              bool // its publisher has switched it off
	usesRequestID    bool // for an element of its own, which a subscriber could take for the relay's
	ssrc             uint32
	codec            *codec.Codec
	subscriptions    []*subscription
	fewSubscriptions [7]*subscription // their memory, up to a full class
	source           allocate.Source
	run              openRun
	keyframes        keyframe.Recent
	voice            voice
	midFrame         bool          // its newest packet ends no frame
	partialSince     time.Duration // from when some frame has been incomplete, or zero

	// The SSRCs of its resends, from the publisher and to the subscribers.
	rtx, offeredRTX uint32

	resumesAt int64 // the first number after those of earlier epochs, or zero
	staleRun  int
	skipped   int64 // numbers, less those earned back

	droppedUntil time.Duration // when the relay last dropped packets of its publisher unseen
	beganAt      time.Duration

	gaps      repair.Gaps
	reception reception
	clock     clockReading
	packets   history.Log

	// Most packets need none of the rest.
	onFrom   int64 // the first number since it was last switched on
	brokenAt int64 // the newest video packet that will never come
	id       track.Source
	requests keyframe.Policy
	pages    pages
}

// receive keeps the first copy of each number. A packet that is not to be kept
// still starts its number's age.
func (s *stream) receive(now time.Duration, bytes []byte, h *wire.RTP, keep, resent bool) {
	core := s.up.core
	if s.resumesAt != 0 && s.packets.End() == 0 && !s.resume(h.Seq, resent) {
		s.dropStale(resent)
		return
	}
	s.beganAt = cmp.Or(s.beganAt, now)
	seq := s.packets.Place(h.Seq)
	switch ahead := seq - s.packets.End(); {
	case ahead > maxSkipped-s.skipped:
		// Forwarding it could put its viewers' SRTP out of step, and cost them their connections.
		core.count(counter.DroppedJump)
		s.up.peer.desync()
		return
	case ahead >= 0:
		s.skipped += ahead
		s.advanceTo(now, seq, resent || s.gaps.AskedAhead(seq)) // some publishers repeat without RTX
	case seq < s.packets.First():
		s.dropStale(resent)
		return
	case s.packets.At(seq).State() == history.Held:
		core.count(counter.DroppedDuplicate)
		s.packets.Backdate(seq, now-s.up.held.Itself)
		return
	case keep:
		s.fill(now, seq)
	}
	// On bonded TURN, a later packet may have been read first.
	if s.packets.Backdate(seq, now-s.up.held.Itself); !keep {
		core.count(counter.DroppedOverRate)
		s.skipped++ // Its viewers see a gap all the same.
		s.abandon(now, seq)
		return
	}
	s.hold(now, seq, bytes, h)
}

func (s *stream) dropStale(resent bool) {
	s.up.core.count(counter.DroppedStale)
	if !resent { // a backlog of late repairs is no restart
		s.staleRun++
	}
}

// hold keeps a packet, and offers it to the subscriptions.
func (s *stream) hold(now time.Duration, seq int64, bytes []byte, h *wire.RTP) {
	s.up.core.count(counter.PacketsReceived)
	bytes = s.packets.Hold(now, seq, bytes, h.HeaderSize)
	if s.off {
		s.up.core.count(counter.DroppedSwitchedOff)
	} else if s.source.Add(wire.LinkSize(len(bytes))) {
		s.wake(now)
	}
	s.staleRun, s.skipped = 0, max(0, s.skipped-skipsPerPacket)
	grew := false
	if seq == s.packets.End()-1 {
		grew = s.run.add(seq, len(bytes), h.Marker) && s.video
		s.midFrame = !h.Marker
	}
	if s.isScreen() {
		s.followPages(now, *h, len(bytes), seq == s.packets.End()-1)
	}
	s.followFrame(now)
	if s.video && seq > s.keyframes.Newest() && s.codecOf(h.PayloadType).StartsKeyframe(h.Payload(bytes)) {
		s.keyframes.Begin(now, seq, h.Timestamp)
		s.requests.Arrived(now)
	}
	s.keyframes.Add(seq, h.Timestamp, len(bytes))
	if s.source.Withheld() {
		return
	}
	for _, sub := range s.subscriptions {
		switch d := sub.down; {
		case d.dueAt == 0:
		case sub.role <= idle && s.small: // A small encoding is an idle rung of most viewers.
		case grew && sub.mayGather(sub.repair.Next()):
			d.dueAt = min(d.dueAt, s.packets.At(seq).Born()+maxGather)
		case d.restsUntil != 0 && s.up.hasTimeToSpare():
			d.dueAt, d.rested = min(d.dueAt, d.restsUntil), true
		default:
			d.dueAt = 0
		}
	}
}

// wake makes room for a stream that starts, or is turned on again.
func (s *stream) wake(now time.Duration) {
	if s.video {
		s.requests.Wake(now)
		s.up.dueAt = 0
	}
	for _, sub := range s.subscriptions {
		sub.down.measureDemand(now)
	}
}

// advanceTo makes seq the newest number, and asks for those skipped if that is of use.
func (s *stream) advanceTo(now time.Duration, seq int64, resent bool) {
	skipped, gap := int(seq-s.packets.End()), history.Missing
	switch {
	case skipped > maxGap || skipped > outageGap && s.outlastedRepair(now):
		s.writeOff(now, seq)
		skipped = 0
	case skipped > 0 && s.source.Withheld():
		s.broke(now, seq-1)
		gap = history.Abandoned
	case skipped > 0:
		s.gaps.Add(s.packets.End(), seq)
		s.up.dueAt = 0
	}
	if !s.up.estimator.WasFullSince(s.packets.AdvancedAt()) { // That loss is the publisher's own doing, and says nothing of its link.
		s.up.link.Up.Add(skipped, 1)
	}
	s.reception.expected += uint32(skipped) + 1
	s.up.estimator.OnFirstSend(skipped)
	s.packets.Advance(now, seq, gap, max(s.up.core.overflowedAt, s.droppedUntil), resent)
	if held := s.up.held.Others; held > 0 {
		if s.packets.BackdateRange(seq-int64(skipped), seq-1, now-held); resent {
			s.packets.BackdateRange(seq, seq, now-held)
		}
	}
	s.up.advancedAt = max(s.up.advancedAt, s.packets.AdvancedAt())
}

// outlastedRepair reports a silence after which a keyframe is the quicker cure.
func (s *stream) outlastedRepair(now time.Duration) bool {
	silent := now - s.packets.AdvancedAt()
	return silent > outagePastRepair && (!s.isScreen() || silent > costlyAskFor)
}

// writeOff gives up everything before seq. After an outage, repairs would come too
// late, and swamp the uplink as it returns. The publisher is not told of the loss,
// which says nothing of its rate.
func (s *stream) writeOff(now time.Duration, seq int64) {
	s.up.core.Counters[counter.UplinkUnrepaired] += uint64(seq-s.packets.End()) + uint64(s.gaps.Clear())
	s.packets.Restart(seq)
	s.broke(now, seq-1)
}

// fill takes a packet that comes after later ones.
func (s *stream) fill(now time.Duration, seq int64) {
	if s.packets.At(seq).State() == history.Missing {
		s.gaps.Fill()
		s.up.core.count(counter.UplinkRepaired)
	}
	for _, sub := range s.subscriptions {
		sub.repair.OnLateArrival(now, seq)
		sub.watchRepairs()
	}
}

// giveUp takes a packet that was asked for until the age limit.
func (s *stream) giveUp(now time.Duration, seq int64) {
	s.up.core.count(counter.UplinkUnrepaired)
	s.abandon(now, seq)
}

func (s *stream) abandon(now time.Duration, seq int64) {
	s.packets.Abandon(seq)
	s.reception.lost++
	s.broke(now, seq)
}

// broke tells the subscriptions, and those still to be made, that seq will never come.
func (s *stream) broke(now time.Duration, seq int64) {
	if s.video {
		s.brokenAt = max(s.brokenAt, seq)
	}
	for _, sub := range s.subscriptions {
		sub.Break(now, seq)
	}
}

func (s *stream) upkeep(now time.Duration) {
	s.source.Upkeep(now - s.packets.AdvancedAt())
	s.keepRoomForSpeech()
	known := s.up.peer.room.budget.MaxAge
	if s.costly() {
		known = max(known, screenQueued)
	}
	s.packets.ForgetBefore(now - known - hindsight)
	if s.staleRun > maxStaleRun {
		s.up.peer.desync()
	}
}

// recentKeyframe is the size of a keyframe that may still be queued. A still
// screen's is many seconds' worth of its usual rate.
func (s *stream) recentKeyframe(now time.Duration) int {
	if now-s.keyframes.At() > 2*longestQueued {
		return 0
	}
	return s.keyframes.Bytes()
}
