package bwe

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	// A buffer overflows once leastGaps of the arrivals behind a queue, and over half, follow a loss. A radio's bursts make far fewer gaps.
	leastGaps = 2
	// minOverflow is the least time over which its rate is measured.
	minOverflow = 30 * ms
)

// overflowMeter measures a bottleneck whose buffer is full. Its queue no longer grows, and hardly two packets in a row
// arrive, so delay says little of its rate. But the link is busy all the time, and what arrives is what it carries.
type overflowMeter struct {
	arrived, longest stretch
	packets, gaps    int
	queued           bool // the last arrival had waited
}

// add takes an arrival that came so long after the last. follows says that nothing was lost just before it.
func (m *overflowMeter) add(size int, arriving time.Duration, queued, follows bool) {
	if !queued || !m.queued || arriving < 0 {
		*m = overflowMeter{queued: queued}
		return
	}
	if m.arrived.arriving > busyMemory {
		m.arrived.halve()
		m.packets, m.gaps = m.packets/2, m.gaps/2
	}
	// A radio's burst of loss takes packets that have had their time on the link. So the longest gap is left out.
	if arriving > m.longest.arriving {
		size, arriving, m.longest = m.longest.bytes, m.longest.arriving, stretch{bytes: size, arriving: arriving}
	}
	m.arrived.add(size, 0, arriving)
	if m.packets++; !follows {
		m.gaps++
	}
}

// rate is zero unless the buffer overflows.
func (m *overflowMeter) rate() unit.Rate {
	if m.gaps < leastGaps || 2*m.gaps <= m.packets {
		return 0
	}
	return m.carried()
}

// carried is the rate of the arrivals behind the present queue, or zero while they are too few.
func (m *overflowMeter) carried() unit.Rate {
	if m.arrived.arriving < minOverflow {
		return 0
	}
	return unit.RateOf(m.arrived.bytes, m.arrived.arriving)
}
