// Package paths judges the ways between members by the loss that a relay reports, and chooses the copies
// that a microphone's packets carry. It follows paths.js and copies.js in web/sdk: see journal/audio-copies.md.
package paths

import (
	"math"
	"slices"
	"time"
)

const (
	lossyAbove, cleanBelow         = 0.04, 0.015
	badReports, ofReports          = 2, 3
	reportsKept, cleanForEachLossy = 15, 2
)

// Link is what a relay has measured of one person's link since its last report.
type Link struct {
	DownLoss, UpLoss float64
	RTT              time.Duration
	// LimitBps is the estimate of a link that is too small, or zero. A person's own is that of their uplink.
	LimitBps int
}

// Weighed returns the link with its losses multiplied by a power of how far its round trip exceeds near, up to most times.
func (l *Link) Weighed(near time.Duration, power, most float64) *Link {
	if l == nil {
		return nil
	}
	weight := min(max(math.Pow(float64(l.RTT)/float64(near), power), 1), most)
	return &Link{DownLoss: weight * l.DownLoss, UpLoss: weight * l.UpLoss}
}

// Path is the way from one person, through the relay, to another.
type Path struct {
	// Loss is its recent loss while it is lossy, and else zero.
	Loss   float64
	losses []float64
}

// Update takes a report. A link is nil if its person is absent.
func (p *Path) Update(from, to *Link) {
	var loss float64
	if from != nil && to != nil {
		loss = math.Hypot(from.UpLoss, to.DownLoss)
	}
	keep := reportsKept
	if p.Loss == 0 {
		keep = ofReports
	}
	p.losses = append(p.losses, loss)
	p.losses = p.losses[max(0, len(p.losses)-keep):]
	if p.Loss == 0 {
		bad := slices.DeleteFunc(slices.Clone(p.losses), func(loss float64) bool { return loss <= lossyAbove })
		if len(bad) < badReports {
			return
		}
		p.losses = bad
	}
	mean, spell := 0.0, 0
	for i, loss := range p.losses {
		if mean += loss / float64(len(p.losses)); loss > cleanBelow {
			spell = i + 1
		}
	}
	if p.Loss = 0; mean > cleanBelow && len(p.losses)-spell < cleanForEachLossy*spell {
		p.Loss = mean
	}
}
