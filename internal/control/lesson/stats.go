package lesson

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// Repair hides loss below fairLoss entirely, and begins to fail above poorLoss.
	fairLoss = 0.05
	poorLoss = 0.2
)

// Link is one member's recent samples, the oldest first.
type Link struct {
	Member    string
	Connected bool
	Samples   []quality.Sample
}

// Links has one for each member.
func (l *Lesson) Links() (links []Link) {
	for _, member := range l.record.Members {
		link := Link{Member: member.ID, Connected: l.sessionOf(member.ID) != nil}
		if history := l.histories[member.ID]; history != nil {
			link.Samples = history.Samples()
		}
		links = append(links, link)
	}
	return links
}

// sample records the state of a session's link.
func (l *Lesson) sample(s *Session) {
	if s.role != Active || s.stage != connected {
		return
	}
	stats, ok := s.media.Stats()
	if !ok {
		return
	}
	l.emit(Sampled{stats})
	l.growBond(s)
	l.mirrorUplink(s, stats.UplinkEstimateBps)
	if stats.Downlink != nil {
		l.mirrorDownlink(s, *stats.Downlink)
	}
	now, last := l.now, s.sampled
	bps := func(bytes uint64) int { return int(float64(bytes*8) / now.Sub(s.sampledAt).Seconds()) }
	s.recent = protocol.RecentLoss{Down: stats.Down.LossSince(last.Down), Up: stats.Up.LossSince(last.Up)}
	s.lossUnknown = stats.Down == last.Down && stats.MediaBytes != last.MediaBytes
	member := s.member()
	if l.histories[member] == nil {
		l.histories[member] = &quality.History{}
	}
	sample := quality.Sample{
		Time: now.UTC().Truncate(time.Millisecond), DurationMS: int(now.Sub(s.sampledAt).Milliseconds()),
		EstimateBps: stats.EstimateBps, UplinkEstimateBps: stats.UplinkEstimateBps,
		MediaBps: bps(stats.MediaBytes - last.MediaBytes), ResentBps: bps(stats.ResentBytes - last.ResentBytes),
		Sent: quality.SentBetween(last.Sent, stats.Sent),
		Loss: s.recent.Down, UplinkLoss: s.recent.Up, LossUnknown: s.lossUnknown,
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
		Waiting:          l.memberOf(s).Waiting,
		Faults:           s.state.Faults,
		Unmeasured:       !s.state.Measures,
		Transport:        "udp",
		Playback:         s.playback,
	}
	if s.tunnelled() {
		sample.Transport = "turn"
	}
	if !s.hasPath() { // also one who has nothing to send checks the connection
		sample.SilentMS = max(sample.SilentMS, sample.DurationMS)
	}
	l.histories[member].Add(sample)
	l.noteAudience(s, &sample)
	l.report(s, quality.Entry{Sample: &sample, MaxAgeMS: int(l.record.Budget.MaxAge.Milliseconds())})
	s.sampled, s.sampledAt, s.playback = stats, now, quality.Playback{}
	s.standing.note(s.level())
}

// sendQuality tells a client of its link's last sample, and of the others'. A ping that is nearly due goes with it.
func (l *Lesson) sendQuality(s *Session, pings bool) {
	if s.sampled == (media.PeerStats{}) {
		return
	}
	stats := s.sampled
	report := &protocol.Quality{
		Level: s.level(), Loss: stats.Loss, UplinkLoss: stats.UplinkLoss,
		EstimateBps: stats.EstimateBps, UplinkEstimateBps: stats.UplinkEstimateBps,
		RTTMillis: stats.RTT.Milliseconds(), Resends: stats.Resends, Refusals: stats.Refusals,
		LimitBps: stats.LimitBps, NarrowPath: s.media.Narrow(), UnheardMillis: s.media.SinceMedia().Truncate(time.Second).Milliseconds(),
	}
	if s.state.Screen && stats.ScreenEnd != 0 {
		report.ScreenSeq, s.mayLoseScreen = new(uint16(stats.ScreenEnd-1)), true
	}
	if s.features.Adaptive || s.features.Copies {
		report.Recent, report.TURN, report.Others = s.recent, s.tunnelled(), l.otherLinks(s)
	}
	pings = pings && l.mayCheck(s)
	if l.send(s, protocol.Message{Type: protocol.TypeQuality, Quality: report, BeforePing: pings}); pings {
		l.check(s)
	}
}

// otherLinks leaves out those who only watch, since a publisher adapts to each link that it is told of.
// An assistant is there without its downlink, so that sound to and from it is protected on the class's own links.
func (l *Lesson) otherLinks(s *Session) map[string]protocol.OtherLink {
	links := map[string]protocol.OtherLink{}
	for _, other := range l.sessions {
		link := protocol.OtherLink{Recent: other.recent, RTTMillis: other.sampled.RTT.Milliseconds(), TURN: other.tunnelled()}
		link.LimitBps, link.SmallOffset = other.sampled.LimitBps, other.smallOffset
		isAssistant := other.access.Watcher && l.memberOf(other).Role == room.Assistant
		if isAssistant {
			link.Recent.Down, link.LimitBps = 0, 0
		}
		if other != s && (isAssistant || !other.access.Watcher) && !slices.Contains(s.access.Hidden, other.member()) {
			links[other.member()] = link
		}
	}
	return links
}

func (s *Session) level() string {
	stats := s.sampled
	switch loss := max(stats.Loss, stats.UplinkLoss); {
	case loss >= poorLoss || stats.PausedStreams > 0:
		return "poor"
	case loss >= fairLoss:
		return "fair"
	case s.lossUnknown:
		return "unknown"
	}
	return "good"
}
