package media

import (
	"cmp"
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

// Some keyframes are no quick cure. A screen's is as large as a page, and its text then takes seconds to
// turn sharp again. A camera's overflows a thin uplink, which would provoke the next. So the relay waits
// for such a video's packets, and asks for a keyframe only when its chain is known to be broken.
// journal/slides.md has what each rule gains.
const (
	// thinUplink takes 200 ms over a camera's keyframe at 720p.
	thinUplink = 1200 * unit.Kbps
	// costlyAskFor is how long the publisher is asked for a packet. Chromium keeps one for 3 s.
	costlyAskFor = 2500 * ms
)

// costly reports whether the stream is such a video.
func (s *stream) costly() bool {
	up := &s.up.estimator // Under thin media, jitter can make an ample link's rate look low, but brings no queue to lower the estimate.
	return s.isScreen() || s.video && max(up.Link(), up.Estimate()) < thinUplink
}

// followFrame takes note of each packet that is held.
func (s *stream) followFrame(now time.Duration) {
	if s.midFrame || s.gaps.Missing() > 0 {
		s.partialSince = cmp.Or(s.partialSince, now)
	} else {
		s.partialSince = 0
	}
}

// dropSpoiled stops asking for the rest of a broken chain, which would only hold up the keyframe that cures it.
func (s *stream) dropSpoiled(now time.Duration) {
	end := s.packets.End()
	if cure := s.keyframes.Newest(); cure > s.brokenAt {
		end = cure
	}
	s.broke(now, s.gaps.Abandon(&s.packets, end))
}

// keyframeUnderWay reports whether a costly keyframe that was asked for may be among the packets that are still to come.
func (s *stream) keyframeUnderWay(now time.Duration) bool {
	return s.costly() && s.partialSince != 0 && s.requests.Unanswered(now, costlyAskFor)
}

// lag is how long a viewer has had to wait for the rest of a frame, or zero.
func (sub *subscription) lag(now time.Duration) time.Duration {
	lag := sub.waiting(now)
	if s := sub.stream; s.partialSince != 0 && now-s.packets.AdvancedAt() < costlyAskFor {
		lag = max(lag, now-s.partialSince)
	}
	return lag
}

// watchLag takes note, at each upkeep, of a viewer who stalls for a large frame.
func (sub *subscription) watchLag(now time.Duration) {
	if sub.stream.costly() && sub.lag(now) > keyframeTime {
		sub.behindAt = now
	}
}

// frameUnderWay reports whether a viewer who asks for a costly keyframe may only have
// been waiting for a large frame, behind which it would queue.
func (sub *subscription) frameUnderWay(now time.Duration) bool {
	return sub.stream.costly() && (sub.lag(now) > 0 || now-sub.behindAt < maxQueued)
}
