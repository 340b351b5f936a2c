package bench

import "time"

// histogram counts delays by the millisecond.
type histogram []uint64

func (h *histogram) add(delay time.Duration) {
	const longest = 10 * time.Second
	h.count(int(min(delay, longest)/time.Millisecond), 1)
}

func (h *histogram) count(ms int, n uint64) {
	for len(*h) <= ms {
		*h = append(*h, 0)
	}
	(*h)[ms] += n
}

// percentile is rounded up to a whole millisecond.
func (h histogram) percentile(percent float64) (ms int) {
	var all, below uint64
	for _, n := range h {
		all += n
	}
	for ms < len(h) && 100*float64(below) < percent*float64(all) {
		below += h[ms]
		ms++
	}
	return ms
}

func (h *histogram) merge(other histogram) {
	for ms, n := range other {
		h.count(ms, n)
	}
}

// keepWorse is for lag, so that one thread that fell behind cannot hide among many.
func (h *histogram) keepWorse(other histogram) {
	if other.percentile(99) > h.percentile(99) {
		*h = other
	}
}
