package lesson

import (
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/negotiate"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/track"
)

// A member who lacks AV1 costs the class only the encodings that they are sent. See journal/mixed-codecs.md.

const (
	// av1AgainAfter spares a layout that follows the speaker an offer and a keyframe at each turn.
	av1AgainAfter = 30 * time.Second
	// Slides in VP8 freeze a third of the time on links under these rates. Such a link may
	// not show itself while they are in AV1, so it is remembered for slowFor.
	slowDownlinkBps, slowUplinkBps = 1_200_000, 1_000_000
	slowFor                        = 2 * time.Minute
)

// vp8Demand is what a lesson knows of the large encodings that must be in VP8.
type vp8Demand struct {
	neededAt    map[memberVideo]time.Time
	keptOnOwner map[string]track.Needs
	slowAt      time.Time // when one of the class last had a slow link
}

type memberVideo struct {
	member string
	source track.Source
}

func (s *Session) lacksAV1() bool { return !s.features.AV1 || s.party.DeclinedAV1() }

// keptAV1 returns, by member, the large encodings that nobody who lacks AV1 needs. A small one is never kept, so each camera shows at once.
func (l *Lesson) keptAV1(allowed negotiate.Formats) map[string]track.Needs {
	d := &l.vp8
	if allowed.AV1 {
		d.neededAt = nil
		return nil
	}
	if d.neededAt == nil {
		d.neededAt = map[memberVideo]time.Time{}
	}
	maps.DeleteFunc(d.neededAt, func(_ memberVideo, at time.Time) bool { return l.since(at) >= av1AgainAfter })
	if slices.ContainsFunc(l.sessions, (*Session).slowsClass) {
		d.slowAt = l.now
	}
	kept := map[string]track.Needs{}
	for _, member := range l.record.Members {
		for _, source := range []track.Source{track.Camera, track.Screen} {
			video := memberVideo{member.ID, source}
			onOwner := l.withoutAV1.onOwner && !d.keptOnOwner[member.ID].Has(source, 0)
			if onOwner || slices.ContainsFunc(l.sessions, func(s *Session) bool { return l.needsVP8(s, video) }) {
				d.neededAt[video] = l.now
			}
			if _, needed := d.neededAt[video]; !needed && member.TakesPart() && member.Role.Sources().Has(source) {
				kept[member.ID] = kept[member.ID].With(source, 0)
			}
		}
	}
	return kept
}

// needsVP8 reports whether a session needs a video's large encoding in that codec.
func (l *Lesson) needsVP8(s *Session, video memberVideo) bool {
	member := l.memberOf(s)
	switch {
	case !s.lacksAV1() || member.Waiting:
		return false
	case member.Role.Watches() && (l.since(l.vp8.slowAt) < slowFor || video.source == track.Camera && s.features.Adaptive):
		return false
	}
	return video.source == track.Screen || !s.features.Adaptive || !slices.ContainsFunc(s.views, func(v protocol.View) bool {
		return v.Member == video.member && v.Track == video.source && v.Size != track.Large
	})
}

func (s *Session) slowsClass() bool {
	link := s.sampled
	return !s.access.Watcher && (link.Short && link.EstimateBps < slowDownlinkBps || link.SendsVideo && link.UplinkEstimateBps > 0 && link.UplinkEstimateBps < slowUplinkBps)
}
