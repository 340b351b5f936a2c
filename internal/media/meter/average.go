package meter

import "math"

// Average is a weighted mean whose older samples count for less. Every loss and
// every delay of a link is one. A loss is the mean of samples that are 1 for a lost packet.
type Average struct{ Mean, Weight float64 }

// Add takes a sample, or the mean of so many.
func (a *Average) Add(sample, weight float64) {
	a.Weight += weight
	a.Mean += (sample - a.Mean) * weight / a.Weight
}

// Fade keeps a share of the weight of all samples so far.
func (a *Average) Fade(keep float64) { a.Weight *= keep }

// Blend moves the mean this share of the way to a sample, and all the way to the first.
func (a *Average) Blend(sample, gain float64) {
	a.Fade(1 - gain)
	a.Add(sample, gain)
	a.Weight = 1
}

// Count takes one packet's fate. The weight is halved at twice memory.
func (a *Average) Count(lost bool, memory float64) {
	sample := 0.0
	if lost {
		sample = 1
	}
	if a.Add(sample, 1); a.Weight > 2*memory {
		a.Fade(0.5)
	}
}

// Sum is that of the samples, as they have faded.
func (a *Average) Sum() float64 { return a.Mean * a.Weight }

// LeastPackets is the smallest count that says anything.
const LeastPackets = 20

// Exceeds reports whether packets are lost more often than this, by so many standard deviations.
func (a *Average) Exceeds(share, sigmas float64) bool {
	return a.Weight >= LeastPackets && a.Mean > share+sigmas*math.Sqrt(share*(1-share)/a.Weight)
}
