package media

import (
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

// prober tests for room while video is paused, when nothing else would show it.
type prober struct {
	target rate
	length time.Duration
	endsAt time.Duration // zero if no probe is under way
	nextAt time.Duration

	// What has been reported of the probe.
	bytes       int
	first, last time.Duration // arrivals
	count       int
}

func (p *prober) sending(now time.Duration) bool { return now < p.endsAt }

func (d *downlink) startProbe(now time.Duration, wanted rate) {
	p := &d.prober
	if p.endsAt != 0 && now > p.endsAt+ledgerSpan {
		p.endsAt = 0
	}
	if p.endsAt != 0 || now < p.nextAt || d.silence.overdue > 0 || d.estimator.delay.queue > congestedQueue/2 && d.estimator.rival.floor == 0 {
		return
	}
	estimate := d.estimator.estimate
	target := max(min(wanted, estimate*maxProbeGain), minProbe)
	length := time.Duration(min(float64(probeLength), float64(probeQueue)*float64(estimate/max(target-estimate, 1))))
	*p = prober{target: target, length: length, endsAt: now + length}
	d.dueAt = 0
}

// probe fills what the pacer has left with padding.
func (d *downlink) probe(now time.Duration) {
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

func (p *prober) onReported(s *send, arrival wire.Arrival) {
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
	arrived := rateOf(p.bytes, span).times(1 / (1 - min(d.loss.share, policedLoss)))
	if arrived >= p.target*probePassed && e.delay.queue < congestedQueue {
		e.estimate = max(e.estimate, min(p.target, arrived))
		d.allocate(now)
		return
	}
	if arrived < p.target/2 && e.rival.floor != 0 {
		e.rival.yield(arrived)
		e.limit(now, min(e.estimate, arrived))
	}
	p.nextAt = now + probeGap + d.core.upTo(probeGap)
}
