package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// keyframeTime is how soon a keyframe should be through, to leave a try at repair.
const keyframeTime = 300 * ms

// upkeep passes what each of the downlink's parts has learnt to the others.
func (d *downlink) upkeep(now time.Duration) {
	d.watchSilence(now)
	d.path.Upkeep(now)
	d.repair.Upkeep(d.totals.MediaBytes)
	d.watchOpenings(now)
	for _, sub := range d.subscriptions {
		sub.upkeep(now)
	}
	for _, sub := range d.unshown {
		if sub.repair.Upkeep(); sub.viewing == hidden {
			sub.keepInStep(now)
		}
	}
	d.measureDemand(now)
	d.backlog = d.longestWait(now)
	d.allocate(now)
}

// watchOpenings looks after the pictures that a newcomer has yet to see.
func (d *downlink) watchOpenings(now time.Duration) {
	d.opening = false
	largest := 0
	for _, sub := range d.subscriptions {
		s := sub.stream
		if !sub.repair.StillOpening(d.peer.newcomer(now)) || sub.claim.Paused() || !s.source.Sending() {
			continue
		}
		d.opening, largest = true, max(largest, s.keyframes.Bytes())
		sub.watchOpening(now)
	}
	d.repair.KeepForKeyframe(largest)
}

func (d *downlink) measureDemand(now time.Duration) {
	d.repair.Demand, d.peakDemand = d.allocator.Demand(), 0
	for _, sub := range d.subscriptions {
		if s := sub.stream; !sub.claim.Paused() {
			d.peakDemand += max(s.source.Demand(), unit.RateOf(s.recentKeyframe(now), keyframeTime))
		}
	}
	d.estimator.Expect(now, d.repair.Demand)
}

// longestWait is the age of the oldest video that has not been sent.
func (d *downlink) longestWait(now time.Duration) time.Duration {
	var waited time.Duration
	for _, sub := range d.subscriptions {
		if sub.stream.video && sub.flowing && sub.next(now) != nil {
			waited = max(waited, now-sub.next(now).Born())
		}
	}
	return waited
}

func (d *downlink) link() allocate.Link {
	e := &d.estimator
	return allocate.Link{
		Estimate: e.Estimate(), Usable: e.Estimate().Times(d.path.Down.Goodput()), Demand: d.repair.Demand, Backlog: d.backlog,
		Outage: d.path.Outage(), Congested: e.Congested(), Rival: e.HasRival(), Measured: d.path.Reports(),
	}
}

func (d *downlink) allocate(now time.Duration) {
	link := d.link()
	if d.allocator.Shed(now, link) {
		d.measureDemand(now)
	}
	d.resumeOrProbe(now)
	d.allocator.ShareOut(link.Usable)
	d.repair.Short = d.allocator.Short()
}

// resumeOrProbe resumes a paused video if there is room for it, and otherwise looks for some.
func (d *downlink) resumeOrProbe(now time.Duration) {
	link := d.link()
	switch resumed, waiting, needed := d.allocator.Resume(now, link); {
	case resumed:
		d.measureDemand(now)
	case waiting && d.path.Overdue() <= 0 && d.estimator.ProbeFor(now, needed*link.Estimate/link.Usable):
		d.dueAt = 0
	}
}
