package media

import "time"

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

func (l VideoLimit) withholds(tutor bool) bool { return l == NoVideo || l == TutorVideo && !tutor }

// obeyVideoLimit brings the peer's videos in line with its room's limit and its own role.
func (p *Peer) obeyVideoLimit(now time.Duration) {
	for _, s := range p.up.videos {
		if withheld := p.room.videoLimit.withholds(p.config.Tutor); s.source.Withheld() != withheld {
			s.withhold(now, withheld)
		}
	}
}

func (s *stream) withhold(now time.Duration, withheld bool) {
	if s.source.Withhold(withheld); withheld {
		s.requests.Cancel()
		s.brokenAt = max(s.brokenAt, s.gaps.Abandon(&s.packets)) // The publisher is not told of them as lost.
	} else {
		s.up.peer.reports.hurry()
	}
	for _, sub := range s.subscriptions {
		sub.claim.Follow(now)
		sub.down.measureDemand(now)
	}
}
