package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/wire"
)

const (
	// ledgerSpan is how long a sent packet waits for its report.
	ledgerSpan = 1200 * ms
	// What browsers assume before they have measured, and their usual reporting interval.
	initialRTT        = 100 * ms
	usualReportGap    = 62 * ms
	maxReportGap      = 250 * ms
	reportJitterSlack = 14 * ms
)

// ledger remembers recent sends by their transport-wide number.
type ledger struct {
	sends window[send]
	// unreported is the first number after all that reports have covered.
	unreported int64
	reportedAt time.Duration // zero until the first report
	reportGap  time.Duration
	rtt        time.Duration
}

type send struct {
	at   time.Duration
	sub  *subscription // nil for padding
	seq  uint16
	size uint16 // on the link
	kind sendKind
	copy copySet
	// rushed says that it left close behind others; see policing.
	rushed    bool
	probe     bool
	suspected bool
	arrived   bool
}

type sendKind uint8

const (
	firstSend sendKind = iota
	wrappedResend
	// repeated marks a first send that was sent again under the same number, so
	// that its arrival time says nothing of the delay.
	repeated
	padding
)

// patience is how long word of a packet takes when no report is lost.
func (l *ledger) patience() time.Duration { return l.rtt + l.reportGap + reportJitterSlack }

// overdue is how much longer than patience the oldest unreported packet has waited.
func (l *ledger) overdue(now time.Duration) time.Duration {
	if l.unreported >= l.sends.end {
		return 0
	}
	if l.unreported < l.sends.first {
		return now - l.reportedAt
	}
	return min(now-l.sends.at(l.unreported).at-l.rtt, now-l.reportedAt) - l.reportGap - reportJitterSlack
}

func (l *ledger) forgetBefore(t time.Duration) {
	for l.sends.first < l.sends.end && l.sends.at(l.sends.first).at < t {
		l.sends.at(l.sends.first).sub = nil
		l.sends.first++
	}
}

// onReport learns the round trip from a report whose newest packet left at sentAt.
// whole says that no report was lost before it.
func (l *ledger) onReport(now, sentAt time.Duration, whole bool) {
	// A sample includes the wait for the report's timer, so low ones are believed sooner.
	switch sample := max(now-sentAt, ms); {
	case l.reportedAt == 0:
		l.rtt = sample
	case sample < l.rtt:
		l.rtt += (sample - l.rtt) / 4
	default:
		l.rtt += (sample - l.rtt) / 16
	}
	if whole && l.reportedAt != 0 {
		l.reportGap += (min(now-l.reportedAt, 2*l.reportGap+reportJitterSlack, maxReportGap) - l.reportGap) / 8
	}
	l.reportedAt = now
}

func (d *downlink) onFeedback(now time.Duration, feedback wire.RTCP) {
	l := &d.ledger
	base, arrivals, ok := feedback.TransportFeedback(d.core.arrivals[:])
	first := wire.Extend(l.sends.end-1, base)
	end := first + int64(len(arrivals))
	if !ok || end > l.sends.end || end <= l.sends.first {
		d.core.count(DroppedFeedback)
		return
	}
	whole := first <= l.unreported
	for n := max(l.unreported, l.sends.first); n < first; n++ {
		d.onPassed(now, n)
	}
	newest, follows := time.Duration(0), false
	for n := max(first, l.sends.first); n < end; n++ {
		arrival, s := arrivals[n-first], l.sends.at(n)
		if n >= l.unreported {
			d.onNews(now, n, arrival, follows || n == l.unreported && n == first && d.lastArrived)
			if arrival.Received {
				newest = s.at
			}
		}
		if follows = arrival.Received; follows && !s.arrived {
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
		d.inferTailLoss(now)
		d.afterReport(now)
	}
}

const tailMargin = 18 * ms

// inferTailLoss takes the packets that a report would have covered, had they
// arrived. A receiver cannot name them until the burst of loss is over.
func (d *downlink) inferTailLoss(now time.Duration) {
	l := &d.ledger
	for n := l.unreported; l.sends.has(n) && l.sends.at(n).at < now-l.rtt-tailMargin+20*ms-d.estimator.delay.queue; n++ {
		l.sends.at(n).suspect(now)
	}
}

const (
	neighbourSpan = 18 * ms
)

// inferNeighbours takes a NACKed send, number n. What left just before and after it
// was probably caught by the same burst, and no NACK names a lost resend.
func (d *downlink) inferNeighbours(now time.Duration, transportSeq uint16) {
	l := &d.ledger
	nacked := wire.Extend(l.sends.end-1, transportSeq)
	if !l.sends.has(nacked) || nacked < l.unreported {
		return
	}
	at := l.sends.at(nacked).at
	for _, step := range [...]int64{-1, 1} {
		for n := nacked + step; n >= l.unreported && l.sends.has(n) && (l.sends.at(n).at-at).Abs() <= neighbourSpan; n += step {
			if s := l.sends.at(n); s.copy > firstCopy {
				s.suspect(now)
			}
		}
	}
}

func (s *send) suspect(now time.Duration) {
	if s.suspected {
		return
	}
	if seq, record := s.open(); record != nil {
		s.suspected = true
		record.suspected |= s.copy
		s.sub.needRepair(now, seq)
	}
}

// onNews takes the first word of a send.
func (d *downlink) onNews(now time.Duration, n int64, arrival wire.Arrival, follows bool) {
	s := d.ledger.sends.at(n)
	d.estimator.onReported(s, arrival, follows)
	if s.suspected || now-s.at > d.ledger.patience() {
		d.suspicions.add(!arrival.Received, 100)
	}
	if s.probe {
		d.prober.onReported(s, arrival)
	}
	if arrival.Received {
		d.loss.add(0, 1)
		return
	}
	d.loss.add(1, 0)
	if seq, record := s.open(); record != nil {
		s.sub.onCopyLost(now, seq, record, s.copy)
	}
}

// onPassed takes a send whose report was lost.
func (d *downlink) onPassed(now time.Duration, n int64) {
	s := d.ledger.sends.at(n)
	switch seq, record := s.open(); {
	case record == nil:
	case s.sub.lastConfirmed == 0 && s.copy == firstCopy:
		// No NACK can name a packet before the first to arrive.
		s.sub.onCopyLost(now, seq, record, s.copy)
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
