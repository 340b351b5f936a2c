package media

import (
	"cmp"
	"time"

	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/media/repair"
	"github.com/brightbay/brightrelay/internal/media/unit"
	"github.com/brightbay/brightrelay/internal/track"
)

// A screen is pages on a low mean. Its keyframe costs as much as a page, and its text then takes
// seconds to turn sharp again. So the relay waits for a screen's packets, where it would give up a
// camera's and ask for a keyframe. journal/slides.md has what each rule gains.
const (
	// screenAskFor is how long its publisher is asked for a packet. Chromium keeps one for 3 s.
	screenAskFor = 2500 * ms
	// screenQueued is how long a packet may wait for its first send: a page of 150 kB on 300 kbit/s.
	screenQueued = 4 * time.Second
	// screenBacklog is the part of that wait which is no sign of a link that is too small.
	screenBacklog = screenQueued - time.Second
	// screenAhead is the most by which its backlog holds up other videos.
	screenAhead = 150 * ms
	// screenLimit is the most that someone who shares one is told to send: the service's 1.5 Mbit/s with
	// its headers. A browser sends a page at 2.5 times its limit, and what comes faster than a link can
	// take it overflows the uplink, or spends its time for repair in the relay's queue.
	screenLimit = 1650 * unit.Kbps
)

// slowKeyframe is the time on an uplink from which a camera's keyframe is no quick cure either. It then tends to overflow the link, and provoke another.
const slowKeyframe = 200 * ms

func (s *stream) isScreen() bool { return s.id == track.Screen }

// worthWaiting is how long a missing packet is waited for because a keyframe would be no quick cure, or zero.
func (s *stream) worthWaiting() time.Duration {
	switch {
	case s.isScreen():
		return screenAskFor
	case float64(s.keyframes.Bytes()) > s.up.estimator.Link().BytesIn(slowKeyframe):
		return longestQueued
	}
	return 0
}

// followPage takes note of each packet of a screen that is held.
func (s *stream) followPage(now time.Duration) {
	if !s.midFrame && s.gaps.Missing() == 0 {
		s.partialSince = 0
		return
	}
	s.partialSince = cmp.Or(s.partialSince, now)
	s.up.dueAt = min(s.up.dueAt, now+repair.RestAfter)
}

// dropSpoiled stops asking for the rest of a broken chain, which would only hold up the keyframe that cures it.
func (s *stream) dropSpoiled(now time.Duration) {
	end := s.packets.End()
	if cure := s.keyframes.Newest(); cure > s.brokenAt {
		end = cure
	}
	s.broke(now, s.gaps.Abandon(&s.packets, end))
}

// keyframeUnderWay reports whether the keyframe that was asked for may be among the packets that a screen still lacks.
func (s *stream) keyframeUnderWay(now time.Duration) bool {
	return s.partialSince != 0 && s.requests.Unanswered(now, screenAskFor)
}

// lag is how long a viewer has had to wait for the rest of a frame, or zero.
func (sub *subscription) lag(now time.Duration) time.Duration {
	lag := sub.waiting(now)
	if s := sub.stream; s.partialSince != 0 && now-s.packets.AdvancedAt() < screenAskFor {
		lag = max(lag, now-s.partialSince)
	}
	return lag
}

// watchPage takes note, at each upkeep, of a viewer who stalls for a page.
func (sub *subscription) watchPage(now time.Duration) {
	if sub.stream.isScreen() && sub.lag(now) > keyframeTime {
		sub.behindAt = now
	}
}

// pageUnderWay reports whether a viewer who asks for a keyframe may only have been waiting for a page, behind which it would queue.
func (sub *subscription) pageUnderWay(now time.Duration) bool {
	return sub.stream.isScreen() && (sub.lag(now) > 0 || now-sub.behindAt < maxQueued)
}

// waiting is the age of the next packet to send, or zero.
func (sub *subscription) waiting(now time.Duration) time.Duration {
	if sub.flowing {
		if p := sub.next(now); p != nil {
			return now - p.Born()
		}
	}
	return 0
}

// turn is the time of birth by which a packet takes its turn.
func (sub *subscription) turn(now, born time.Duration) time.Duration {
	if sub.stream.isScreen() {
		return max(born, now-screenAhead)
	}
	return born - sub.repair.Lead()
}

// screenCap is the limit of a publisher for its screen's sake.
func (u *uplink) screenCap() unit.Rate {
	for _, s := range u.videos {
		if s.isScreen() && s.source.Sending() {
			return screenLimit
		}
	}
	return allocate.Unlimited
}
