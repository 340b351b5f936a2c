package recording

import (
	"time"

	"github.com/brightbay/brightrelay/internal/track"
)

// lostAfterMS is longer than a picture is incomplete on a sound link.
const lostAfterMS = 500

// lostScreen says that a member's screen was not still from At on. It holds until a picture follows the one that ended at After.
type lostScreen struct {
	Member string `json:"member"`
	After  int64  `json:"after_ms"`
	At     int64  `json:"at_ms"`
}

// lackScreen is called often while a member's latest picture is missing.
func (s *session) lackScreen(now time.Time, member string) {
	id := trackID{member, track.Screen}
	c := s.cutters[id]
	if c == nil || c.next == 0 || !s.state.sends(id) {
		return
	}
	if c.lack.After != c.segment.Until {
		c.lack, c.lackNoted = lostScreen{member, c.segment.Until, s.millis(now)}, false
	} else if !c.lackNoted && s.millis(now)-c.lack.At >= lostAfterMS {
		s.lostScreens, c.lackNoted = append(s.lostScreens, c.lack), true
	}
}

// screenLostAt returns when the picture after one that ended at a time was first known to be missing.
func (h history) screenLostAt(after int64) (at int64, lost bool) {
	for _, s := range h.sessions {
		for _, l := range s.lostScreens {
			if l.Member == h.id.member && l.After == after {
				return l.At, true
			}
		}
	}
	return 0, false
}
