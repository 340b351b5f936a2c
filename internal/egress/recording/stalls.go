package recording

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A capture time that goes back within waverMS of going on says that less was skipped.
	waverMS = 2000
	// leastStallMS is the least that a capture time moves by.
	leastStallMS = 25
)

// noteSkipped stores, as a correction that moves no frame, the time that a sound's timestamps left out before a packet.
func (s *session) noteSkipped(id trackID, at int64, skipped time.Duration) {
	if by := skipped.Milliseconds(); by != 0 {
		s.corrections = append(s.corrections, trackCorrection{id.member, id.source, Correction{Span{at - max(by, 0), at}, by}, 0})
	}
}

// withStalls adds to a sound's gaps the samples that its device never took. A mute also skips some, and has its gap already.
func withStalls(gaps []Gap, skips []Correction) []Gap {
	var stalls []Gap
	for _, skip := range skips {
		if skip.LaterMS > 0 {
			stalls = append(stalls, Gap{skip.Span, Stalled})
		} else if last := len(stalls) - 1; last >= 0 && skip.From-stalls[last].Until < waverMS {
			stalls[last].Until += skip.LaterMS
		}
	}
	stalls = slices.DeleteFunc(stalls, func(stall Gap) bool {
		return stall.Until-stall.From < leastStallMS || slices.ContainsFunc(gaps, func(g Gap) bool { return g.From < stall.Until && stall.From < g.Until })
	})
	gaps = append(gaps, stalls...)
	slices.SortStableFunc(gaps, func(a, b Gap) int { return cmp.Compare(a.From, b.From) })
	return gaps
}
