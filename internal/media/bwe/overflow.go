package bwe

import (
	"github.com/brightbay/brightrelay/internal/media/knob"
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

// overflowMeter measures a bottleneck whose buffer is full. Its queue no longer grows, and hardly two packets in a row arrive,
// so delay says little of its rate. But the link is busy all the time, and what arrives is what it carries.
type overflowMeter struct {
	arrived, longest stretch
	packets, gaps    int // arrivals, and those that follow a loss
	queued           bool
}

// add takes an arrival that came so long after the last. queued says that it waited, and follows that nothing was lost just before it.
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
	if gap := (stretch{bytes: size, arriving: arriving}); !follows && arriving > m.longest.arriving {
		size, arriving, m.longest = m.longest.bytes, m.longest.arriving, gap
	}
	m.arrived.add(size, 0, arriving)
	if m.packets++; !follows {
		m.gaps++
	}
}

// rate is zero unless the buffer overflows.
func (m *overflowMeter) rate() unit.Rate {
	if !knob.On("over") || m.gaps < int(knob.F("gaps", 2)) || float64(m.gaps) <= knob.F("gapshare", 0.5)*float64(m.packets) || m.arrived.arriving < time.Duration(knob.F("minover", 30))*ms {
		return 0
	}
	return unit.RateOf(m.arrived.bytes, m.arrived.arriving)
}
