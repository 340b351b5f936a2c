package meter

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

// Allowance is a bucket that time fills. It may be overdrawn by one take, so
// that a thing larger than the bucket still passes. It starts full.
type Allowance struct {
	left float64
	at   time.Duration
}

// Refill earns for the time since the last call.
func (a *Allowance) Refill(now time.Duration, perSecond, most float64) {
	if a.at == 0 {
		a.left = most
	}
	if now > a.at {
		a.left = min(a.left+perSecond*float64(now-a.at)*1e-9, most)
		a.at = now
	}
}

// Left is as of the last Refill.
func (a *Allowance) Left() float64 { return a.left }

// Open reports whether anything is left.
func (a *Allowance) Open() bool { return a.left > 0 }

// Charge takes an amount, whatever is left.
func (a *Allowance) Charge(amount float64) { a.left -= amount }

// Forgive writes off any debt beyond most.
func (a *Allowance) Forgive(most float64) { a.left = max(a.left, -most) }

// Take refills the allowance, and takes amount unless nothing is left.
func (a *Allowance) Take(now time.Duration, amount, perSecond, most float64) bool {
	if a.Refill(now, perSecond, most); !a.Open() {
		return false
	}
	a.Charge(amount)
	return true
}

// Admit reports whether a packet fits under a rate, taken over a second.
func (a *Allowance) Admit(now time.Duration, bytes int, most unit.Rate) bool {
	// A flood of tiny packets counts for the work that it causes.
	const minCharge = 200
	perSecond := most.BytesIn(time.Second)
	return a.Take(now, float64(max(bytes, minCharge)), perSecond, perSecond)
}
