package bwe

import "time"

const (
	// A deep delay is a longer route once it has stayed within one part in routeSpread for routeAfter,
	// with runs of loss under routeLoss above the link's own. A queue stays level only while it overflows.
	routeSpread = 10
	routeAfter  = 2 * time.Second
	routeLoss   = 0.03
)

// route notices a path that has grown in steps too small to pass for a jump. Only one that has grown in both
// directions counts: a crowd can hold the queue of its downlink level. See journal/bugs/longer-route.md.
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

// watchRoute takes such a delay for the link's own, and gives back the estimate that a rival would have left.
func (e *Estimator) watchRoute(now time.Duration, sender Sender) {
	queue := e.delay.queue
	wayBack := sender.LastRTT - sender.LeastRTT - queue
	if longer := e.route.observe(now, queue, e.delay.deep && wayBack > queue/2 && e.crowd.runs.Mean < e.crowd.chance+routeLoss); longer > 0 {
		e.delay.lengthen(longer)
		e.limit(now, max(e.estimate, e.rival.most*firstShare))
	}
}
