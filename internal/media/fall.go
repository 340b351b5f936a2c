package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/track"
)

// When a link suddenly shrinks, what was made for its old rate overflows it, and an encoder takes about a
// second to slow down. Meanwhile the link is left to the sound and the small encoding, and the large
// one starts again from a keyframe that fits. journal/swinging-links.md has what each rule gains.
const (
	// fallenBacklog is the longest that a camera's missing packets may take on an uplink that has just shrunk.
	fallenBacklog = 200 * ms
	// A covered viewer's keyframe waits up to slowsWithin for its publisher to slow down. After a fall it
	// waits slowsAfter at least: an encoder first drops frames, and would still make it at the old quality.
	slowsAfter, slowsWithin = 600 * ms, 1500 * ms
)

func (s *stream) isLargeCamera() bool { return s.id == track.Camera && !s.small }

// detectFall tells a publisher at once that its uplink has shrunk, and warns its downlink.
func (u *uplink) detectFall(now time.Duration) {
	if p := u.peer; u.estimator.DetectFall(now) {
		p.down.estimator.Warn(now)
		p.down.reconsider()
		p.sendReports(now)
	}
}

// floods reports whether the stream is overflowing its uplink, so that its resends would only push out the small encoding.
func (s *stream) floods(now time.Duration) bool {
	return s.isLargeCamera() && s.up.estimator.Flooded(now)
}

// dropFallenBacklog gives up a large camera's frames that were made for an uplink's old rate. Their resends would fill it for seconds.
func (s *stream) dropFallenBacklog(now time.Duration) {
	up := &s.up.estimator
	if !s.isLargeCamera() || s.gaps.Missing() == 0 || !up.Fallen(now) {
		return
	}
	spoiled := s.brokenAt > s.keyframes.Newest() && up.Overflows()
	if spoiled || float64(s.gaps.MissingBytes()) > up.Estimate().BytesIn(fallenBacklog) {
		s.broke(now, s.gaps.Abandon(&s.packets, s.packets.End()))
	}
}

// awaitsDrain reports whether a covered camera's keyframe would meet the queue of its uplink's fall.
func (s *stream) awaitsDrain(now time.Duration) bool {
	up := &s.up.estimator
	return up.Fallen(now) && (up.Flooded(now) || up.Overflows()) && s.isLargeCamera() && s.up.needs&track.CoverOnly != 0
}

// onFall slows the cameras that a downlink carries without waiting for an upkeep, and stops those that are covered.
func (d *downlink) onFall(now time.Duration) {
	d.allocator.OnFall(d.link().Usable)
	for _, sub := range d.subscriptions {
		s := sub.stream
		if !s.isLargeCamera() || !sub.flowing {
			continue
		}
		s.up.peer.sendReports(now)
		if sub.claim.AwaitsSlowdown() {
			sub.Break(now, s.packets.End()-1)
			sub.repair.Spoil(0, sub.repair.Next())
		}
	}
}

// awaitsSlowdown reports whether a keyframe would still be made for a rate that the viewer's link no longer has.
func (sub *subscription) awaitsSlowdown(now time.Duration) bool {
	waited := now - sub.stoppedAt
	if !sub.stream.isLargeCamera() || waited >= slowsWithin {
		return false
	}
	return sub.stoppedAt == sub.down.estimator.FellAt() && sub.claim.view.Covered && waited < slowsAfter || sub.claim.AwaitsSlowdown()
}
