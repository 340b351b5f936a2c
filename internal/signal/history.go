package signal

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
)

// maxSamples costs about 12 KB for each person.
const maxSamples = 90

// history holds a whole lesson in bounded memory: the last minute sample by
// sample, and what came before in ever longer steps.
type history struct{ samples []api.Sample }

func (h *history) add(sample api.Sample) {
	const keptWhole = int(time.Minute / upkeepEvery)
	if len(h.samples) == maxSamples {
		// A sample covers the time since the one before, so merging i and i+1
		// makes one that spans from i-1 to i+1. Make the shortest.
		span := func(i int) time.Duration { return h.samples[i+1].Time.Sub(h.samples[i-1].Time) }
		best := 1
		for i := 2; i+1 < maxSamples-keptWhole; i++ {
			if span(i) < span(best) {
				best = i
			}
		}
		h.samples[best+1] = merge(h.samples[best], h.samples[best+1])
		h.samples = slices.Delete(h.samples, best, best+1)
	}
	h.samples = append(h.samples, sample)
}

// merge keeps the worse of each level, so that an old freeze can still be found.
func merge(a, b api.Sample) api.Sample {
	duration := a.DurationMS + b.DurationMS
	mean := func(ofA, ofB int) int { return (ofA*a.DurationMS + ofB*b.DurationMS) / max(duration, 1) }
	uplinkBps := min(a.UplinkEstimateBps, b.UplinkEstimateBps)
	if a.SendsVideo && !b.SendsVideo { // A low estimate harms nobody while the camera is off.
		uplinkBps = a.UplinkEstimateBps
	} else if b.SendsVideo && !a.SendsVideo {
		uplinkBps = b.UplinkEstimateBps
	}
	return api.Sample{
		Time:              b.Time,
		DurationMS:        duration,
		EstimateBps:       min(a.EstimateBps, b.EstimateBps),
		UplinkEstimateBps: uplinkBps,
		MediaBps:          mean(a.MediaBps, b.MediaBps),
		ResentBps:         mean(a.ResentBps, b.ResentBps),
		Loss:              max(a.Loss, b.Loss),
		UplinkLoss:        max(a.UplinkLoss, b.UplinkLoss),
		RTTMS:             max(a.RTTMS, b.RTTMS),
		QueueDelayMS:      max(a.QueueDelayMS, b.QueueDelayMS),
		PacerDelayMS:      max(a.PacerDelayMS, b.PacerDelayMS),
		TokenBytes:        min(a.TokenBytes, b.TokenBytes),
		Resends:           a.Resends + b.Resends,
		Refusals:          a.Refusals + b.Refusals,
		KeyframeRequests:  a.KeyframeRequests + b.KeyframeRequests,
		PausedStreams:     max(a.PausedStreams, b.PausedStreams),
		SilentMS:          a.SilentMS + b.SilentMS,
		SendsVideo:        a.SendsVideo || b.SendsVideo,
	}
}
