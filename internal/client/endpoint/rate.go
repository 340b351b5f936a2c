package endpoint

import (
	"math"
	"time"

	"github.com/brightbay/brightrelay/internal/track"
)

// Chromium's rate control on a connection without transport-wide feedback.
const (
	leastBps = 30_000

	// Its own estimate grows while reported loss is low, and falls while it is high.
	lowLoss, highLoss = 0.02, 0.1
	growthPerSecond   = 0.08
	decreaseInterval  = 300 * time.Millisecond
	// estimateHeadroom stops the estimate where it no longer changes anything.
	estimateHeadroom = 2

	// videoShare is how much of a limit goes to the video's payload. A plain client's resends come on top.
	videoShare = 0.89
	// Chromium takes the share of its recent video that was resends from its encoders, up to mostResent.
	mostResent, resentMemory = 0.5, 500 * time.Millisecond
	// encoderTimeout is how long a video keeps its share of the rate without a frame.
	encoderTimeout = 2 * time.Second
)

// rateControl finds the encoders' targets. REMB caps the estimate without
// lowering it, so the rate follows REMB at once, down and up.
type rateControl struct {
	full     float64
	estimate float64
	remb     float64 // zero for no limit
	loss     float64

	limit   float64 // the lower of the estimate and the REMB
	allowed float64 // that, up to the full rate
	payload float64 // for all the videos together
	videos  [2]videoRate

	sent, resent float64 // bytes of video, fading

	updated, decreased time.Duration
}

type videoRate struct {
	source       track.Source
	full, target int
}

func (r *rateControl) init(cameraBps, screenBps int) {
	r.videos = [...]videoRate{{track.Camera, cameraBps, cameraBps}, {track.Screen, screenBps, screenBps}}
	r.full = float64(max(cameraBps+screenBps, leastBps))
	r.estimate, r.limit, r.allowed = estimateHeadroom*r.full, estimateHeadroom*r.full, r.full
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
	fade := math.Exp(-float64(now-r.updated) / float64(resentMemory))
	r.sent, r.resent, r.updated = r.sent*fade, r.resent*fade, now
	r.limit = r.estimate
	if r.remb > 0 {
		r.limit = max(leastBps, min(r.limit, r.remb))
	}
	r.allowed = min(r.limit, r.full)
	r.payload = r.limit * videoShare
}

// reportInterval is how often a video sender reports.
func (r *rateControl) reportInterval() time.Duration {
	const bitsPerReport = 360_000
	return min(reportInterval, time.Duration(bitsPerReport/r.allowed*float64(time.Second)))
}

// Target is what the Encoder was last told for a video, or its full rate.
func (e *Endpoint) Target(video track.Source) int {
	for _, v := range e.rate.videos {
		if v.source == video {
			return v.target
		}
	}
	return 0
}

func (e *Endpoint) adapt(now time.Duration) {
	if !e.config.Adapts {
		return
	}
	if e.rate.update(now); e.config.Browser {
		e.rate.payload *= 1 - min(e.rate.resent/(e.rate.sent+1), mostResent)
	}
	for i := range e.rate.videos {
		// Two videos share evenly, up to their full rates, however little one of them uses.
		v, other, share := &e.rate.videos[i], e.rate.videos[1-i], e.rate.payload
		if o := e.outgoingOf(Stream{Track: other.source}); o != nil && o.lastWritten != 0 && now-o.lastWritten < encoderTimeout {
			share = max(share/2, share-float64(other.full))
		}
		if target := min(int(share), v.full); target != v.target && e.config.Encoder != nil {
			v.target = target
			e.config.Encoder.SetTarget(v.source, target)
		}
	}
}
