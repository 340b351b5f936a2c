package media

import (
	"time"
)

const (
	// freshKeyframe is the age up to which a subscriber starts on a keyframe that
	// has already come, and needs no other.
	freshKeyframe = 300 * ms

	// A receiver that has had no packet of a stream takes SRTP's rollover count for
	// zero, so a stream must not start just before its numbers wrap: if the first
	// packets were lost, none of the rest would decrypt. Each margin is half a
	// second of the usual media, and a slower stream waits maxWrapWait at most.
	videoWrapMargin = 80
	audioWrapMargin = 25
	maxWrapWait     = time.Second
	// keepInStep is the most numbers that a stopped stream skips. A receiver loses
	// the rollover count after 32,768, so this gives eight tries.
	keepInStep = 4000
	// unheardReports is how many reports in a row may miss every packet of a stream
	// whose rollover count is in doubt: about two seconds.
	unheardReports = 30

	// One subscriber may cause a few keyframes in a row, and then one in two seconds.
	subscriberKeyframeBurst      = 4
	subscriberKeyframesPerSecond = 0.5
)

// pauseCause is a set of reasons not to send a video.
type pauseCause uint8

const (
	byLink pauseCause = 1 << iota // it does not fit
	byRoom                        // see VideoLimit
)

// subscription is one stream as one subscriber gets it.
type subscription struct {
	down   *downlink
	stream *stream
	// deliveries ends at the next packet to be forwarded.
	deliveries window[delivery]
	// flowing is false until a place to start, and from a break until the next keyframe.
	flowing  bool
	paused   pauseCause
	opening  bool // a newcomer's video, until a keyframe has arrived whole
	repairAt time.Duration
	settled  int64 // no delivery before this needs repair

	brokenAt     int64 // the newest packet that the subscriber will never have
	waitingSince time.Duration
	keyframes    allowance
	share        rate // what this subscriber has room for, or maxPublishLimit

	indexBase     int64 // the number whose SRTP index is zero
	lastSent      int64 // zero before the first
	lastConfirmed int64 // the newest to arrive under the stream's own SSRC
	unheard       int
	rtxIndex      uint64

	sentPackets, sentOctets uint32
}

func (d *downlink) subscribe(now time.Duration, s *stream) {
	sub := &subscription{down: d, stream: s, repairAt: never, brokenAt: s.brokenAt, waitingSince: now, share: maxPublishLimit}
	sub.opening = s.video
	s.subscriptions = append(s.subscriptions, sub)
	d.subscriptions = append(d.subscriptions, sub)
	sub.setPaused(now, byRoom, s.withheld)
	d.measureDemand(now)
	d.dueAt = 0
	if s.video && !sub.hasKeyframe(now) {
		sub.askForKeyframe(now)
	}
}

func (sub *subscription) end() {
	sub.stream.subscriptions = without(sub.stream.subscriptions, sub)
	sub.down.subscriptions = without(sub.down.subscriptions, sub)
	sub.deliveries = window[delivery]{} // Feedback still to come finds nothing.
}

// delivery returns the record of a packet, or nil if it is unknown or forgotten.
func (sub *subscription) delivery(seq int64) *delivery {
	if !sub.deliveries.has(seq) || !sub.stream.packets.has(seq) {
		return nil
	}
	return sub.deliveries.at(seq)
}

