package link

import (
	"sync/atomic"
	"time"
)

// span is a stretch of the measured time.
type span struct{ from, to time.Duration }

func (s span) contains(t time.Duration) bool { return t >= s.from && t < s.to }

type change struct {
	at     time.Duration
	config Config
}

// plan is what a scenario's events do to one Link. The link plays it as packets
// come, so nothing has to visit every link when an event is due. Its methods do
// nothing on a nil plan, and need the link's lock.
type plan struct {
	origin  *atomic.Int64 // when the measured time starts; forever until that is known
	changes []change      // those still to come, in order
	outages []span
	rivals  []rival
	load    *loadMeter // on shared links only
}

// dropIdlePlan spares most links a look at it for each packet.
func (l *Link) dropIdlePlan() {
	if p := l.plan; len(p.changes)+len(p.outages)+len(p.rivals) == 0 {
		l.plan = nil
	}
}

func (p *plan) measured(now time.Duration) time.Duration {
	return now - time.Duration(p.origin.Load())
}

// advance applies the changes, and sends the rivals' packets, that are due by now.
func (p *plan) advance(l *Link, now time.Duration) {
	if p == nil || len(p.changes)+len(p.rivals) == 0 {
		return
	}
	origin := time.Duration(p.origin.Load())
	for {
		next, first := Never, rival(nil)
		for _, r := range p.rivals {
			if at := r.next(); at < next {
				next, first = at, r
			}
		}
		switch {
		case len(p.changes) > 0 && p.changes[0].at <= min(next, now-origin):
			p.changes[0].config.TraceFrom = origin
			l.set(p.changes[0].config)
			p.changes = p.changes[1:]
		case next <= now-origin:
			left, fits := l.queue.enter(&l.config, origin+next, mtu)
			p.meter(origin+next, mtu, l.config.Bps, false, false)
			first.sent(next, left-origin, fits && !p.dark(left))
		default:
			return
		}
	}
}

func (p *plan) dark(at time.Duration) bool {
	if p == nil {
		return false
	}
	for _, outage := range p.outages {
		if outage.contains(p.measured(at)) {
			return true
		}
	}
	return false
}

// meter records an offered packet. Only the calls' own packets count towards drops.
func (p *plan) meter(now time.Duration, size int, bps float64, own, dropped bool) {
	if p != nil && p.load != nil {
		p.load.add(p.measured(now), size, bps, own, dropped)
	}
}
