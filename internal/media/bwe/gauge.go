package bwe

import "time"

// journal/queues-on-tcp.md has the measurements behind these.
const (
	// A stall begins with a leap in the wait. One of under leastLeap is over before it can pass for a queue.
	leastLeap = 2 * queueSpan
	// A link counts as full for fullFor after fullQueue has built up with no leap. Its stalls
	// are then an overflow's, which more connections would only add to.
	fullQueue, fullFor = 10 * ms, 5 * time.Second
	// A publisher's own TCP builds a queue too, between losses. So an uplink's must stand, with no leap for uplinkCalm.
	uplinkCalm, uplinkFullFor = 2 * time.Second, 15 * time.Second
)

// gauge tells a queue from jitter.
type gauge struct {
	recent          minimum
	jitter, samples time.Duration
}

// add returns the least wait of a span, and the allowance for jitter.
func (g *gauge) add(sent, waited, span time.Duration) (least, slack time.Duration) {
	least = g.recent.add(sent, waited, span)
	g.samples = min(g.samples+1, jitterMemory)
	g.jitter += (min(waited-least, maxJitter) - g.jitter) / g.samples
	return least, jitterGain * max(0, g.jitter-usualJitter)
}

// measure reads the slow gauge while a wait may be a stall of TCP's. Any other is
// measured as on UDP, or a crowd would fill its buffer before it saw the queue.
func (m *delayMeter) measure(sent, waited time.Duration) (least, slack time.Duration, mayBeStall bool) {
	if m.spread {
		least, slack = m.slow.add(sent, waited, spreadSpan)
		return least, slack, true
	}
	if waited > m.last+leastLeap {
		m.leaptAt = sent
	}
	if m.ordered {
		if least, slack = m.slow.add(sent, waited, orderedSpan); m.leaptWithin(sent, 2*orderedSpan) {
			return least, slack, true
		}
	}
	switch least, slack = m.quick.add(sent, waited, queueSpan); {
	case m.ordered && least > fullQueue:
		m.fullUntil = sent + fullFor
	case m.overTCP && m.standing && !m.leaptWithin(sent, uplinkCalm):
		m.fullUntil = sent + uplinkFullFor
	}
	return least, slack, false
}

func (m *delayMeter) leaptWithin(sent, span time.Duration) bool {
	return m.leaptAt != 0 && sent-m.leaptAt < span
}

func (m *delayMeter) full(sent time.Duration) bool { return m.fullUntil != 0 && sent < m.fullUntil }
