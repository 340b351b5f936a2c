package endpoint

import (
	"slices"
	"time"
)

// Quirks are ways to behave worse than a browser, which show whether a relay keeps its promises
// to any client. Only a scenario's `behaviour` sets them: journal/switches.md.
type Quirks struct {
	NACKDelay      time.Duration // NACKs leave this late
	NACKEverything int           // each packet is NACKed this many times, received or not
	NoFeedback     bool          // no arrival is reported
	KeyframeEvery  time.Duration // keyframes are asked for this often, needed or not
}

type delayedNACK struct {
	due  time.Duration
	ssrc uint32
	seqs []uint16
}

// pester makes the needless requests of the Quirks.
func (e *Endpoint) pester(now time.Duration, s *incoming) {
	quirks, r := &e.config.Quirks, &s.requests
	if quirks.KeyframeEvery > 0 && s.video && now >= r.spamDue {
		r.spamDue = following(r.spamDue, now, quirks.KeyframeEvery)
		e.requestKeyframe(s)
	}
	if quirks.NACKEverything == 0 {
		return
	}
	for len(r.recent) < quirks.NACKEverything {
		r.recent = append(r.recent, s.reception.first-1)
	}
	e.seqs = e.seqs[:0]
	for n := max(r.recent[0], r.newest-mostMissing) + 1; n <= r.newest; n++ {
		e.seqs = append(e.seqs, uint16(n))
	}
	r.recent = append(slices.Delete(r.recent, 0, 1), r.newest)
	e.request(now, s.ssrc, e.seqs)
}

// request sends a NACK, late if the Quirks say so.
func (e *Endpoint) request(now time.Duration, ssrc uint32, seqs []uint16) {
	if delay := e.config.Quirks.NACKDelay; delay > 0 && len(seqs) > 0 {
		e.delayed = append(e.delayed, delayedNACK{now + delay, ssrc, slices.Clone(seqs)})
		e.timersDue = min(e.timersDue, now+delay)
		return
	}
	e.sendNACK(ssrc, seqs)
}

// sendDelayedNACKs returns when the next one is due.
func (e *Endpoint) sendDelayedNACKs(now time.Duration) time.Duration {
	for ; len(e.delayed) > 0; e.delayed = e.delayed[1:] {
		nack := e.delayed[0]
		if nack.due > now {
			return nack.due
		}
		e.sendNACK(nack.ssrc, nack.seqs)
	}
	return never
}
