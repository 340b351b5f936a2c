package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/bwe"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	// unreportedGain is the pace, over the media rate, for a subscriber who reports no arrivals.
	unreportedGain = 1.5
	// leastCarefulPace keeps audio and its repair from taking all of a pace that follows thin media.
	leastCarefulPace = 350 * unit.Kbps
	// warnedPace carries audio and a small encoding, with their repair, on a link that may have fallen.
	warnedPace = 400 * unit.Kbps
)

// orders are all that the send loop knows of the estimator. They are worked out again
// after a report, an upkeep or a change of the demand, and when they run out: journal/dense-core.md.
type orders struct {
	until   time.Duration
	pace    unit.Rate
	probing bool // the pace is to be filled, with padding if need be
	clogged bool // no video is sent
	gathers bool // the link is good enough for a run to wait
}

// reconsider must follow whatever may change the orders.
func (d *downlink) reconsider() { d.orders.until = 0 }

func (d *downlink) ordersAt(now time.Duration) *orders {
	if now >= d.orders.until {
		d.renewOrders(now)
	}
	return &d.orders
}

func (d *downlink) renewOrders(now time.Duration) {
	d.orders = orders{
		until:   d.estimator.NextChange(now),
		pace:    d.pace(now),
		probing: d.estimator.Probing(now),
		clogged: d.estimator.Clogged(now),
		gathers: d.path.Down.Expected() < gatherLoss && !d.path.Gentle() && !d.estimator.LimitedLately(now),
	}
	if d.orders.gathers && d.path.Reports() && !d.orders.probing && !d.estimator.Warned(now) {
		d.orders.pace = max(d.orders.pace, d.estimator.FramePace(now))
	}
}

func (d *downlink) pace(now time.Duration) unit.Rate {
	pace := d.estimator.Pace()
	if d.path.Windowed { // Each frame is then a train that measures the link.
		pace *= bwe.PublisherPace
	}
	if d.repair.CarriesSmall {
		pace = max(pace, d.estimator.PaceBesideNewRival(now))
	}
	switch {
	case d.estimator.Warned(now):
		return min(pace, warnedPace)
	case d.estimator.Probing(now):
		return d.estimator.ProbePace()
	case !d.path.Reports():
		return min(pace, max(max(d.peakDemand, d.repair.PageDemand)*unreportedGain, leastCarefulPace))
	case d.path.Gentle():
		return min(pace, max(d.path.GentlePace(max(d.peakDemand, d.repair.PageDemand)), leastCarefulPace))
	}
	return pace
}
