package feedback

import "time"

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

// Trust is how far suspicions and overdue reports have proved right: full while at least
// half of those packets were lost, and at the start. Late feedback, as on a crowded uplink, soon earns none.
func (p *Path) Trust() float64 {
	const prior = 10
	return min(1, (2*p.suspicions.Sum()+prior)/(p.suspicions.Weight+prior))
}

// SuspectTail follows a report with News: it would have covered the next packets, had they
// arrived. queue is the present wait at the bottleneck.
func (p *Path) SuspectTail(now, queue time.Duration) {
	covered := now - p.RTT() + tailLead - queue
	for n := p.unreported; p.sends.Has(n) && p.sends.At(n).At < covered; n++ {
		p.suspect(now, p.sends.At(n))
	}
}

// SuspectNeighbours follows a NACK, for the resends that left around the lost send.
func (p *Path) SuspectNeighbours(now time.Duration, number uint16) {
	nacked := p.extend(number)
	if !p.sends.Has(nacked) || nacked < p.unreported {
		return
	}
	at := p.sends.At(nacked).At
	for _, step := range [...]int64{-1, 1} {
		for n := nacked + step; n >= p.unreported && p.sends.Has(n) && (p.sends.At(n).At-at).Abs() <= neighbourSpan; n += step {
			if s := p.sends.At(n); s.Kind == Resend {
				p.suspect(now, s)
			}
		}
	}
}

func (p *Path) suspect(now time.Duration, s *Send) {
	if !s.Is(suspected) && p.streams[s.Stream].OnSuspected(now, s) {
		s.Flags |= suspected
	}
}
