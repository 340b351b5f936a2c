package bwe

import (
	"math"
	"time"

	"github.com/brightbay/brightrelay/internal/media/feedback"
	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	// The counts fade by half at twice these many packets.
	comparedMemory = 150
	overallMemory  = 60
	// stressedExcess is the least share of stressed packets that must be lost beyond chance.
	stressedExcess = 0.04
	// dropSigmas makes a false alarm rare at sixteen reports a second.
	dropSigmas = 4
	// leastOverload carries sound and a small encoding, with their repair.
	leastOverload = 300 * unit.Kbps
)

// dropMeter spots a policer, a shallow buffer or a full queue: all drop packets
// with no growing delay to warn of it. They drop those that were sent in a rush,
// or into a queue, while a bad radio link drops any. Only the first loss of a
// run counts, so a burst is one piece of evidence.
type dropMeter struct {
	stressed, calm meter.Average
	// What was sent before the last cut says nothing of the present pace.
	cutAt time.Duration
}

// add takes the fate of a send. follows says that the one before it arrived.
func (m *dropMeter) add(s *feedback.Send, arrived, follows, queued bool) {
	if s.At < m.cutAt || !follows {
		return
	}
	tally := &m.calm
	if s.Is(feedback.Rushed) || queued {
		tally = &m.stressed
	}
	tally.Count(!arrived, math.MaxInt)
	// They fade together, so that a link that turns bad shows in both.
	if m.calm.Weight+m.stressed.Weight > 2*comparedMemory {
		m.calm.Fade(0.5)
		m.stressed.Fade(0.5)
	}
}

// limit reports whether the pace is what loses packets, and the rate to back off
// from. The evidence then starts afresh.
func (m *dropMeter) limit(now time.Duration, pace, delivered unit.Rate, queued bool) (unit.Rate, bool) {
	if !m.stressLoses() {
		return 0, false
	}
	if queued {
		pace = min(pace, delivered)
	}
	*m = dropMeter{cutAt: now}
	return pace, true
}

func (m *dropMeter) stressLoses() bool {
	const leastLosses = 3
	s, c := m.stressed, m.calm
	if s.Sum() < leastLosses || c.Weight == 0 {
		return false
	}
	pooled := (s.Sum() + c.Sum()) / (s.Weight + c.Weight)
	sigma := math.Sqrt(pooled * (1 - pooled) * (1/s.Weight + 1/c.Weight))
	return s.Mean-c.Mean > max(stressedExcess, dropSigmas*sigma)
}

// Rush tells the packets that leave close behind others, which a policer or a shallow buffer drops first.
type Rush struct {
	bytes float64 // that left lately, fading
	pace  unit.Rate
	at    time.Duration
}

// SetPace takes each new pace.
func (r *Rush) SetPace(now time.Duration, pace unit.Rate) {
	const fade = 0.6 // as a share of the pace
	r.bytes = max(0, r.bytes-fade*r.pace.BytesIn(now-r.at))
	r.pace, r.at = pace, now
}

// Add takes a packet that left.
func (r *Rush) Add(linkBytes int) { r.bytes += float64(linkBytes) }

// Rushed reports whether a packet that leaves now has about two just ahead of it.
func (r *Rush) Rushed() bool {
	const twoPackets = 2000
	return r.bytes > twoPackets
}
