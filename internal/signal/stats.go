package signal

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/protocol"
)

const (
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

// sample records the state of a session's link.
func (l *lesson) sample(s *session) {
	if !s.active || !s.connected {
		return
	}
	stats, ok := s.media.Stats()
	if !ok {
		return
	}
	l.hub.config.ObserveLink(stats)
	l.mirrorUplink(s, stats.UplinkEstimateBps)
	if link, known := s.media.Downlink(); known {
		l.mirrorDownlink(s, link)
	}
	now, last := time.Now(), s.sampled
	bps := func(bytes uint64) int { return int(float64(bytes*8) / now.Sub(s.sampledAt).Seconds()) }
	member := s.claims.Member
	if l.histories[member] == nil {
		l.histories[member] = &history{}
	}
	l.histories[member].add(api.Sample{
		Time: now.UTC().Truncate(time.Millisecond), DurationMS: int(now.Sub(s.sampledAt).Milliseconds()),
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
		SilentMS:         int((stats.Silent - last.Silent).Milliseconds()),
		SendsVideo:       stats.SendsVideo,
	})
	s.sampled, s.sampledAt = stats, now
	s.recent = protocol.RecentLoss{Down: stats.Down.LossSince(last.Down), Up: stats.Up.LossSince(last.Up)}
}

// sendQuality tells a client of its link's last sample, and of the others'.
func (l *lesson) sendQuality(s *session) {
	if s.sampled == (media.PeerStats{}) {
		return
	}
	stats := s.sampled
	quality := &protocol.Quality{
		Level: level(stats), Loss: stats.Loss, UplinkLoss: stats.UplinkLoss,
		EstimateBps: stats.EstimateBps, UplinkEstimateBps: stats.UplinkEstimateBps,
		RTTMillis: stats.RTT.Milliseconds(), Resends: stats.Resends, Refusals: stats.Refusals,
		NarrowPath: s.media.Narrow(), UnheardMillis: s.media.SinceMedia().Truncate(time.Second).Milliseconds(),
	}
	if s.features.Adaptive {
		quality.Recent, quality.Others = s.recent, l.otherLinks(s)
	}
	s.send(protocol.Message{Type: protocol.TypeQuality, Quality: quality})
}

func (l *lesson) otherLinks(s *session) map[string]protocol.OtherLink {
	links := map[string]protocol.OtherLink{}
	for _, other := range l.sessions {
		link := protocol.OtherLink{Recent: other.recent, RTTMillis: other.sampled.RTT.Milliseconds(), NoCopies: !other.features.RED}
		if other.sampled.Short {
			link.LimitBps = other.sampled.EstimateBps
		}
		if other.sampled.KnowsSmallOffset {
			link.SmallOffset = new(other.sampled.SmallOffset)
		}
		if other != s {
			links[other.claims.Member] = link
		}
	}
	return links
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
