package bwe

import (
	"math"

	"github.com/brightbay/brightrelay/internal/media/meter"
)

// losses counts the gaps before arrivals, and the packets in them.
type losses struct{ gaps, skipped meter.Average }

func (l *losses) count(skipped int, memory float64) {
	l.skipped.Weight = l.gaps.Weight
	l.skipped.Add(float64(min(skipped, meter.LeastPackets)), 1) // An outage must not outweigh all else.
	l.gaps.Count(skipped > 0, memory)
}

// share is that of the packets that were lost.
func (l *losses) share() float64 { return l.skipped.Mean / (1 + l.skipped.Mean) }

func (l *losses) scattered() bool { return l.gaps.Mean > scatteredShare*l.share() }

// exceeds reports a share that is more than the other's, by so many standard deviations.
func (l *losses) exceeds(other *losses, sigmas float64) bool {
	share := other.share()
	return l.share()-share > sigmas*math.Sqrt(share*(1-share)*(1/l.gaps.Weight+1/other.gaps.Weight))
}
