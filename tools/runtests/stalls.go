package main

import (
	"iter"
	"math/rand/v2"
	"time"
)

// A busy host's stalls mostly hit one core. About one a second hits them all.
const (
	ownStall, commonStall, longestStall = 20 * time.Millisecond, 100 * time.Millisecond, 700 * time.Millisecond
	commonShare, mostStolen             = 0.1, 0.8
)

// stallsOf gives the start and the end of each of a core's stalls, in the order of their starts. All cores must have one seed.
func stallsOf(core int, seed uint64, share float64) iter.Seq2[time.Duration, time.Duration] {
	common := min(commonShare, share/2)
	return func(yield func(from, until time.Duration) bool) {
		kinds := [...]stalls{
			{draw: rand.New(rand.NewPCG(seed, 0)), mean: commonStall, share: common},
			{draw: rand.New(rand.NewPCG(seed, uint64(1+core))), mean: ownStall, share: (share - common) / (1 - common)},
		}
		kinds[0].advance()
		kinds[1].advance()
		for {
			first := &kinds[0]
			if kinds[1].from < first.from {
				first = &kinds[1]
			}
			if !yield(first.from, first.until) {
				return
			}
			first.advance()
		}
	}
}

// stalls are of one kind. Their lengths and the gaps between them are exponential.
type stalls struct {
	draw        *rand.Rand
	mean        time.Duration
	share       float64
	from, until time.Duration
}

func (s *stalls) advance() {
	s.from = s.until + time.Duration(s.draw.ExpFloat64()*float64(s.mean)*(1-s.share)/s.share)
	s.until = s.from + min(longestStall, time.Duration(s.draw.ExpFloat64()*float64(s.mean)))
}
