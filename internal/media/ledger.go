package media

import "time"

const (
	// ledgerSpan is how long a sent packet waits for its report.
	ledgerSpan = 1200 * ms
	// reportedSpan is how long it is kept after all, for word of a late arrival.
	reportedSpan = 400 * ms
	// What browsers assume before they have measured, and their usual reporting interval.
	initialRTT        = 100 * ms
	usualReportGap    = 62 * ms
	maxReportGap      = 250 * ms
	reportJitterSlack = 6 * ms
)

// ledger remembers recent sends by their transport-wide number.
type ledger struct {
	sends window[send]
	// unreported is the first number after all that reports have covered.
	unreported int64
	reportedAt time.Duration // zero until the first report
	reportGap  time.Duration
	rtt        time.Duration
	farLead    time.Duration // roughly, of the subscriber's clock
}

type send struct {
	at   time.Duration
	sub  *subscription // nil for padding
	seq  uint16
	size uint16 // on the link
	kind sendKind
	copy copySet
	// rushed says that it left close behind others; see dropMeter.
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
	if now-l.reportedAt < l.reportGap || l.unreported >= l.sends.end {
		return 0
	}
	if l.unreported < l.sends.first {
		return now - l.reportedAt
	}
	return min(now-l.sends.at(l.unreported).at-l.rtt, now-l.reportedAt) - l.reportGap - reportJitterSlack
}

func (l *ledger) forget(now time.Duration) {
	for ; l.sends.first < l.sends.end; l.sends.first++ {
		oldest := l.sends.at(l.sends.first)
		if age := now - oldest.at; age < reportedSpan || age < ledgerSpan && l.sends.first >= l.unreported {
			return
		}
		oldest.sub = nil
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
