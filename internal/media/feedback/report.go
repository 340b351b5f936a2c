package feedback

import (
	"cmp"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// Observer hears the first word of every send, in order. follows says that the one before it arrived.
type Observer interface {
	OnReported(s *Send, arrival wire.Arrival, follows bool)
}

// Outcome is what a report brought.
type Outcome uint8

// The outcomes.
const (
	Invalid Outcome = iota // it is malformed, or about numbers that are not known
	NoNews
	News // of an arrival
)

// Read takes a transport-wide report. Only the first word of a send counts as news; a
// later one can still confirm it. A report of more numbers than scratch holds is Invalid.
func (p *Path) Read(now time.Duration, report wire.RTCP, scratch []wire.Arrival, observer Observer) Outcome {
	base, arrivals, ok := report.TransportFeedback(scratch, now+p.farLead)
	first := p.extend(base)
	end := first + int64(len(arrivals))
	if !ok || end > p.sends.End() || end <= min(p.sends.First(), p.unreported) {
		return Invalid
	}
	if p.reportedAt == 0 && len(arrivals) > 0 {
		p.farLead = arrivals[0].At - now
	}
	if end <= p.sends.First() {
		p.onTooLate(now, end)
		return NoNews
	}
	whole := first <= p.unreported
	p.noteReport(now, report.FeedbackCount(), first)
	for n := max(p.unreported, p.sends.First()); n < first; n++ {
		p.Feedback.Add(1, 0)
		p.LostAt = now
		s := p.sends.At(n)
		p.streams[s.Stream].OnReportLost(now, s)
	}
	newest, follows := time.Duration(0), first == p.unreported && p.lastArrived
	for n := max(first, p.sends.First()); n < end; n++ {
		arrival, s := arrivals[n-first], p.sends.At(n)
		if n >= p.unreported {
			if arrival.Received || !p.Reorders() {
				observer.OnReported(s, arrival, follows)
			}
			if p.onNews(now, s, arrival.Received); arrival.Received {
				newest = s.At
			}
		}
		if follows = arrival.Received; follows {
			p.confirm(now, s)
		}
	}
	if end <= p.unreported {
		return NoNews
	}
	p.unreported, p.lastArrived = end, follows
	if newest == 0 {
		return NoNews
	}
	p.learnTiming(now, newest, whole)
	return News
}

// onTooLate takes the first word of sends that are forgotten. It shows a subscriber who
// does report, from behind a queue, so the link turns dark and stays so until that has drained.
func (p *Path) onTooLate(now time.Duration, end int64) {
	p.unreported, p.reportedAt, p.silence.heardAt = end, cmp.Or(p.reportedAt, now), unit.Never
	p.confirmedAt, p.lastRTT = now, longestWait
}

// onNews takes the first word of a send.
func (p *Path) onNews(now time.Duration, s *Send, received bool) {
	p.Feedback.Add(0, 1)
	if s.Is(suspected) || now-s.At > p.Patience() {
		p.suspicions.Count(!received, suspicionMemory)
	}
	if received {
		p.Down.Add(0, 1)
		return
	}
	p.LostAt = now
	if (!p.silence.outage || p.silence.brief()) && !p.Overflows { // A long outage says nothing of the link that comes back.
		p.Down.Add(1, 0)
		p.noteMissed(s)
	}
	p.streams[s.Stream].OnLost(now, s)
}

func (p *Path) confirm(now time.Duration, s *Send) {
	if p.confirmedAt = now; s.Is(missed) {
		p.noteOvertaken(s)
	}
	p.asking.answered = p.asking.answered || s.Is(Asks)
	if !s.Is(arrived) {
		s.Flags |= arrived
		p.streams[s.Stream].OnArrived(s)
	}
}
