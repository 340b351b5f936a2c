package feedback

import "time"

// A report gives a packet that was overtaken as lost, and the next one gives its arrival.

// missMemory is how many missed packets are judged together: a second's worth on a link that reorders heavily.
const missMemory = 32

// latestBy is how far behind its neighbours an overtaken packet is expected at most.
const latestBy = 150 * ms

// reordering counts the packets that reports have lately missed, and those of them that came after all.
type reordering struct {
	missed, overtaken float64
	lastReport        uint8
}

// Reorders reports a link on which most packets that a report misses still come. A miss is then no evidence of loss.
func (p *Path) Reorders() bool { return 2*p.reordering.overtaken > p.reordering.missed }

// OftenOvertakes reports a link on which enough of the misses still come to distort a count of them.
func (p *Path) OftenOvertakes() bool { return 8*p.reordering.overtaken > p.reordering.missed }

// unsettled is the first number whose fate is open. Chromium forgets every arrival before those that it is asked
// for, so on a link that reorders, a request that began after a miss would erase the word of its late arrival.
func (p *Path) unsettled(now time.Duration) int64 {
	first := p.unreported
	if p.reordering.overtaken < 1 {
		return first
	}
	for n := first - 1; p.sends.Has(n) && now-p.sends.At(n).At < p.RTT()+latestBy; n-- {
		if p.sends.At(n).Is(missed) {
			first = n
		}
	}
	return first
}

// noteReport takes a report's count and its first number. One that was lost before it may have told of late arrivals,
// so where those are common, the misses that were open say nothing of loss, unless this report tells of them again.
func (p *Path) noteReport(now time.Duration, count uint8, first int64) {
	r := &p.reordering
	follows := count == r.lastReport+1
	if r.lastReport = count; follows || !p.OftenOvertakes() {
		return
	}
	for n := p.unsettled(now - p.reportGap); n < min(first, p.unreported); n++ {
		if s := p.sends.At(n); s.Is(missed) {
			s.Flags &^= missed
			r.missed = max(r.missed-1, r.overtaken)
			p.Down.Add(-1, 0)
		}
	}
}

func (p *Path) noteMissed(s *Send) {
	s.Flags |= missed
	r := &p.reordering
	if r.missed++; r.missed > 2*missMemory {
		r.missed, r.overtaken = r.missed/2, r.overtaken/2
	}
}

// noteOvertaken takes back the loss of a missed packet that has arrived, unless that may have been its repeat.
func (p *Path) noteOvertaken(s *Send) {
	if s.Flags &^= missed; p.Spread {
		return
	}
	if s.Kind != Repeated {
		p.reordering.overtaken++
	}
	if s.Kind != Repeated || p.Reorders() {
		p.Down.Add(-1, 1)
	}
}
