package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/media/feedback"
	"github.com/brightbay/brightrelay/internal/media/history"
	"github.com/brightbay/brightrelay/internal/media/keyframe"
	"github.com/brightbay/brightrelay/internal/media/repair"
)

const (
	// freshKeyframe is the age up to which a subscriber starts on a keyframe that
	// has already come, and needs no other.
	freshKeyframe = 300 * ms
	// playsAfter is when a keyframe is taken to have arrived, if no report has said either way.
	playsAfter = time.Second
)

// subscription is one stream as one subscriber gets it. It decides where the stream
// starts and stops. Its exported methods are what repair and feedback call back.
type subscription struct {
	stream *stream
	// flowing is false until a place to start, and from a break until the next keyframe.
	flowing bool
	role    role
	listed  bool  // in the send loop
	playout uint8 // its playout delay in wire.PlayoutSteps, or zero if it has never had one
	onPath  feedback.StreamID
	down    *downlink

	sentPackets, sentOctets uint32

	repair repair.Track // its time due is in the first cache line
	index  indexes

	// Most ticks read none of the rest.
	claim          *claim
	brokenAt       int64 // the newest packet that the subscriber will never have
	keyframeLostAt int64 // the same, of the packets of keyframes
	viewer         keyframe.Viewer
	// When it last took a role, started and stopped.
	castAt, startedAt, stoppedAt time.Duration
	// decoded is about the last number that the subscriber's decoder has had, or zero.
	decoded, refreshFrom int64
	behindAt             time.Duration // when a costly frame was last late
	// leftAfter is the last number sent before the subscriber was withdrawn, or served elsewhere. The gap after it is not the publisher's doing.
	leftAfter int64
}

func (c *claim) newSubscription(s *stream) *subscription {
	d := c.down
	earlier := d.peer.config.Numbering.viewed[s.ssrc]
	sub := &subscription{down: d, stream: s, claim: c, viewer: s.requests.NewViewer(), index: earlier.index, decoded: earlier.decoded}
	sub.leftAfter = sub.index.lastSent
	sub.repair = d.repair.NewTrack(repair.Stream{
		Packets: &s.packets, Keyframes: &s.keyframes, Video: s.video, Small: s.small, Screen: s.isScreen(), Numbered: d.numbers(sub),
	}, sub)
	sub.onPath = d.path.AddStream(sub)
	return sub
}

// setRole starts or stops the subscription. It is in the send loop while it may be sent to, or is a rung.
func (sub *subscription) setRole(now time.Duration, to role) {
	if listed := to > idle || sub.claim.hasRung(sub); listed && !sub.listed {
		sub.list()
	} else if !listed && sub.listed {
		sub.unlist()
	}
	if to == sub.role {
		return
	}
	if to <= idle || !sub.flowing {
		sub.stop(now)
	}
	sub.role, sub.castAt = to, now
	sub.watchPicture(now)
}

func (sub *subscription) list() {
	s, d := sub.stream, sub.down
	sub.listed, sub.brokenAt, d.dueAt = true, max(sub.brokenAt, s.brokenAt), 0
	s.subscriptions = append(s.subscriptions, sub)
	d.subscriptions = append(d.subscriptions, sub)
}

func (sub *subscription) unlist() {
	sub.listed = false
	sub.repair.Spoil(0, sub.repair.Next())
	sub.stream.subscriptions = without(sub.stream.subscriptions, sub)
	sub.down.subscriptions = without(sub.down.subscriptions, sub)
}

// sought reports whether the stream is worth a keyframe to this subscriber.
func (sub *subscription) sought() bool {
	return sub.role == chosen || sub.role == leaving && sub.stream.small
}

// plays reports whether the subscriber has the keyframe that the flow started on.
func (sub *subscription) plays(now time.Duration) bool {
	sent := !sub.stream.keyframes.Has(sub.repair.Next())
	return sub.flowing && (sent && now-sub.startedAt > playsAfter || sub.repair.HasWholeKeyframe())
}

// caughtUp reports that next would find nothing and do nothing, which is the usual case.
func (sub *subscription) caughtUp() bool {
	if !sub.flowing {
		return sub.role <= idle
	}
	return sub.repair.Next() >= sub.stream.packets.End()
}

// next returns the packet to forward next, or nil. It passes over those that the uplink lacks.
func (sub *subscription) next(now time.Duration) *history.Packet {
	if !sub.flowing && !sub.start(now) {
		return nil
	}
	packets := &sub.stream.packets
	for seq := sub.repair.Next(); seq < packets.End(); seq++ {
		if sub.role == refreshing && !sub.stream.keyframes.Has(seq) {
			return nil
		}
		if seq < packets.First() {
			sub.down.core.Counters[counter.DroppedQueued] += uint64(packets.First() - seq)
			sub.Break(now, packets.First()-1)
			sub.skipTo(packets.First())
			return sub.next(now)
		}
		switch p := packets.At(seq); {
		case p.State() != history.Held:
			sub.repair.Await()
		case now-p.Born() > maxQueued && now-p.Born() > sub.patience(now) || !packets.Holds(p):
			sub.down.core.count(counter.DroppedQueued)
			sub.repair.SkipTo(seq + 1)
			if sub.stream.video {
				sub.Break(now, seq)
				return sub.next(now)
			}
		default:
			return p
		}
	}
	return nil
}

