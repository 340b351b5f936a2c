package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/media/bwe"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// A packet's age runs while it waits in the relay, and past the age limit one loss breaks the picture. It does not
// run at the publisher. So for a viewer whose link is both thin and lossy, a page must do its waiting there.
// journal/slides.md has what that gains and costs.
const (
	// leastPage is more than any frame that only sharpens a page.
	leastPage = 25_000
	// stillScreen is more than a pointer takes, and less than what moves under the lowest limit.
	stillScreen = 200 * unit.Kbps
	// usualPage is the bytes of a page of text at 1080p in VP8, and pageLoss the loss that hits one such page in five.
	usualPage, pageLoss = 150_000, 0.002
	// A link is thin if such a page takes thinPage. On a wider one, a lower limit costs VP8 0.4 dB and saves few keyframes.
	thinPage = 600 * ms
	// A low limit blurs VP8 for everyone. So it holds only for a keyframe that follows one which
	// failed, unless the screen's own pages take hopelessPage, and would nearly always break.
	hopelessPage = time.Second
	// repairSlack is the time that a repair needs beyond word of the loss, for a burst of it and a second try.
	repairSlack = 100 * ms
	// leastScreenLimit is as far as one viewer may lower the limit. A usual page then takes 1.6 s.
	leastScreenLimit = 300 * unit.Kbps
	// A keyframe for such a viewer waits up to drainsWithin for their link's queue, and up to passesWithin for a page.
	drainsWithin, passesWithin = 500 * ms, 2 * time.Second
)

// pages follows a screen's large frames.
type pages struct {
	timestamp   uint32
	frame, last int           // bytes of the newest frame so far, and of the last page before it
	uplink      unit.Rate     // as the last page proved it, or zero
	at          time.Duration // when a page was last arriving
	// awaited says that it is AV1 and has turned sharp, so that a low limit would only slow its next page.
	awaited bool
}

// followPages takes each packet of a screen, and whether it is the newest.
func (s *stream) followPages(now time.Duration, h wire.RTP, size int, newest bool) {
	p := &s.pages
	if p.frame == 0 { // Its first page is leaving at a pace that no limit has set.
		s.up.peer.tellLimit(now)
	}
	if h.Timestamp != p.timestamp {
		if !newest {
			return
		}
		if p.frame >= leastPage {
			p.last, p.uplink = p.frame, s.up.estimator.Proven()
		}
		p.timestamp, p.frame = h.Timestamp, 0
	}
	if p.frame += size; p.frame > leastPage/4 && newest { // It is taken for one before it is sure to be.
		p.at = now
	}
	if h.Marker {
		p.awaited = h.PayloadType == codec.AV1.PayloadType && s.source.Rate() < stillScreen
	}
}

// bytes is what the next page is taken to have.
func (p *pages) bytes() int { return max(p.last, p.frame) }

// uplinkPageLimit is the limit under which the next page does not overflow its publisher's uplink. That would
// take the sound with it, and the resends would make the page twice as slow.
func (s *stream) uplinkPageLimit() unit.Rate {
	if !s.pages.awaited || s.pages.uplink == 0 {
		return allocate.Unlimited
	}
	// A browser shares its limit evenly, so a camera keeps its rate only under twice that.
	return max(s.pages.uplink/bwe.PublisherPace, leastScreenLimit+2*s.beside())
}

// beside is the rate of the publisher's other videos.
func (s *stream) beside() (rate unit.Rate) {
	for _, other := range s.up.videos {
		if other != s {
			rate += other.source.Demand()
		}
	}
	return rate
}

// pageLimit is the limit under which a page reaches the relay so slowly that this link can repair it.
func (sub *subscription) pageLimit(now time.Duration) unit.Rate {
	d, s := sub.down, sub.stream
	link := d.estimator.Proven(now, 0)
	if d.path.Down.Expected() < pageLoss || link == 0 {
		return allocate.Unlimited
	}
	room := link * bwe.FillShare
	for _, other := range d.subscriptions {
		if other != sub && other.role > idle {
			room -= other.stream.source.Demand()
		}
	}
	onLink := func(bytes int) time.Duration {
		return time.Duration(float64(bytes) / max(room, bwe.MinPublish).BytesIn(time.Second) * float64(time.Second))
	}
	page, mayWait := s.pages.bytes(), max(0, d.peer.room.budget.MaxAge-d.path.Patience()-repairSlack)
	switch retrying := s.keyframes.Has(sub.brokenAt) && (!sub.flowing || sub.repair.Next() <= s.keyframes.Spans()[0].End); {
	case s.pages.awaited && !retrying: // It costs such a screen no sharpness.
	case onLink(usualPage) <= thinPage || !retrying && onLink(page) <= hopelessPage:
		return allocate.Unlimited
	default:
		page = usualPage
	}
	if onLink(page) <= mayWait {
		return allocate.Unlimited
	}
	if sub.waiting(now)+d.estimator.Queue() > mayWait { // The link has less room than was reckoned.
		return leastScreenLimit
	}
	pace := unit.RateOf(page, onLink(page)-mayWait) + s.beside() // They share the publisher's pace.
	return max(pace/bwe.PublisherPace, leastScreenLimit)
}

// missesPage reports a page under way that the subscriber cannot use. The sooner it has left the publisher, the sooner a keyframe can.
func (sub *subscription) missesPage(now time.Duration) bool {
	return !sub.flowing && sub.stream.midFrame && now-sub.stream.pages.at < unit.Upkeep
}

// awaitsClearWay reports whether a slow keyframe would fail if it were asked for now. Behind a page, a browser speeds
// up to empty its queue, and the lower limit takes an upkeep to be back. Behind the link's queue, it would age here.
func (sub *subscription) awaitsClearWay(now time.Duration) bool {
	waited := now - sub.stoppedAt
	if !sub.stream.isScreen() || waited > passesWithin {
		return false
	}
	if sub.down.repair.Congested && !sub.down.estimator.HasRival() && waited < drainsWithin {
		return true
	}
	return now-sub.stream.pages.at < unit.Upkeep && sub.pageLimit(now) != allocate.Unlimited
}

// pageOverflows reports a queue that a page has probably filled, as the first does on a thin link. Taken
// for the link's own, its losses would fill the link with insurance while the next keyframe needs it.
func (d *downlink) pageOverflows() bool {
	const fullQueue = 60 * ms
	return d.repair.PageDemand > 0 && d.estimator.Queue() > fullQueue && !d.estimator.HasRival()
}
