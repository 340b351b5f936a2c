package media

import (
	"slices"
	"time"
)

// A watcher, such as an observer or a recorder, gets its repairs and its rung like any viewer. But the class
// must not pay for its link: it has no say in a publisher's rate, and little in its keyframes. See journal/permissions.md.

// Watchers counts the peers that are.
func (r *Room) Watchers() (n int) {
	for _, p := range r.peers {
		if p.access.Watcher {
			n++
		}
	}
	return n
}

// inClass reports whether the subscriber is no watcher.
func (sub *subscription) inClass() bool { return !sub.down.peer.access.Watcher }

// heeded reports whether the publisher adapts to this subscriber.
func (sub *subscription) heeded() bool { return sub.sought() && sub.inClass() }

// rationed reports whether the class would pay for a keyframe of this subscriber's. After a takeover everyone needs one.
func (sub *subscription) rationed(now time.Duration) bool {
	return !sub.inClass() && sub.stream.viewers() > 0 && !sub.stream.up.peer.newcomer(now)
}

// onlyPicture reports a subscriber who is held to this encoding, and may be unable to play the larger.
func (sub *subscription) onlyPicture() bool {
	return !sub.down.peer.config.PlaysAV1 && sub.claim.view.Top == &sub.stream.source
}

// crowdsOut reports whether a small encoding, sent for a watcher, would take from the large one that the class gets.
func (s *stream) crowdsOut() bool {
	return s.small && ThinUplink(int(max(s.up.estimator.Link(), s.up.estimator.Estimate()))) > 0 &&
		slices.ContainsFunc(s.up.videos, func(large *stream) bool { return large.id == s.id && !large.small && large.viewers() > 0 })
}
