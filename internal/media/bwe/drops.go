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
	// leastOverload is a sender too small to be the cause of heavy loss. A queue can still slow it.
	leastOverload = 300 * unit.Kbps
	// deliveredMemory is the time over which the delivered rate fades by half.
	deliveredMemory = 300 * ms
)

// dropMeter spots a policer, a shallow buffer or a full queue: all drop packets
// with no growing delay to warn of it. They drop those that were sent in a rush,
// or into a queue, while a bad radio link drops any. Only the first loss of a
// run counts, so a burst is one piece of evidence.
type dropMeter struct {
	stressed, calm, overall meter.Average
	// What was sent before the last cut says nothing of the present pace.
	cutAt time.Duration

	deliveredBytes        int
	deliveredFrom, lastAt time.Duration
}

// add takes the fate of a send. follows says that the one before it arrived.
func (m *dropMeter) add(s *feedback.Send, arrived, follows, queued bool) {
	if s.At < m.cutAt {
		return
	}
	if m.deliveredFrom == 0 {
		m.deliveredFrom = s.At
	}
	if span := m.lastAt - m.deliveredFrom; span > 2*deliveredMemory {
		m.deliveredBytes, m.deliveredFrom = m.deliveredBytes/2, m.lastAt-span/2
	}
	if m.lastAt = s.At; arrived {
		m.deliveredBytes += int(s.Size)
	}
	if !follows {
		return
	}
	m.overall.Count(!arrived, overallMemory)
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
func (m *dropMeter) limit(now time.Duration, pace, least unit.Rate, queued bool) (unit.Rate, bool) {
	overloaded := m.overall.Exceeds(meter.WorstChance, dropSigmas)
	if !overloaded && !m.stressLoses() {
		return 0, false
	}
	if span := m.lastAt - m.deliveredFrom; (overloaded || queued) && span > 0 {
		pace = min(pace, max(unit.RateOf(m.deliveredBytes, span), least))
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
