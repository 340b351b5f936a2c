// Package pacer spaces out everything that is sent to one subscriber. It is told
// the rate, and has no opinion on what it should be.
package pacer

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// Audio and requests do not wait. They can hold up the rest by maxDebt and about two packets at most.
const (
	maxDebt      = 100 * time.Millisecond
	maxDebtBytes = 2000
)

// Pacer is a leaky bucket that one packet may overdraw.
type Pacer struct {
	rate    unit.Rate
	credit  meter.Allowance
	limited bool
}

// Refill sets the rate, and earns its credit for the time since the last call, up to one burst.
func (p *Pacer) Refill(now time.Duration, rate unit.Rate, burst time.Duration) {
	p.rate = rate
	p.credit.Refill(now, rate.BytesIn(time.Second), rate.BytesIn(burst))
	p.credit.Forgive(rate.BytesIn(maxDebt) + maxDebtBytes)
}

// Rate is that of the last Refill.
func (p *Pacer) Rate() unit.Rate { return p.rate }

// Open reports whether a packet may leave now. Ask only with a packet to send.
func (p *Pacer) Open() bool {
	if p.credit.Open() {
		return true
	}
	p.limited = true
	return false
}

// HasSpare is Open for padding, which nothing is waiting for.
func (p *Pacer) HasSpare() bool { return p.credit.Open() }

// Charge takes a packet that left, whether or not it waited.
func (p *Pacer) Charge(linkBytes int) { p.credit.Charge(float64(linkBytes)) }

// TakeLimited reports whether Open has held anything back since the last call.
func (p *Pacer) TakeLimited() bool {
	limited := p.limited
	p.limited = false
	return limited
}
