package media

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/media/keyframe"
)

// This file is all the evidence that a picture needs a keyframe. keyframe.Policy decides on it.

// luckyKeyframe is the bytes up to which one arrives whole every other time at the worst loss.
const luckyKeyframe = 5000

// watchPicture must follow whatever may leave a video stopped, and each upkeep.
func (sub *subscription) watchPicture(now time.Duration) {
	if !sub.stream.video || !sub.sought() || sub.flowing || sub.hasKeyframe(now) || !sub.decodes(sub.stream.packets.End()-1) {
		return
	}
	if sub.awaitsWindow() || sub.awaitsClearWay(now) || sub.awaitsSlowdown(now) {
		return
	}
	if end := sub.stream.packets.End(); end == 0 || !sub.beforeWrap(end-1) || !sub.mayWaitForWrap(now) {
		sub.need(now, keyframe.Need{Risk: keyframe.Certain, Stood: now - sub.stoppedAt, Again: sub.keyframeFailed()})
	}
}

// keyframeFailed reports whether the picture broke in a keyframe, so that the last try showed nothing.
func (sub *subscription) keyframeFailed() bool {
	keyframes := &sub.stream.keyframes
	return keyframes.Has(sub.brokenAt) || keyframes.Has(sub.keyframeLostAt) && sub.keyframeLostAt >= keyframes.Newest()
}

// watchOpening takes a picture that a newcomer has yet to see, at each upkeep.
func (sub *subscription) watchOpening(now time.Duration) {
	if sub.stream.costly() {
		return
	}
	up, down, maxAge := sub.stream.up.link, &sub.down.path, sub.down.peer.room.budget.MaxAge
	// A budget that cannot repair a keyframe leaves too few tries as well, but only a small one is worth trying on luck.
	tooFewTokens := sub.repair.OpensOnLuck() && sub.stream.keyframes.Bytes() < luckyKeyframe
	if keyframe.TooFewTries(down.Down.Share(), down.RTT(), maxAge) || keyframe.TooFewTries(up.Up.Share(), up.RTT(), maxAge) || tooFewTokens {
		sub.need(now, keyframe.Need{Risk: keyframe.Certain}) // Waiting to see each keyframe fail would halve the tries.
	}
}

// onKeyframeRequest takes the subscriber's own word, unless a keyframe has just gone to it.
// For a packet whose report was lost, that word and a NACK together are as good as a report.
func (sub *subscription) onKeyframeRequest(now time.Duration) {
	if sub.stuck(now) || sub.index.lostAfterRequest() {
		sub.down.peer.desync()
		return
	}
	newest := sub.stream.keyframes.Newest()
	if seq := sub.repair.Disputed(); sub.flowing && seq >= newest && seq > sub.brokenAt {
		sub.Break(now, seq)
		return
	}
	justSent := sub.stream.packets.Has(newest) && now-sub.stream.keyframes.At() < sub.down.peer.room.budget.MaxAge+hindsight
	if !sub.flowing || sub.frameUnderWay(now) || justSent && newest > sub.brokenAt && !sub.repair.OpeningFailed(now) {
		sub.down.core.count(counter.KeyframeRequestsLimited)
		return
	}
	sub.need(now, keyframe.Need{Risk: keyframe.Certain, Unconfirmed: true})
}

// Doubt takes the chance that the subscriber will never have a packet since the newest keyframe.
func (sub *subscription) Doubt(now time.Duration, risk float64) {
	if !sub.Patient() {
		sub.need(now, keyframe.Need{Risk: risk})
	} else if sub.awaitsFirstPage(now, risk) {
		sub.need(now, keyframe.Need{Risk: keyframe.Certain})
	}
}

func (sub *subscription) need(now time.Duration, need keyframe.Need) {
	d := sub.down
	if !sub.sought() || d.path.Dark() {
		return
	}
	if !d.peer.newcomer(now) {
		need.Viewer = sub.viewer
		need.Shared = slices.ContainsFunc(sub.stream.subscriptions, func(other *subscription) bool {
			return other != sub && other.heeded() && !other.flowing && !other.down.path.Dark()
		})
	}
	need.Rationed, need.Costly, need.Recorder = sub.rationed(now), sub.stream.costly(), d.peer.access.Recorder
	need.Covered = need.Rationed && !need.Costly && sub.Patient()
	switch sub.stream.need(now, need) {
	case keyframe.Granted:
		d.totals.KeyframeRequests++
	case keyframe.Refused:
		d.core.count(counter.KeyframeRequestsLimited)
	case keyframe.Needless:
	}
}

func (s *stream) need(now time.Duration, need keyframe.Need) keyframe.Answer {
	answer := s.requests.Weigh(now, need, s.viewers())
	s.up.dueAt = min(s.up.dueAt, s.requests.DueAt())
	return answer
}

// viewers is how many of the class would get a keyframe.
func (s *stream) viewers() (viewers int) {
	for _, sub := range s.subscriptions {
		if sub.heeded() {
			viewers++
		}
	}
	return viewers
}
