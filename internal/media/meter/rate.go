// Package meter measures rates and losses, and rations what time earns. Its zero values are ready to use.
package meter

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

// Spans is how many upkeep intervals a Rate looks back: enough to even out a keyframe.
const Spans = 10

// Rate measures a rate over the last Spans calls of Roll.
type Rate struct {
	current int
	spans   [Spans]int32
	rolled  int
	rate    unit.Rate
}

// Add counts bytes in the present span.
func (m *Rate) Add(bytes int) { m.current += bytes }

// Roll ends a span. Call it at each upkeep. Spans before the first byte do not count.
func (m *Rate) Roll() {
	if m.rolled == 0 && m.current == 0 {
		return
	}
	m.spans[m.rolled%Spans], m.current = int32(m.current), 0
	m.rolled++
	m.rate = m.Over(min(m.rolled, Spans))
}

// Rate is as of the last Roll.
func (m *Rate) Rate() unit.Rate { return m.rate }

// Rolled is how many spans have been measured.
func (m *Rate) Rolled() int { return m.rolled }

// Over is the rate in the last so many spans, which must have been rolled.
func (m *Rate) Over(spans int) unit.Rate {
	total := 0
	for i := range spans {
		total += int(m.spans[(m.rolled-1-i)%Spans])
	}
	return unit.RateOf(total, time.Duration(spans)*unit.Upkeep)
}
