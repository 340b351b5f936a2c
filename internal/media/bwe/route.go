package bwe

import (
	"slices"
	"time"
)

const (
	// A deep delay is a longer route once it has stayed within one part in routeSpread for routeAfter,
	// with runs of loss under routeLoss above the link's own. A queue stays level only while it overflows.
	routeSpread = 10
	routeAfter  = 2 * time.Second
	routeLoss   = 0.03
	// On the way down alone, the least delays of floorSpans seconds in a row must also be within
	// floorSpread of each other, beyond the jitter.
	floorSpans  = 8
	floorSpread = 3 * ms
)

// route notices a path that has grown in steps too small to pass for a jump. See journal/bugs/longer-route.md.
type route struct{ since, least, most time.Duration }

// observe follows a report, and returns by how much the route has just been found to be longer.
func (r *route) observe(now, queue time.Duration, plausible bool) time.Duration {
	r.least, r.most = min(r.least, queue), max(r.most, queue)
	if !plausible || r.most-r.least > r.least/routeSpread {
		*r = route{now, queue, queue}
	}
	if now-r.since < routeAfter {
		return 0
	}
	return r.least
}

// delayFloor tells a route from the queue that a crowd holds full. No packet is quicker than its route, so the least
// delay of each second is the same. A full queue has its bound above, and dips by chance.
type delayFloor struct {
	least [floorSpans]time.Duration
	spans int
	since time.Duration
}

// add takes a packet's delay, with the offset between the clocks in it.
func (f *delayFloor) add(sent, delay time.Duration) {
	if f.spans == 0 || sent-f.since >= time.Second {
		f.spans, f.since = f.spans+1, sent
		f.least[f.spans%floorSpans] = delay
	}
	f.least[f.spans%floorSpans] = min(f.least[f.spans%floorSpans], delay)
}

func (f *delayFloor) level(jitter time.Duration) bool {
	return f.spans >= floorSpans && slices.Max(f.least[:])-slices.Min(f.least[:]) < floorSpread+jitter
}

// watchRoute takes such a delay for the link's own, and gives back the estimate that a rival would have left.
func (e *Estimator) watchRoute(now time.Duration, sender Sender) {
	queue := e.delay.queue
	if !e.delay.deep {
		e.delayFloor = delayFloor{}
	}
	plausible := e.delay.deep && !e.rival.loses(routeLoss)
	bothWays := sender.LastRTT-sender.LeastRTT-queue > queue/2 // A crowd's queue is on the way down alone.
	longer := e.route.observe(now, queue, plausible && bothWays)
	if plausible && e.delayFloor.level(e.delay.quick.jitter) {
		longer = e.delay.least
	}
	if longer > 0 {
		e.delayFloor = delayFloor{}
		e.delay.lengthen(longer)
		e.limit(now, max(e.estimate, e.rival.most*firstShare), byRoute)
	}
}
