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

// obeyVideoLimit brings the peer's video in line with its room's limit and its own role.
func (p *Peer) obeyVideoLimit(now time.Duration) {
	s, withheld := p.up.video, p.room.videoLimit.withholds(p.config.Tutor)
	if s == nil || s.source.Withheld() == withheld {
		return
	}
	if s.source.Withhold(withheld); withheld {
		s.requests.Cancel()
		s.brokenAt = max(s.brokenAt, s.gaps.Abandon(&s.packets)) // The publisher is not told of them as lost.
	} else {
		p.reports.hurry()
	}
	for _, sub := range s.subscriptions {
		sub.claim.Follow(now)
		sub.down.measureDemand(now)
	}
}
