package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/wire"
)

// A receiver cannot name a loss until the burst is over, and never NACKs a lost
// resend. The relay infers both sooner, from what feedback leaves out.
const (
	// tailLead offsets the wait for a report's timer that the round trip includes.
	tailLead = 3 * ms
	// neighbourSpan is how close to a lost packet others probably shared its burst.
	neighbourSpan = 16 * ms
	// suspicionMemory is in packets: a few bursts' worth.
	suspicionMemory = 100
)

// suspicions counts how often a suspected or overdue packet was really lost. Late
// feedback, as on a crowded uplink, soon earns no trust.
type suspicions struct{ lossTally }

// trust is full while at least half have been lost, and at the start.
func (s *suspicions) trust() float64 {
	const prior = 10
	return min(1, (2*s.lost+prior)/(s.all+prior))
}

// suspectTail follows a report: it would have covered these packets, had they arrived.
func (d *downlink) suspectTail(now time.Duration) {
	l := &d.ledger
	covered := now - l.rtt + tailLead - d.estimator.delay.queue
	for n := l.unreported; l.sends.has(n) && l.sends.at(n).at < covered; n++ {
		l.sends.at(n).suspect(now)
	}
}

// suspectNeighbours follows a NACK, for the resends that left around the lost send.
func (d *downlink) suspectNeighbours(now time.Duration, transportSeq uint16) {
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
