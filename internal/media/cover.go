package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/allocate"
)

// While a viewer has the small encoding to show, a stall of the large one is no freeze. So the relay
// waits for repairs, and asks for a large keyframe only when the chain is known to be broken.
// journal/cover-rules.md has what each rule gains.

// coveredAskFor is how long a publisher is asked for a packet of a covered encoding. One that
// comes after the age limit is forwarded once, and never resent.
const coveredAskFor = 700 * ms

// leastAskFor is the same for any video. A shorter age limit binds only resends to viewers, and a
// packet that the uplink lacks would break the picture for all of them, also on clean links.
const leastAskFor = 400 * ms

// Patient reports whether the subscriber would rather wait for a repair than have a keyframe on a guess.
func (sub *subscription) Patient() bool {
	c := sub.claim
	return sub.stream.costly() || c.view.Covered && c.Rung() == allocate.Top && !sub.stream.small && c.view.Low.Sending()
}

// patient reports whether every viewer is.
func (s *stream) patient() bool {
	for _, sub := range s.subscriptions {
		if sub.heeded() && !sub.Patient() {
			return false
		}
	}
	return s.viewers() > 0
}

// askFor is the age up to which the publisher is asked for a missing packet.
func (s *stream) askFor() time.Duration {
	maxAge := s.up.peer.room.budget.MaxAge
	if s.costly() {
		return max(maxAge, costlyAskFor)
	}
	if s.video && s.patient() {
		return max(maxAge, coveredAskFor)
	}
	if s.video {
		return max(maxAge, leastAskFor)
	}
	return maxAge
}
