package bwe

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

// NextChange is when Probing, Warned or LimitedLately next changes with time alone. The send loop does not ask sooner.
func (e *Estimator) NextChange(now time.Duration) time.Duration {
	next := unit.Never
	for _, at := range [...]time.Duration{e.prober.endsAt, e.warnedUntil, e.limitedAt + limitMemory} {
		if at > now {
			next = min(next, at)
		}
	}
	return next
}
