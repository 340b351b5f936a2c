package media

import "time"

// rate is in bits a second on the link, IP and UDP headers included.
type rate float64

const (
	kbps rate = 1e3
	mbps rate = 1e6
)

func rateOf(bytes int, in time.Duration) rate { return rate(bytes) * 8e9 / rate(in) }

func (r rate) bytesIn(d time.Duration) float64 { return float64(r) * float64(d) * (1 / 8e9) }

func (r rate) times(factor float64) rate { return r * rate(factor) }

// meterSpans is how many upkeep intervals a meter looks back: enough to even out a keyframe.
const meterSpans = 10

// meter measures a rate over the last meterSpans calls of roll.
type meter struct {
	current int
	spans   [meterSpans]int32
	rolled  int
	rate    rate
}

func (m *meter) add(bytes int) { m.current += bytes }

func (m *meter) roll() {
	if m.rolled == 0 && m.current == 0 {
		return
	}
	m.spans[m.rolled%meterSpans], m.current = int32(m.current), 0
	m.rolled++
	m.rate = m.over(min(m.rolled, meterSpans))
}

// over is the rate in the last so many spans, which must have been rolled.
func (m *meter) over(spans int) rate {
	total := 0
	for i := range spans {
		total += int(m.spans[(m.rolled-1-i)%meterSpans])
	}
	return rateOf(total, time.Duration(spans)*upkeepInterval)
}

// allowance is a bucket that time fills. It may be overdrawn by one take, so
// that a thing larger than the bucket still passes. It starts full.
type allowance struct {
	left float64
	at   time.Duration
}

func (a *allowance) refill(now time.Duration, perSecond, most float64) {
	if a.at == 0 {
		a.left = most
	}
	if now > a.at {
		a.left = min(a.left+perSecond*float64(now-a.at)*1e-9, most)
		a.at = now
	}
}

// take refills the allowance, and takes amount unless nothing is left.
func (a *allowance) take(now time.Duration, amount, perSecond, most float64) bool {
	a.refill(now, perSecond, most)
	if a.left <= 0 {
		return false
	}
	a.left -= amount
	return true
}

// admit reports whether a packet fits under a rate, taken over a second.
func (a *allowance) admit(now time.Duration, bytes int, most rate) bool {
	// A flood of tiny packets counts for the work that it causes.
	const minCharge = 200
	perSecond := most.bytesIn(time.Second)
	return a.take(now, float64(max(bytes, minCharge)), perSecond, perSecond)
}
