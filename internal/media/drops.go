package media

import (
	"math"
	"time"
)

const (
	// The counts fade by half at twice these many packets.
	comparedMemory = 150
	overallMemory  = 60
	// leastPackets is the smallest count that says anything.
	leastPackets = 20
	// stressedExcess is the least share of stressed packets that must be lost beyond chance.
	stressedExcess = 0.04
	// dropSigmas makes a false alarm rare at sixteen reports a second.
	dropSigmas = 4
	// worstChance is the most loss that a link in service has by chance.
	worstChance = 0.15
	// leastOverload is a sender too small to be the cause of heavy loss. A queue can still slow it.
	leastOverload = 300 * kbps
	// deliveredMemory is the time over which the delivered rate fades by half.
	deliveredMemory = 300 * ms
)

// dropMeter spots a policer, a shallow buffer or a full queue: all drop packets
// with no growing delay to warn of it. They drop those that were sent in a rush,
// or into a queue, while a bad radio link drops any. Only the first loss of a
// run counts, so a burst is one piece of evidence.
type dropMeter struct {
	stressed, calm, overall lossTally
	// What was sent before the last cut says nothing of the present pace.
	cutAt time.Duration

	deliveredBytes        int
	deliveredFrom, lastAt time.Duration
}

type lossTally struct{ lost, all float64 }

func (t *lossTally) add(lost bool, memory float64) {
	if t.all++; lost {
		t.lost++
	}
	if t.all > 2*memory {
		t.fade()
	}
}

func (t *lossTally) fade() { t.lost, t.all = t.lost/2, t.all/2 }

func (t *lossTally) share() float64 { return t.lost / max(1, t.all) }

// add takes the fate of a send. follows says that the one before it arrived.
func (m *dropMeter) add(s *send, arrived, follows, queued bool) {
	if s.at < m.cutAt {
		return
	}
	if m.deliveredFrom == 0 {
		m.deliveredFrom = s.at
	}
	if span := m.lastAt - m.deliveredFrom; span > 2*deliveredMemory {
		m.deliveredBytes, m.deliveredFrom = m.deliveredBytes/2, m.lastAt-span/2
	}
	if m.lastAt = s.at; arrived {
		m.deliveredBytes += int(s.size)
	}
	if !follows {
		return
	}
	m.overall.add(!arrived, overallMemory)
	tally := &m.calm
	if s.rushed || queued {
		tally = &m.stressed
	}
	tally.add(!arrived, math.MaxInt)
	// They fade together, so that a link that turns bad shows in both.
	if m.calm.all+m.stressed.all > 2*comparedMemory {
		m.calm.fade()
		m.stressed.fade()
	}
}

// limit reports whether the pace is what loses packets, and the rate to back off
// from. The evidence then starts afresh.
func (m *dropMeter) limit(now time.Duration, pace rate, queued bool) (rate, bool) {
	overloaded := m.overall.exceeds(worstChance, dropSigmas)
	if !overloaded && !m.stressLoses() {
		return 0, false
	}
	if span := m.lastAt - m.deliveredFrom; (overloaded || queued) && span > 0 {
		pace = min(pace, max(rateOf(m.deliveredBytes, span), leastOverload))
	}
	*m = dropMeter{cutAt: now}
	return pace, true
}

// exceeds reports whether packets are lost more often than this, by so many standard deviations.
func (t *lossTally) exceeds(share, sigmas float64) bool {
	return t.all >= leastPackets && t.share() > share+sigmas*math.Sqrt(share*(1-share)/t.all)
}

// scattered reports loss in many short runs that spares no packet, as a policer's spares the calm.
func (m *dropMeter) scattered() bool {
	return m.overall.exceeds(scatteredLoss, dropSigmas/2) && (m.calm.all < leastPackets || m.calm.share() > scatteredLoss)
}

func (m *dropMeter) stressLoses() bool {
	const leastLosses = 3
	s, c := m.stressed, m.calm
	if s.lost < leastLosses || c.all == 0 {
		return false
	}
	pooled := (s.lost + c.lost) / (s.all + c.all)
	sigma := math.Sqrt(pooled * (1 - pooled) * (1/s.all + 1/c.all))
	return s.share()-c.share() > max(stressedExcess, dropSigmas*sigma)
}
