package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/media/history"
	"github.com/brightbay/brightrelay/internal/media/keyframe"
	"github.com/brightbay/brightrelay/internal/media/repair"
)

// freshKeyframe is the age up to which a subscriber starts on a keyframe that
// has already come, and needs no other.
const freshKeyframe = 300 * ms

// subscription is one stream as one subscriber gets it. It decides where the stream
// starts and stops. Its exported methods are what repair, allocate and feedback call back.
type subscription struct {
	// Each tick reads the first 64 bytes, which are one cache line.
	stream *stream
	// flowing is false until a place to start, and from a break until the next keyframe.
	flowing bool
	viewing viewing
	repair  repair.Track
	down    *downlink
	index   indexes

	sentPackets, sentOctets uint32

	claim     allocate.Claim
	brokenAt  int64 // the newest packet that the subscriber will never have
	stoppedAt time.Duration
	viewer    keyframe.Viewer
}

func (d *downlink) newSubscription(s *stream) *subscription {
	sub := &subscription{down: d, stream: s, viewer: s.requests.NewViewer()}
	sub.repair = d.repair.NewTrack(repair.Stream{Packets: &s.packets, Keyframes: &s.keyframes, Video: s.video, Numbered: d.numbers(sub)}, sub)
	return sub
}

// begin puts the subscription in the send loop.
func (sub *subscription) begin(now time.Duration) {
	s, d := sub.stream, sub.down
	sub.viewing, sub.brokenAt, sub.stoppedAt = shown, max(sub.brokenAt, s.brokenAt), now
	s.subscriptions = append(s.subscriptions, sub)
	d.subscriptions = append(d.subscriptions, sub)
	d.allocator.Add(&sub.claim, &s.source, sub)
	sub.claim.Follow(now)
	d.measureDemand(now)
	d.dueAt = 0
	sub.watchPicture(now)
}

func (sub *subscription) detach() {
	sub.stream.subscriptions = without(sub.stream.subscriptions, sub)
	sub.down.subscriptions = without(sub.down.subscriptions, sub)
	sub.down.allocator.Remove(&sub.claim)
}

func (sub *subscription) end() {
	sub.detach()
	sub.repair.Close()
}

// next returns the packet to forward next, or nil. It passes over those that the uplink lacks.
func (sub *subscription) next(now time.Duration) *history.Packet {
	if !sub.flowing && !sub.start(now) {
		return nil
	}
	packets := &sub.stream.packets
	for seq := sub.repair.Next(); seq < packets.End(); seq++ {
		if seq < packets.First() {
			sub.down.core.Counters[counter.DroppedQueued] += uint64(packets.First() - seq)
			sub.Break(now, packets.First()-1)
			sub.skipTo(packets.First())
			return sub.next(now)
		}
		switch p := packets.At(seq); {
		case p.State() != history.Held:
			sub.repair.Await()
		case now-p.Born() > maxQueued && now-p.Born() > sub.patience(now) || packets.Bytes(p) == nil:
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
	seconds := float64(sub.stream.recentKeyframe(now)) / sub.down.estimator.Estimate().BytesIn(time.Second)
	return min(maxQueued+time.Duration(seconds*float64(time.Second)), longestQueued)
}

// start lets the stream flow if there is a place to start from: a keyframe, or the newest audio.
func (sub *subscription) start(now time.Duration) bool {
	s := sub.stream
	from := s.packets.End() - 1
	switch {
	case sub.claim.Paused():
		return false
	case s.video && sub.hasKeyframe(now):
		from = s.keyframes.Newest()
	case s.video || from <= sub.brokenAt || !sub.mayStartAt(now, from):
		return false
	}
	if sub.beforeWrap(from) && now-sub.stoppedAt < maxWrapWait {
		sub.brokenAt = from
		return false
	}
	if !sub.index.reach(from) {
		sub.down.peer.desync()
		return false
	}
	sub.flowing = true
	sub.skipTo(from)
	return true
}

// beforeWrap reports whether seq would be the subscriber's first packet, and too near the wrap for that.
func (sub *subscription) beforeWrap(seq int64) bool {
	return !sub.index.started() && nearWrap(seq, sub.stream.video)
}

func (sub *subscription) hasKeyframe(now time.Duration) bool {
	newest := sub.stream.keyframes.Newest()
	return newest > max(sub.brokenAt, sub.stream.brokenAt) && newest >= sub.repair.Next() && sub.mayStartAt(now, newest)
}

// mayStartAt rules out a packet from before the peer joined: the same person's
// last connection may have had it, which would make this copy a resend.
func (sub *subscription) mayStartAt(now time.Duration, seq int64) bool {
	packets := &sub.stream.packets
	return packets.Has(seq) && packets.At(seq).Born() >= max(now-freshKeyframe, sub.down.peer.joinedAt)
}

// skipTo makes seq the next packet to forward.
func (sub *subscription) skipTo(seq int64) {
	sub.repair.SkipTo(seq)
	sub.index.startAt(sub.repair.Next())
}

// Break takes note that the subscriber will never have seq. That spoils every
// frame up to the next keyframe, so nothing more is spent on them.
func (sub *subscription) Break(now time.Duration, seq int64) {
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

func (sub *subscription) StoppedAt() time.Duration { return sub.stoppedAt }

func (sub *subscription) OnPaused(now time.Duration, paused bool) {
	if paused {
		sub.stop(now)
		sub.down.core.count(counter.StreamsPaused)
	}
	sub.watchPicture(now)
	sub.tellPaused(paused)
}

func (sub *subscription) tellPaused(paused bool) {
	sub.down.peer.config.Output.VideoPaused(sub.stream.up.peer, sub.stream.id, paused)
}

// watchRepairs must follow whatever may make a repair due outside a tick.
func (sub *subscription) watchRepairs() { sub.down.dueAt = min(sub.down.dueAt, sub.repair.DueAt()) }

func (sub *subscription) upkeep(now time.Duration) {
	sub.repair.Upkeep()
	if sub.flowing || !sub.stream.video {
		return
	}
	sub.watchPicture(now)
	sub.keepInStep(now)
}

// keepInStep sends a stopped stream's newest packet, if the subscriber's SRTP would otherwise lose count.
func (sub *subscription) keepInStep(now time.Duration) {
	packets := &sub.stream.packets
	newest := packets.End() - 1
	if !sub.index.behind(newest) || newest < sub.repair.Next() || !packets.Has(newest) {
		return
	}
	if packets.Bytes(packets.At(newest)) != nil && sub.index.reach(newest) {
		sub.skipTo(newest)
		sub.down.sendFirst(now, sub, newest)
		sub.repair.Spoil(newest, newest+1)
		sub.brokenAt = newest
		sub.watchRepairs()
	}
}
