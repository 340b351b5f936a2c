package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/track"
)

// VideoLimit is how far a relay that is short of CPU has lowered a room's videos. Audio always flows.
type VideoLimit uint8

// The limits, from the loosest. A camera is small only for viewers who can take its small encoding.
const (
	AllVideo      VideoLimit = iota
	SmallStudents            // students' cameras are small
	SmallCameras             // all cameras are
	TutorVideo               // and students' are paused, which leaves the tutor's and any screen
	NoVideo
)

// LimitVideo sets the limit. Each
// publisher's video follows within 100 ms, so that their keyframes are spread out.
func (r *Room) LimitVideo(limit VideoLimit) { r.videoLimit = limit }

// VideoLimit is the limit in force.
func (r *Room) VideoLimit() VideoLimit { return r.videoLimit }

// ceiling is the highest rung that a video may have.
func (l VideoLimit) ceiling(of *stream) allocate.Rung {
	switch tutor := of.source.Tutor(); {
	case l == NoVideo:
		return allocate.Paused
	case of.id == track.Screen || l == AllVideo || l == SmallStudents && tutor:
		return allocate.Top
	case l == TutorVideo && !tutor:
		return allocate.Paused
	}
	return allocate.Low
}

// obeyVideoLimit brings the peer's videos in line with its room's limit and its own role.
func (p *Peer) obeyVideoLimit(now time.Duration) {
	changed := false
	for _, s := range p.up.videos {
		if ceiling := min(p.room.videoLimit.ceiling(s), s.uplinkCeiling(now)); s.source.Ceiling() != ceiling {
			s.setCeiling(ceiling)
			changed = true
		}
	}
	if !changed {
		return
	}
	for _, viewer := range p.room.peers {
		for _, c := range viewer.down.claims {
			if c.from == p && c.viewed() {
				c.Follow(now)
			}
		}
		viewer.down.measureDemand(now)
	}
}

func (s *stream) setCeiling(ceiling allocate.Rung) {
	if s.source.SetCeiling(ceiling); s.source.Withheld() {
		s.requests.Cancel()
		s.brokenAt = max(s.brokenAt, s.gaps.Abandon(&s.packets, s.packets.End())) // The publisher is not told of them as lost.
	} else {
		s.up.peer.reports.hurry()
	}
}
