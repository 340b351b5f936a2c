package media

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/media/bwe"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// A connection's first keyframe is made before its publisher has a limit, and leaves at 2.5 times the limit that then
// comes. What overflows the uplink is repaired too late to be repaired again on the way down, and holds up the next keyframe.
const (
	// openingScreenLimit leaves room beside a first page for its resends, on the usual uplink of 4 Mbit/s.
	openingScreenLimit = 1200 * unit.Kbps
	// openingBacklog is the longest that a camera's missing packets may take on a thin uplink. A keyframe made for its limit takes less.
	openingBacklog = 400 * ms
)

// opening reports whether the stream is a newcomer's large video, which some viewer has yet to see.
func (s *stream) opening(now time.Duration) bool {
	unseen := func(sub *subscription) bool { return sub.heeded() && sub.repair.Opening() }
	return s.video && !s.small && s.up.peer.newcomer(now) && (s.keyframes.Newest() == 0 || slices.ContainsFunc(s.subscriptions, unseen))
}

// openingLimit is the limit under which a video's first keyframes do not overflow the uplink.
func (s *stream) openingLimit(now time.Duration) unit.Rate {
	switch estimate := s.up.estimator.Estimate(); {
	case !s.opening(now):
	case s.showsScreen():
		return openingScreenLimit
	case !s.isScreen() && !s.off && estimate < thinUplink:
		return max(estimate/bwe.PublisherPace, bwe.MinPublish)
	}
	return allocate.Unlimited
}

// dropOpeningBacklog gives up a camera's first frames if it is quicker to ask for a keyframe than for their missing packets.
func (s *stream) dropOpeningBacklog(now time.Duration) {
	if s.gaps.Missing() > 0 && !s.isScreen() && s.costly() && s.up.peer.newcomer(now) &&
		float64(s.gaps.MissingBytes()) > s.up.estimator.Link().BytesIn(openingBacklog) {
		s.broke(now, s.gaps.Oldest())
	}
}

// awaitsFirstPage reports whether a keyframe is worth asking for on this risk, though it is a screen's.
// A resume has time for three pages, if none waits to be sure that the last has failed.
func (sub *subscription) awaitsFirstPage(now time.Duration, risk float64) bool {
	const leastRisk = 0.3
	return risk > leastRisk && sub.stream.isScreen() && sub.repair.Opening() && sub.stream.opening(now)
}
