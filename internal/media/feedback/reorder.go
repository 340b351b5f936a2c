package feedback

// A report gives a packet that was overtaken as lost, and the next one gives its arrival.

// missMemory is how many missed packets are judged together: a second's worth on a link that reorders heavily.
const missMemory = 32

// reordering counts the packets that reports have lately missed, and those of them that came after all.
type reordering struct{ missed, overtaken float64 }

// Reorders reports a link on which most packets that a report misses still come. A miss is then no evidence of loss.
func (p *Path) Reorders() bool { return 2*p.reordering.overtaken > p.reordering.missed }

func (p *Path) noteMissed(s *Send) {
	s.Flags |= missed
	r := &p.reordering
	if r.missed++; r.missed > 2*missMemory {
		r.missed, r.overtaken = r.missed/2, r.overtaken/2
	}
}

// noteOvertaken takes back the loss of a missed packet that has arrived, unless that may have been its repeat.
func (p *Path) noteOvertaken(s *Send) {
	s.Flags &^= missed
	if s.Kind != Repeated {
		p.reordering.overtaken++
	}
	if s.Kind != Repeated || p.Reorders() {
		p.Down.Add(-1, 1)
	}
}
