package media

import "time"

// smallRatio is one under which a lossy link spends each token as it is earned. A picture
// that has yet to appear then needs some kept for it. With more, keeping any only makes
// frames late. journal/first-keyframe.md has the measurements.
const smallRatio = 0.4

// watchOpenings looks after the pictures that a newcomer has yet to see.
func (d *downlink) watchOpenings(now time.Duration) {
	d.openingTokens, d.opening = 0, false
	budget := &d.peer.room.budget
	for _, sub := range d.subscriptions {
		sub.opening = sub.opening && now-d.peer.joinedAt < newcomerFor && !sub.hasWholeKeyframe()
		s := sub.stream
		if !sub.opening || sub.paused != 0 || !s.sending {
			continue
		}
		d.opening = true
		if budget.Ratio < smallRatio {
			d.openingTokens = max(d.openingTokens, min(s.keyframeBytes, budget.BurstBytes/2))
		}
		// Waiting to see each keyframe fail would halve the tries.
		if pastRepair(d.loss.share, d.ledger.rtt, budget) || pastRepair(s.up.loss.share, s.up.peer.down.ledger.rtt, budget) {
			sub.askForKeyframe(now)
		}
	}
}

// pastRepair reports whether a link loses packets, and has time for too few tries to be sure of a keyframe.
func pastRepair(loss float64, rtt time.Duration, budget *Budget) bool {
	const enoughTries = 3
	return loss > leastLoss && enoughTries*rtt > budget.MaxAge
}

// opens reports whether a packet is of a keyframe that would make the picture appear.
func (sub *subscription) opens(seq int64) bool { return sub.opening && sub.stream.inKeyframe(seq) }

// keptFrom returns the tokens that a resend of this packet must leave, if others must leave the reserve.
func (sub *subscription) keptFrom(seq int64, reserve int) int {
	switch {
	case !sub.stream.video:
		return reserve
	case sub.opens(seq):
		return 0
	}
	return max(reserve, sub.down.openingTokens)
}

// hasWholeKeyframe reports whether the subscriber has all of a recent keyframe.
func (sub *subscription) hasWholeKeyframe() bool {
	s := sub.stream
	return sub.hasWhole(span{s.keyframe, s.keyframeEnd}) || sub.hasWhole(s.earlierKeyframes[0]) || sub.hasWhole(s.earlierKeyframes[1])
}

func (sub *subscription) hasWhole(keyframe span) bool {
	s := sub.stream
	for seq := keyframe.first; seq < keyframe.end; seq++ {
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
	return s.packets.has(keyframe.end) && s.packets.at(keyframe.end).state == held // or its end is still to come
}