// next returns the packet to forward next, or nil. It passes over those that the uplink lacks.
func (sub *subscription) next(now time.Duration) *packet {
	if !sub.flowing && !sub.start(now) {
		return nil
	}
	s := sub.stream
	for seq := sub.deliveries.end; seq < s.packets.end; seq++ {
		if seq < s.packets.first {
			sub.down.core.Counters[DroppedQueued] += uint64(s.packets.first - seq)
			sub.breakAt(now, s.packets.first-1)
			sub.skipTo(s.packets.first)
			return sub.next(now)
		}
		switch p := s.packets.at(seq); {
		case p.state != held:
			sub.deliveries.push(delivery{state: awaited})
		case now-p.born > maxQueued && now-p.born > sub.patience(now) || s.bytes(p) == nil:
			sub.down.core.count(DroppedQueued)
			sub.deliveries.push(delivery{state: skipped})
			if s.video {
				sub.breakAt(now, seq)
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
	keyframe := float64(sub.stream.recentKeyframe(now)) / sub.down.estimator.estimate.bytesIn(time.Second)
	return min(maxQueued+time.Duration(keyframe*float64(time.Second)), longestQueued)
}

// start lets the stream flow if there is a place to start from: a keyframe, or the newest audio.
func (sub *subscription) start(now time.Duration) bool {
	s := sub.stream
	from := s.packets.end - 1
	switch {
	case sub.paused != 0:
		return false
	case s.video && sub.hasKeyframe(now):
		from = s.keyframe
	case s.video || from <= sub.brokenAt || !sub.mayStartAt(now, from):
		return false
	}
	if sub.lastSent == 0 && sub.nearWrap(from) && now-sub.waitingSince < maxWrapWait {
		sub.brokenAt = from
		return false
	}
	sub.flowing = true
	sub.skipTo(from)
	return true
}

func (sub *subscription) nearWrap(seq int64) bool {
	margin := int64(audioWrapMargin)
	if sub.stream.video {
		margin = videoWrapMargin
	}
	return seq&0xffff >= 1<<16-margin
}

func (sub *subscription) hasKeyframe(now time.Duration) bool {
	s := sub.stream
	return s.keyframe > max(sub.brokenAt, s.brokenAt) && s.keyframe >= sub.deliveries.end && sub.mayStartAt(now, s.keyframe)
}

// mayStartAt rules out a packet from before the peer joined: the same person's
// last connection may have had it, which would make this copy a resend.
func (sub *subscription) mayStartAt(now time.Duration, seq int64) bool {
	packets := &sub.stream.packets
	return packets.has(seq) && packets.at(seq).born >= max(now-freshKeyframe, sub.down.peer.joinedAt)
}

// skipTo makes seq the next packet to forward.
func (sub *subscription) skipTo(seq int64) {
	if sub.lastSent == 0 {
		sub.indexBase = max(seq, sub.deliveries.end) &^ 0xffff
	}
	if seq-sub.deliveries.end > minWindow {
		sub.deliveries.restart(seq)
	}
	for sub.deliveries.end < seq {
		sub.deliveries.push(delivery{state: skipped})
	}
}

// breakAt takes note that the subscriber will never have seq. That spoils every
// frame up to the next keyframe, so nothing more is spent on them.
func (sub *subscription) breakAt(now time.Duration, seq int64) {
	s := sub.stream
	if !s.video || seq <= sub.brokenAt {
		return
	}
	sub.brokenAt = seq
	if !sub.flowing {
		return
	}
	cured := s.keyframe > seq
	spoiledUntil := sub.deliveries.end
	if cured {
		spoiledUntil = min(spoiledUntil, s.keyframe)
		sub.brokenAt = s.keyframe - 1
	}
	for n := max(seq, sub.deliveries.first); n < spoiledUntil; n++ {
		sub.deliveries.at(n).state = skipped
	}
	sub.down.core.count(ChainsBroken)
	if cured {
		sub.skipTo(s.keyframe)
		return
	}
	sub.stop(now)
	sub.askForKeyframe(now)
}

// stop ends the flow after the packets that have been sent.
func (sub *subscription) stop(now time.Duration) {
	sub.flowing, sub.waitingSince = false, now
}

func (sub *subscription) askForKeyframe(now time.Duration) {
	up, d := sub.stream.up, sub.down
	if sub.paused != 0 || d.silence.dark() {
		return
	}
	newcomer := now-d.peer.joinedAt < newcomerFor
	up.keyframes.newcomerWants = up.keyframes.newcomerWants || newcomer
	switch {
	case up.keyframes.wanted:
	case newcomer || sub.keyframes.take(now, 1, subscriberKeyframesPerSecond, subscriberKeyframeBurst-1):
		d.totals.KeyframeRequests++
		up.wantKeyframe(now)
	default:
		d.core.count(KeyframeRequestsLimited)
	}
}

// onLateArrival queues a packet that the uplink has repaired. It is a first send, and spends no token.
func (sub *subscription) onLateArrival(now time.Duration, seq int64) {
	if record := sub.delivery(seq); record != nil && record.state == awaited {
		record.state, record.overtaken = queued, true
		sub.needRepair(now, seq)
	}
}

func (sub *subscription) upkeep(now time.Duration) {
	s := sub.stream
	sub.deliveries.first = min(max(sub.deliveries.first, s.packets.first), sub.deliveries.end)
	if sub.flowing || !s.video {
		return
	}
	newest := s.packets.end - 1
	if !sub.hasKeyframe(now) && (sub.lastSent != 0 || !sub.nearWrap(newest) || now-sub.waitingSince > maxWrapWait) {
		sub.askForKeyframe(now)
	}
	behind := sub.lastSent != 0 && newest-sub.lastSent >= keepInStep
	if behind && newest >= sub.deliveries.end && s.packets.has(newest) && s.bytes(s.packets.at(newest)) != nil {
		sub.skipTo(newest)
		sub.down.forward(now, sub)
		sub.deliveries.at(newest).state, sub.brokenAt = skipped, newest
	}
}

// inStep reports whether the receiver is sure to have the stream's rollover count right.
func (sub *subscription) inStep() bool {
	if sub.lastConfirmed == 0 {
		return sub.lastSent-sub.indexBase < 1<<16
	}
	return sub.lastSent-sub.lastConfirmed < 1<<15
}
