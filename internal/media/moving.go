package media

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/media/bwe"
	"github.com/brightbay/brightrelay/internal/media/repair"
	"github.com/brightbay/brightrelay/internal/media/unit"
	"github.com/brightbay/brightrelay/internal/track"
)

// On a link whose rate moves, every estimate is out of date. So a camera gets its cover, and on a restless link the large
// encoding waits in the relay for a window. Only sound and the cover then meet the link's queue. journal/moving-links.md has the gains.

const (
	// windowedFill is the part of a restless downlink that publishers are asked to fill. Video that waits lowers that, to leastFill of it.
	windowedFill, leastFill = 0.7, 0.2
	// windowGain is the most that a window lets through, over the media's rate. With none, frames wait on a link that has room.
	windowGain = 1.2
	// lossyFill is what a lossy link leaves of its window and its margins. A repair behind a queue is past the age limit.
	lossyFill = 0.7
	// longestStall is the silence after which a restless link counts as down, like any other.
	longestStall = 4 * time.Second
)

// motion is that of the peer's worse direction. A radio's two mostly move together, and reports share the uplink's fate.
func (p *Peer) motion() bwe.Motion { return max(p.down.estimator.Motion(), p.up.estimator.Motion()) }

// covers reports whether the view should have the small encoding beside the large one. The viewer asks for that on a lossy path.
func (c *claim) covers(view allocate.View, adaptive bool) bool {
	moves := max(c.down.peer.motion(), c.from.motion()) >= bwe.Moved || c.down.repair.Contested
	return view.Low != nil && (c.asksCover || moves && adaptive && c.id == track.Camera && c.subscriptions[0].inClass())
}

// followMotion starts and ends the covers and the window, at each upkeep.
func (d *downlink) followMotion(now time.Duration) {
	for _, c := range d.claims {
		view := c.view
		view.Covered = c.covers(view, c.adaptive)
		c.setView(now, view, c.adaptive)
	}
	d.path.Windowed = d.peer.motion() == bwe.Restless && d.estimator.MayWindow(repair.Bursty(d.path.Down.Share())) && d.path.Reports() && d.path.Overdue() < longestStall &&
		slices.ContainsFunc(d.subscriptions, (*subscription).mayWait) && !slices.ContainsFunc(d.subscriptions, (*subscription).isUncovered)
}

func (sub *subscription) isCovered() bool {
	return sub.stream.isLargeCamera() && sub.claim.view.Covered
}

// mayWait is false on a lower rung. A window that holds nothing back would only free the small encoding of its pace and its ladder.
func (sub *subscription) mayWait() bool {
	return sub.isCovered() && sub.claim.Rung() == allocate.Top
}

// isUncovered reports a screen or a small tile. It would pass the window, and needs the pace and the ladder to hold it back.
func (sub *subscription) isUncovered() bool {
	return sub.stream.video && sub.stream.source.Sending() && sub.claim.viewed() && !sub.claim.view.Covered
}

// awaitsWindow reports whether the subscription's packets, new or resent, must wait for the next report.
func (sub *subscription) awaitsWindow() bool {
	d := sub.down
	return d.orders.clogged && sub.stream.video || d.path.Windowed && sub.isCovered() && d.path.WindowFull(d.windowRate(), d.estimator.EmptyRTT())
}

// forgoesInsurance reports a stream whose blind copies would only lengthen a restless link's next queue. Sound has copies of its own.
func (sub *subscription) forgoesInsurance() bool {
	return sub.down.path.Windowed && (!sub.stream.video || sub.isCovered())
}

// spared is the part of a restless link that is used, given its loss.
func spared(loss float64) unit.Rate {
	if repair.Bursty(loss) {
		return lossyFill
	}
	return 1
}

// windowRate follows the media on a link that is much faster, whose own rate would let far too much into its next fall.
// A lossy link needs some of that room for repair.
func (d *downlink) windowRate() unit.Rate {
	if repair.Bursty(d.path.Down.Share()) {
		return d.estimator.Estimate() * lossyFill
	}
	return min(d.estimator.Estimate(), d.peakDemand*windowGain)
}

// fill is the part of a short link that publishers are asked to fill.
func (d *downlink) fill() unit.Rate {
	if !d.path.Windowed {
		return d.estimator.Fill()
	}
	return windowedFill * spared(d.path.Down.Share()) * unit.Rate(max(leastFill, 1-float64(d.backlog)/float64(longestQueued)))
}

// ownLimit is the most video that the uplink itself has room for.
func (u *uplink) ownLimit(now time.Duration) unit.Rate {
	limit := u.estimator.ForVideo(u.link.Up.Share())
	if !u.sendsVideo() || slices.ContainsFunc(u.videos, (*stream).showsScreen) { // A screen is silent between pages, and has limits of its own.
		return limit
	}
	return u.estimator.WithMargin(limit, allocate.UsualVideo, spared(u.link.Up.Share()), now-u.heardAt)
}

// queues reports sound or a large camera on a restless uplink that has a queue. Their resends and keyframes would only hold up the cover.
func (s *stream) queues() bool {
	e := &s.up.estimator
	return e.Motion() == bwe.Restless && e.Overflows() && (!s.video || s.isLargeCamera() && s.up.needs.Has(s.id, 1))
}
