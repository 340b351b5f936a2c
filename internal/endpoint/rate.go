package endpoint

import "time"

// Chromium's rate control on a connection without transport-wide feedback.
const (
	leastBps = 30_000

	// Its own estimate grows while reported loss is low, and falls while it is high.
	lowLoss, highLoss = 0.02, 0.1
	growthPerSecond   = 0.08
	decreaseInterval  = 300 * time.Millisecond
	// estimateHeadroom stops the estimate where it no longer changes anything.
	estimateHeadroom = 2

	// videoShare is how much of a limit goes to the video's payload. Resends come on top.
	videoShare = 0.89
)

// rateControl finds the encoder's target. REMB caps the estimate without
// lowering it, so the rate follows REMB at once, down and up.
type rateControl struct {
	full     float64
	estimate float64
	remb     float64 // zero for no limit
	loss     float64

	allowed float64 // which sets the pace
	target  int

	updated, decreased time.Duration
}

func (r *rateControl) init(bps int) {
	r.full = float64(max(bps, leastBps))
	r.estimate, r.allowed, r.target = estimateHeadroom*r.full, r.full, bps
}

func (r *rateControl) onLoss(now, rtt time.Duration, loss float64) {
	r.loss = loss
	if loss > highLoss && now-r.decreased >= decreaseInterval+rtt {
		r.estimate, r.decreased = max(leastBps, r.estimate*(1-loss/2)), now
	}
}

func (r *rateControl) update(now time.Duration) {
	if r.loss <= lowLoss {
		r.estimate = min(estimateHeadroom*r.full, r.estimate*(1+growthPerSecond*(now-r.updated).Seconds()))
	}
	r.updated = now
	limit := r.estimate
	if r.remb > 0 {
		limit = max(leastBps, min(limit, r.remb))
	}
	r.allowed = min(limit, r.full)
	r.target = int(min(limit*videoShare, r.full))
}

// reportInterval is how often a video sender reports.
func (r *rateControl) reportInterval() time.Duration {
	const bitsPerReport = 360_000
	return min(reportInterval, time.Duration(bitsPerReport/r.allowed*float64(time.Second)))
}

func (e *Endpoint) adapt(now time.Duration) {
	if !e.config.Adapts {
		return
	}
	before := e.rate.target
	e.rate.update(now)
	if e.rate.target != before && e.config.Encoder != nil {
		e.config.Encoder.SetTarget(e.rate.target)
	}
}
