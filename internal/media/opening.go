package media

import "time"

// smallRatio is one under which a lossy link spends each token as it is earned. A picture
// that has yet to appear then needs some kept for it. With more, keeping any only makes
// frames late. journal/first-keyframe.md has the measurements.
const smallRatio = 0.4

// watchOpenings sets the tokens that are kept for the first keyframes of a newcomer.
func (d *downlink) watchOpenings(now time.Duration) {
	d.openingTokens = 0
	budget := &d.peer.room.budget
	for _, sub := range d.subscriptions {
		sub.opening = sub.opening && now-d.peer.joinedAt < newcomerFor && !sub.hasWholeKeyframe()
		if sub.opening && sub.paused == 0 && budget.Ratio < smallRatio {
			d.openingTokens = max(d.openingTokens, min(sub.stream.keyframeBytes, budget.BurstBytes/2))
		}
	}
}

// keptFrom returns the tokens that a resend of this packet must leave.
func (sub *subscription) keptFrom(seq int64) int {
	if s := sub.stream; !s.video || sub.opening && s.inKeyframe(seq) {
		return 0
	}
	return sub.down.openingTokens
}

// hasWholeKeyframe reports whether the subscriber has all of the newest keyframe.
func (sub *subscription) hasWholeKeyframe() bool {
	s := sub.stream
	for seq := s.keyframe; seq < s.keyframeEnd; seq++ {
		record := sub.delivery(seq)
		if record == nil {
			return false
		}
		// Its report was lost, but a NACK would have come.
		unmissed := record.state == sent && record.flying == 0 && sub.down.trustsNACKs()
		if record.state != delivered && !unmissed {
			return false
		}
	}
	return s.packets.has(s.keyframeEnd) && s.packets.at(s.keyframeEnd).state == held // or its end is still to come
}
