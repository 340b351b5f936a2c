package bwe

import (
	"cmp"
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

// journal/bonded-turn.md has the measurements behind these.
const (
	// Loss of over overfillLoss is a full buffer's if there is a standing queue.
	overfillLoss = 0.02
	// The cap falls by overfillCut times the loss each second.
	overfillCut = 2.5
	// On a link that is known to be full, any such loss counts as fullLoss. Smaller cuts would leave a shallow buffer half full.
	fullLoss = 0.15
)

// overfill caps a sender on TCP whose link's buffer overflows. TCP repeats all that is dropped, so
// the overload feeds itself. Delay does not show it if the buffer is shallow, or was full from the start.
type overfill struct{ rateCap }

// observe takes whether a queue stands, and the share of packets lost. It returns the cap, and whether the estimate is above it.
func (o *overfill) observe(now, elapsed time.Duration, standing bool, loss float64, estimate unit.Rate) (unit.Rate, bool) {
	switch {
	case loss > swampedLoss || loss > overfillLoss && standing:
		cut := overfillCut * min(loss, swampedLoss) * elapsed.Seconds()
		o.cap, o.cutAt = max(min(cmp.Or(o.cap, estimate), estimate).Times(1-cut), leastOverload), now
	case o.cap > 2*estimate:
		o.cap = 0
	default:
		o.relax(now, elapsed)
	}
	return o.cap, o.cap > 0 && estimate > o.cap
}

// overfillSigns are the queue and the loss that the cap goes by. On a full link, a queue need not have stood for long.
func (e *Estimator) overfillSigns() (standing bool, loss float64) {
	if m := &e.delay; e.repeated > overfillLoss && m.full(m.lastSent) {
		return m.standing || m.least > standingWait, max(e.repeated, fullLoss)
	}
	return e.delay.standing, e.repeated
}

// SetRepeated gives the recent share of segments that TCP has sent again.
func (e *Estimator) SetRepeated(share float64) { e.repeated = share }
