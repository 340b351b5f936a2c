package media

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// keyframeTime is how soon a keyframe should be through, to leave a try at repair.
const keyframeTime = 300 * ms

// upkeep passes what each of the downlink's parts has learnt to the others.
func (d *downlink) upkeep(now time.Duration) {
	d.followMotion(now)
	d.watchSilence(now)
	d.path.Upkeep(now)
	d.estimator.Upkeep(now)
	d.repair.Upkeep(d.mediaBytes)
	d.watchOpenings(now)
	d.repair.KeepForMending(slices.ContainsFunc(d.subscriptions, func(sub *subscription) bool {
		return sub.flowing && sub.repair.MendsKeyframe(now)
	}))
	for _, c := range d.claims {
		c.upkeep(now)
	}
	d.measureDemand(now)
	d.backlog, d.overdue = d.longestWait(now)
	d.allocate(now)
}

// watchOpenings looks after the pictures that a newcomer has yet to see.
func (d *downlink) watchOpenings(now time.Duration) {
	d.opening = false
	largest, page := 0, false
	for _, sub := range d.subscriptions {
		s := sub.stream
		if !sub.repair.StillOpening(d.peer.newcomer(now)) || sub.role != chosen || !s.source.Sending() {
			continue
		}
		d.opening, largest = true, max(largest, s.keyframes.Bytes())
		page = page || s.isScreen()
		sub.watchOpening(now)
	}
	d.repair.KeepForKeyframe(largest)
	d.repair.KeepForPage(page)
}

func (d *downlink) measureDemand(now time.Duration) {
	d.repair.Demand, d.peakDemand, d.repair.PageDemand, d.repair.CarriesSmall = d.allocator.Demand(), 0, 0, false
	for _, sub := range d.subscriptions {
		if s := sub.stream; sub.role > idle && (sub.flowing || sub.role == chosen) {
			d.peakDemand += max(s.source.Demand(), unit.RateOf(s.recentKeyframe(now), keyframeTime))
			d.repair.PageDemand += s.pageRate()
			d.repair.CarriesSmall = d.repair.CarriesSmall || s.small && s.source.Sending()
		}
	}
	d.estimator.Expect(now, d.repair.Demand)
	d.reconsider()
}

// longestWait is the age of the oldest video that has not been sent. overdue leaves out what a screen may wait on a link that is large enough.
func (d *downlink) longestWait(now time.Duration) (waited, overdue time.Duration) {
	for _, sub := range d.subscriptions {
		if !sub.stream.video || sub.role != chosen {
			continue
		}
		wait := sub.waiting(now)
		if waited = max(waited, wait); sub.stream.isScreen() {
			wait -= screenBacklog
		}
		if !d.path.Windowed { // What waits for the window holds up nothing else, and the link may be back at any moment.
			overdue = max(overdue, wait)
		}
	}
	return waited, overdue
}

func (d *downlink) link() allocate.Link {
	e := &d.estimator
	usable := e.Estimate().Times(d.path.Down.Goodput())
	if e.Shared() { // Its pace leaves room for repair.
		usable = e.Estimate()
	}
	return allocate.Link{
		Estimate: e.Estimate(), Usable: usable, Shared: e.Shared(), Backlog: d.overdue,
		Outage: d.path.Outage(), Congested: e.Congested(), Rival: e.Steadfast(), Measured: d.path.EverReported(),
	}
}

func (d *downlink) allocate(now time.Duration) {
	d.watchJam(now)
	link := d.link()
	if d.allocator.Shed(now, link) {
		d.measureDemand(now)
	}
	d.raiseOrProbe(now, false)
	if d.path.Windowed {
		d.allocator.Limit()
	}
	d.allocator.ShareOut(link.Usable, d.fill())
	d.repair.SendMargin = d.core.sendMargin
	d.repair.Short, d.repair.Contested = d.allocator.Short(), d.estimator.Contested()
	d.repair.Thrifty = d.core.thrifty || d.core.rationed || d.crowded()
}

// raiseOrProbe raises a video if there is room for it, and otherwise looks for some. proven says that a probe has just passed.
func (d *downlink) raiseOrProbe(now time.Duration, proven bool) {
	link := d.link()
	link.Proven = proven
	d.reconsider()
	switch raised, needed := d.allocator.Raise(now, link); {
	case raised:
		d.measureDemand(now)
	case needed > 0 && d.path.Overdue() <= 0 && d.estimator.ProbeFor(now, needed*link.Estimate/link.Usable):
		d.allocator.OnProbe(now)
		d.dueAt = 0
	case d.allocator.Short() && !d.path.Windowed && d.path.Overdue() <= 0 && d.estimator.ProbeForReturn(now):
		d.dueAt = 0
	case !d.path.Windowed && d.path.Overdue() <= 0:
		if limit, forPages := d.unreachedLimit(now); limit > 0 && d.estimator.ProbePast(now, limit, forPages) {
			d.dueAt = 0
		}
	}
}

// unreachedLimit is the rate for whose sake publishers are held back, if what they send cannot show that the link has grown. Else it is zero.
func (d *downlink) unreachedLimit(now time.Duration) (limit unit.Rate, forPages bool) {
	holdsPages := func(sub *subscription) bool {
		return sub.stream.showsScreen() && sub.heeded() && sub.pageLimit(now) < screenLimit
	}
	switch {
	case slices.ContainsFunc(d.subscriptions, holdsPages):
		return d.estimator.Proven(now, d.repair.Demand), true // A probe under the load would hold the cameras back.
	case d.allocator.Slows() && d.estimator.Unreached(d.repair.Demand):
		return d.estimator.Estimate(), false
	}
	return 0, false
}
