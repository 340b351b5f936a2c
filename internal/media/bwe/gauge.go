package bwe

import "time"

// journal/queues-on-tcp.md has the measurements behind these.
const (
	// A stall begins with a leap in the wait. One of under leastLeap is over before it can pass for a queue.
	leastLeap = 2 * queueSpan
	// A link counts as full for fullFor after fullQueue has built up with no leap. Its stalls
	// are then an overflow's, which more connections would only add to.
	fullQueue, fullFor = 10 * ms, 5 * time.Second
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
	if m.ordered {
		if waited > m.last+leastLeap {
			m.stallUntil = sent + 2*orderedSpan
		}
		if least, slack = m.slow.add(sent, waited, orderedSpan); sent < m.stallUntil {
			return least, slack, true
		}
	}
	if least, slack = m.quick.add(sent, waited, queueSpan); least > fullQueue {
		m.fullUntil = sent + fullFor
	}
	return least, slack, false
}
