package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/wire"
)

// onFeedback takes a transport-wide report. Only the first word of a send counts
// as news; a later one can still confirm it.
func (d *downlink) onFeedback(now time.Duration, feedback wire.RTCP) {
	l := &d.ledger
	base, arrivals, ok := feedback.TransportFeedback(d.core.arrivals[:], now+l.farLead)
	first := wire.Extend(l.sends.end-1, base)
	end := first + int64(len(arrivals))
	if !ok || end > l.sends.end || end <= l.sends.first {
		d.core.count(DroppedFeedback)
		return
	}
	if l.reportedAt == 0 && len(arrivals) > 0 {
		l.farLead = arrivals[0].At - now
	}
	whole := first <= l.unreported
	for n := max(l.unreported, l.sends.first); n < first; n++ {
		d.onPassed(now, n)
	}
	newest, follows := time.Duration(0), first == l.unreported && d.lastArrived
	for n := max(first, l.sends.first); n < end; n++ {
		arrival, s := arrivals[n-first], l.sends.at(n)
		if n >= l.unreported {
			d.onNews(now, n, arrival, follows)
			if arrival.Received {
				newest = s.at
			}
		}
		if follows = arrival.Received; follows {
			d.confirmedAt = now
		}
		if follows && !s.arrived {
			s.arrived = true
			s.confirm()
		}
	}
	if end <= l.unreported {
		return
	}
	l.unreported, d.lastArrived = end, follows
	if newest != 0 {
		l.onReport(now, newest, whole)
		d.suspectTail(now)
		d.afterReport(now)
	}
}

// onNews takes the first word of a send.
func (d *downlink) onNews(now time.Duration, n int64, arrival wire.Arrival, follows bool) {
	s := d.ledger.sends.at(n)
	d.reportLoss.add(0, 1)
	d.estimator.onReported(s, arrival, follows)
	if s.suspected || now-s.at > d.ledger.patience() {
		d.suspicions.add(!arrival.Received, suspicionMemory)
	}
	if s.probe {
		d.prober.onReported(s, arrival)
	}
	if arrival.Received {
		d.loss.add(0, 1)
		return
	}
	if !d.silence.outage || d.silence.brief() { // A long outage says nothing of the link that comes back.
		d.loss.add(1, 0)
	}
	if seq, record := s.open(); record != nil {
		s.sub.onCopiesLost(now, seq, record, s.copy)
	}
}

// onPassed takes a send whose report was lost.
func (d *downlink) onPassed(now time.Duration, n int64) {
	s := d.ledger.sends.at(n)
	d.reportLoss.add(1, 0)
	switch seq, record := s.open(); {
	case record == nil:
	case s.sub.lastConfirmed == 0 && s.copy == firstCopy:
		// No NACK can name a packet before the first to arrive.
		s.sub.onCopiesLost(now, seq, record, s.copy)
	default:
		record.flying &^= s.copy
		record.unknown |= s.copy
		s.sub.needRepair(now, seq)
	}
}

// open returns the packet's record if this copy's fate is still open.
func (s *send) open() (int64, *delivery) {
	if s.sub == nil {
		return 0, nil
	}
	seq := wire.Extend(s.sub.deliveries.end-1, s.seq)
	if record := s.sub.delivery(seq); record != nil && record.state == sent && record.flying&s.copy != 0 {
		return seq, record
	}
	return 0, nil
}

func (s *send) confirm() {
	sub := s.sub
	if sub == nil {
		return
	}
	seq := wire.Extend(sub.deliveries.end-1, s.seq)
	if s.kind != wrappedResend {
		sub.lastConfirmed, sub.unheard = max(sub.lastConfirmed, seq), 0
	}
	if record := sub.delivery(seq); record != nil && record.last != 0 {
		record.state = delivered
	}
}
