package media

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/wire"
)

const (
	// probeLength is long against jitter. A probe far above the estimate is cut short,
	// so that if it fails, the queue that it leaves in front of audio is probeQueue at most.
	probeLength = 80 * ms
	probeQueue  = 60 * ms
	// maxProbeGain is how far above the estimate one probe goes.
	maxProbeGain = 3
	// minProbe puts enough packets in a probe to measure.
	minProbe = 400 * kbps
	// probeGap is the least rest after a failed probe. As much again is added at
	// random, so that subscribers behind one link do not probe together.
	probeGap = 300 * ms
	// probePassed is the share of its rate at which a probe must arrive.
	probePassed = 0.85
)

// prober tests a link with padding when the media cannot: while video is paused,
// or when it is too thin ever to fill the pacer.
type prober struct {
	nextAt time.Duration
	ran    bool
	probe
}

type probe struct {
	target rate
	length time.Duration
	endsAt time.Duration // zero if none is under way

	// What has been reported of it.
	bytes       int
	first, last time.Duration // arrivals
	count       int
}

func (p *probe) sending(now time.Duration) bool { return now < p.endsAt }

func (d *downlink) startProbe(now time.Duration, wanted rate) {
	p, e := &d.prober, &d.estimator
	underWay := p.endsAt != 0 && now < p.endsAt+ledgerSpan
	queued := e.delay.queue > congestedQueue/2 && e.rival.floor == 0
	if underWay || queued || now < p.nextAt || d.silence.overdue > 0 {
		return
	}
	target := max(min(wanted, e.estimate*maxProbeGain), minProbe)
	length := time.Duration(min(float64(probeLength), float64(probeQueue)*float64(e.estimate/max(target-e.estimate, 1))))
	p.probe, p.ran = probe{target: target, length: length, endsAt: now + length}, true
	d.dueAt = 0
}

// checkFirstGuess probes once if the media has turned out far thinner than the
// estimate assumed. Or the first burst of repairs would go at an untested rate.
// Media that stops after longer has tested it, and those who saw it stop would all probe together.
func (d *downlink) checkFirstGuess(now time.Duration) {
	e := &d.estimator
	if d.prober.ran || e.limitedAt != 0 || d.ledger.reportedAt == 0 || e.estimate <= 2*maxGain*d.demand {
		return
	}
	if slices.ContainsFunc(d.subscriptions, func(sub *subscription) bool { return sub.stream.young() }) {
		d.startProbe(now, d.demand*maxGain)
	}
}

// sendProbe fills what the pacer has left with padding.
func (d *downlink) sendProbe(now time.Duration) {
	if !d.prober.sending(now) {
		return
	}
	d.dueAt = now
	for _, sub := range d.subscriptions {
		for sub.stream.video && d.pacer.credit.left > 0 {
			d.sendPadding(now, sub)
		}
	}
}

func (p *probe) onReported(s *send, arrival wire.Arrival) {
	if !arrival.Received || s.kind == repeated {
		return
	}
	if p.count++; p.count == 1 {
		p.first = arrival.At
	} else {
		p.bytes += int(s.size)
	}
	p.last = arrival.At
}

// concludeProbe judges a probe once reports have covered all of it.
func (d *downlink) concludeProbe(now time.Duration) {
	p, l, e := &d.prober, &d.ledger, &d.estimator
	if p.endsAt == 0 || p.sending(now) || l.sends.has(l.unreported) && l.sends.at(l.unreported).probe {
		return
	}
	p.endsAt = 0
	span := p.last - p.first
	if span < p.length/2 {
		return // Too much was lost to tell.
	}
	arrived := rateOf(p.bytes, span).times(1 / (1 - min(d.loss.share, maxRepairShare)))
	if arrived >= p.target*probePassed && e.delay.queue < congestedQueue {
		e.estimate = max(e.estimate, min(p.target, arrived))
		d.resumeOrProbe(now)
		return
	}
	if stretched := span > p.length+congestedQueue/2; stretched && arrived < e.estimate {
		e.rival.yield(arrived)
		e.limit(now, arrived)
	}
	p.nextAt = now + probeGap + d.core.upTo(probeGap)
}
