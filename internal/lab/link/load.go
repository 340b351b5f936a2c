package link

import "time"

const (
	// LoadWindow is the stretch over which a shared link's load is taken.
	LoadWindow = 100 * time.Millisecond
	// loadStep is how far the window slides at a time. Fixed windows could split a peak in two.
	loadStep      = time.Millisecond
	stepsInWindow = int(LoadWindow / loadStep)
)

// loadMeter records what is offered to a shared link in the measured time.
type loadMeter struct {
	// busy has, for each step, the seconds that the link needs to carry what was offered in it.
	busy             []float32
	duration         time.Duration
	packets, dropped uint64
}

func (m *loadMeter) add(at time.Duration, size int, bps float64, own, dropped bool) {
	if at < 0 || at >= m.duration {
		return
	}
	if own {
		m.packets++
	}
	if dropped {
		m.dropped++
	}
	if bps > 0 {
		step := int(at / loadStep)
		for len(m.busy) <= step {
			m.busy = append(m.busy, 0)
		}
		m.busy[step] += float32(float64(size) * 8 / bps)
	}
}

func (m *loadMeter) dropShare() float64 { return float64(m.dropped) / float64(max(1, m.packets)) }

// loads returns the load of the window that ends with each step.
func (m *loadMeter) loads() []float64 {
	loads := make([]float64, len(m.busy))
	var sum float64
	for i, busy := range m.busy {
		sum += float64(busy)
		if i >= stepsInWindow {
			sum -= float64(m.busy[i-stepsInWindow])
		}
		loads[i] = sum / LoadWindow.Seconds()
	}
	return loads
}
