package signal

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/protocol"
)

const (
	// maxSamples costs about 12 KB for each person.
	maxSamples = 90
	// Repair hides loss below fairLoss entirely, and begins to fail above poorLoss.
	fairLoss = 0.05
	poorLoss = 0.2
)

// Stats returns the recent samples of a room's members.
func (h *Hub) Stats(roomID string) (people []api.PersonStats) {
	h.with(roomID, func(l *lesson) {
		for _, member := range l.record.Members {
			person := api.PersonStats{Member: api.Member{ID: member.ID}, Connected: l.sessionOf(member.ID) != nil}
			if history := l.histories[member.ID]; history != nil {
				person.Samples = slices.Clone(history.samples)
			}
			people = append(people, person)
		}
	})
	return people
}

// sample records the state of a session's link, and tells its client.
func (l *lesson) sample(s *session) {
	if !s.active || !s.connected {
		return
	}
	stats, ok := s.media.Stats()
	if !ok {
		return
	}
	l.hub.config.ObserveLink(stats)
	now, last := time.Now(), s.sampled
	bps := func(bytes uint64) int { return int(float64(bytes*8) / now.Sub(s.sampledAt).Seconds()) }
	member := s.claims.Member
	if l.histories[member] == nil {
		l.histories[member] = &history{}
	}
	l.histories[member].add(api.Sample{
		Time:        now.UTC().Truncate(time.Millisecond),
		EstimateBps: stats.EstimateBps, UplinkEstimateBps: stats.UplinkEstimateBps,
		MediaBps: bps(stats.MediaBytes - last.MediaBytes), ResentBps: bps(stats.ResentBytes - last.ResentBytes),
		Loss: stats.Loss, UplinkLoss: stats.UplinkLoss,
		RTTMS:            int(stats.RTT.Milliseconds()),
		QueueDelayMS:     int(stats.QueueDelay.Milliseconds()),
		PacerDelayMS:     int(stats.PacerDelay.Milliseconds()),
		TokenBytes:       stats.Tokens,
		Resends:          int(stats.Resends - last.Resends),
		Refusals:         int(stats.Refusals - last.Refusals),
		KeyframeRequests: int(stats.KeyframeRequests - last.KeyframeRequests),
		PausedStreams:    stats.PausedStreams,
	})
	s.sampled, s.sampledAt = stats, now
	s.out.send(protocol.Message{Type: protocol.TypeQuality, Quality: &protocol.Quality{
		Level: level(stats), Loss: stats.Loss, UplinkLoss: stats.UplinkLoss,
		EstimateBps: stats.EstimateBps, UplinkEstimateBps: stats.UplinkEstimateBps,
		RTTMillis: stats.RTT.Milliseconds(), Resends: stats.Resends, Refusals: stats.Refusals,
	}})
}

func level(stats media.PeerStats) string {
	switch loss := max(stats.Loss, stats.UplinkLoss); {
	case loss >= poorLoss || stats.PausedStreams > 0:
		return "poor"
	case loss >= fairLoss:
		return "fair"
	}
	return "good"
}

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
		share := float64(h.samples[best].Time.Sub(h.samples[best-1].Time)) / float64(max(span(best), 1))
		h.samples[best+1] = merge(h.samples[best], h.samples[best+1], share)
		h.samples = slices.Delete(h.samples, best, best+1)
	}
	h.samples = append(h.samples, sample)
}

// merge joins two samples, of which a covers the given share of the time. It
// keeps the worse of each level, so that an old freeze can still be found.
func merge(a, b api.Sample, share float64) api.Sample {
	mean := func(a, b int) int { return int(float64(a)*share + float64(b)*(1-share)) }
	return api.Sample{
		Time:              b.Time,
		EstimateBps:       min(a.EstimateBps, b.EstimateBps),
		UplinkEstimateBps: min(a.UplinkEstimateBps, b.UplinkEstimateBps),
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
	}
}
