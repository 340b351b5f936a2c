package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/allocate"
)

// VideoLimit says whose video a room forwards. Audio always flows.
type VideoLimit uint8

// The limits, from the loosest.
const (
	AllVideo VideoLimit = iota
	TutorVideo
	NoVideo
)

// LimitVideo pauses or resumes videos, for a relay that is short of CPU. Each
// publisher's video follows within 100 ms, so that their keyframes are spread out.
func (r *Room) LimitVideo(limit VideoLimit) { r.videoLimit = limit }

// VideoLimit is the limit in force.
func (r *Room) VideoLimit() VideoLimit { return r.videoLimit }

// ceiling is the highest rung that a video may have.
func (l VideoLimit) ceiling(tutor bool) allocate.Rung {
	if l == NoVideo || l == TutorVideo && !tutor {
		return allocate.Paused
	}
	return allocate.Top
}

// obeyVideoLimit brings the peer's videos in line with its room's limit and its own role.
func (p *Peer) obeyVideoLimit(now time.Duration) {
	changed := false
	for _, s := range p.up.videos {
		if ceiling := p.room.videoLimit.ceiling(p.config.Tutor); s.source.Ceiling() != ceiling {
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
