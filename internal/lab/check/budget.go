package check

import (
	"slices"
	"time"
)

// roundingBytes forgives only the rounding of sums of ratio times size.
const roundingBytes = 1e-3

// Budget is what a room's people may be resent.
type Budget struct {
	Ratio      float64
	BurstBytes int
	MaxAge     time.Duration
}

// period is a stretch of time with one budget in force.
type period struct {
	from time.Duration
	Budget
}

// budgetHistory turns API calls and their answers into periods.
type budgetHistory struct {
	acknowledged Budget
	pending      []Budget
	periods      []period
}

func newBudgetHistory(b Budget) budgetHistory {
	return budgetHistory{acknowledged: b, periods: []period{{Budget: b}}}
}

func (h *budgetHistory) request(at time.Duration, b Budget) {
	h.pending = append(h.pending, b)
	h.startPeriod(at)
}

func (h *budgetHistory) acknowledge(at time.Duration, b Budget) {
	h.acknowledged = b
	h.pending = slices.DeleteFunc(h.pending, func(p Budget) bool { return p == b })
	h.startPeriod(at)
}

// startPeriod allows the most that any budget which may be in force allows.
func (h *budgetHistory) startPeriod(at time.Duration) {
	b := h.acknowledged
	for _, p := range h.pending {
		b = Budget{max(b.Ratio, p.Ratio), max(b.BurstBytes, p.BurstBytes), max(b.MaxAge, p.MaxAge)}
	}
	h.periods = append(h.periods, period{at, b})
}

// account checks every window of one person's packets, exactly. Of all windows
// that end now, only the one with the highest debt (resent bytes less what media
// earned) can be the first to break the bound, so only that one is kept.
//
// A window that spans a change of budget earns at each packet's own ratio, and is
// allowed the largest burst that it has seen.
type account struct {
	periods int      // how many have begun
	current window   // the worst of those that start in this period
	earlier []window // the worst of each earlier period, while it is worse than current
}

type window struct{ debt, burst float64 }

func (a *account) advance(at time.Duration, periods []period) Budget {
	for a.periods == 0 || a.periods < len(periods) && periods[a.periods].from <= at {
		burst := float64(periods[a.periods].BurstBytes)
		a.earlier = append(a.earlier, a.current)
		for i := range a.earlier {
			a.earlier[i].burst = max(a.earlier[i].burst, burst)
		}
		a.current = window{burst: burst}
		a.periods++
	}
	return periods[a.periods-1].Budget
}

func (a *account) earn(bytes float64) {
	a.current.debt = max(0, a.current.debt-bytes)
	for i := range a.earlier {
		a.earlier[i].debt -= bytes
	}
	a.earlier = slices.DeleteFunc(a.earlier, func(w window) bool { return w.debt <= a.current.debt })
}

// spend returns the bytes by which a resend breaks the bound, if it does.
func (a *account) spend(bytes float64) (excess float64) {
	excess = a.current.spend(bytes)
	for i := range a.earlier {
		excess = max(excess, a.earlier[i].spend(bytes))
	}
	return excess
}

// spend writes off an excess, so that one bad resend counts once.
func (w *window) spend(bytes float64) (excess float64) {
	w.debt += bytes
	if w.debt <= w.burst+roundingBytes {
		return 0
	}
	excess, w.debt = w.debt-w.burst, w.burst
	return excess
}