// patience is how long a packet may wait for its first send: longer behind a
// keyframe, or one too large for the link to take in time would never get through.
func (sub *subscription) patience(now time.Duration) time.Duration {
	if sub.stream.isScreen() {
		return screenQueued
	}
	seconds := float64(sub.stream.recentKeyframe(now)) / sub.down.estimator.Estimate().BytesIn(time.Second)
	return min(maxQueued+time.Duration(seconds*float64(time.Second)), longestQueued)
}

// stale reports whether a packet is too old for a first send, also out of turn. The room's
// history forgets such a packet, but only after the first tick that follows a pause.
func (sub *subscription) stale(now time.Duration, p *history.Packet) bool {
	age := now - p.Born()
	return age > longestQueued && age > max(sub.down.peer.room.budget.MaxAge, sub.patience(now))
}

// start lets the stream flow if there is a place to start from: a keyframe, or the newest audio.
func (sub *subscription) start(now time.Duration) bool {
	s := sub.stream
	from := s.packets.End() - 1
	switch {
	case sub.role <= idle || s.video && sub.claim.early:
		return false
	case s.video && sub.hasKeyframe(now):
		from = s.keyframes.Newest()
	case s.video || from <= sub.brokenAt || !sub.mayStartAt(now, from) || !sub.decodes(from):
		return false
	}
	if sub.beforeWrap(from) && sub.mayWaitForWrap(now) {
		sub.brokenAt = from
		return false
	}
	if !sub.index.reach(from) {
		sub.down.peer.desync()
		return false
	}
	sub.flowing, sub.startedAt = true, now
	sub.skipTo(from)
	return true
}

// beforeWrap reports whether seq would be the subscriber's first packet, and too near the wrap for that.
func (sub *subscription) beforeWrap(seq int64) bool {
	return !sub.index.started() && nearWrap(seq, sub.stream.video)
}

func (sub *subscription) hasKeyframe(now time.Duration) bool {
	newest := sub.stream.keyframes.Newest()
	return newest > max(sub.brokenAt, sub.stream.brokenAt) && newest >= sub.repair.Next() && sub.mayStartAt(now, newest) && sub.decodes(newest)
}

// mayStartAt rules out a packet from before the peer joined: the same person's
// last connection may have had it, which would make this copy a resend.
// It also rules out one from while its publisher was hidden from the peer.
func (sub *subscription) mayStartAt(now time.Duration, seq int64) bool {
	packets, peer := &sub.stream.packets, sub.down.peer
	return sub.stream.sentWhileOn(seq) && packets.Has(seq) &&
		packets.At(seq).Born() >= max(now-freshKeyframe, peer.joinedAt, peer.unhiddenAt[sub.claim.from.config.ID])
}

// skipTo makes seq the next packet to forward.
func (sub *subscription) skipTo(seq int64) {
	sub.repair.SkipTo(seq)
	sub.index.startAt(sub.repair.Next())
}

// Break takes note that the subscriber will never have seq. That spoils every
// frame up to the next keyframe, so nothing more is spent on them.
func (sub *subscription) Break(now time.Duration, seq int64) {
	if sub.stream.keyframes.Has(seq) { // A later frame's break may have been known first.
		sub.keyframeLostAt = max(sub.keyframeLostAt, seq)
	}
	if !sub.stream.video || seq <= sub.brokenAt {
		return
	}
	sub.brokenAt = seq
	if !sub.flowing {
		return
	}
	sub.down.core.count(counter.ChainsBroken)
	if cure := sub.stream.keyframes.Newest(); cure > seq {
		sub.brokenAt = cure - 1
		sub.repair.Spoil(seq, cure)
		sub.skipTo(cure)
		return
	}
	sub.repair.Spoil(seq, sub.repair.Next())
	sub.stop(now)
	sub.watchPicture(now)
}

// stop ends the flow after the packets that have been sent.
func (sub *subscription) stop(now time.Duration) { sub.flowing, sub.stoppedAt = false, now }

// watchRepairs must follow whatever may make a repair due outside a tick.
func (sub *subscription) watchRepairs() { sub.down.dueAt = min(sub.down.dueAt, sub.repair.DueAt()) }

func (sub *subscription) upkeep(now time.Duration) {
	if sub.repair.Upkeep(); sub.role == withdrawn {
		return
	}
	if sub.stream.video {
		sub.refresh(now)
		sub.watchLag(now)
		sub.watchPicture(now)
	}
	sub.keepInStep(now)
}
