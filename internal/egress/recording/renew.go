package recording

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// moveTo goes on in another folder, since some jobs have voided the present one. Those whom they spare lose no frame.
// The others are named again only once they are heard, since one who has gone stays on the roster for a while.
func (s *session) moveTo(now time.Time, next folder, jobs room.Jobs) {
	for id, c := range s.cutters {
		s.settle(id, c)
	}
	s.end(now)
	s.folder, s.notes, s.dormant = next.name, 0, s.dormant || jobs.Whole()
	for id, c := range s.cutters {
		if c.next = 0; jobs.Take(id.member) {
			delete(s.cutters, id)
		}
		if id.source.Video() && s.state.sends(id) {
			s.askForKeyframe(id)
		}
	}
	for _, p := range s.roster {
		if jobs.Take(p.Member) {
			s.withheld[p.Member] = s.millis(now)
		}
	}
	if s.state.People = s.shown(s.roster); s.joined() {
		s.mark(now)
	}
}

// meet withholds, as moveTo does, those who were erased before the session began. It cannot tell who has been heard since.
func (s *session) meet(now time.Time, roster []person) {
	for _, p := range roster {
		if !s.met[p.Member] && s.erased.Take(p.Member) {
			s.met[p.Member], s.withheld[p.Member] = true, s.millis(now)
		}
	}
}

func (s *session) shown(roster []person) []person {
	return slices.DeleteFunc(slices.Clone(roster), func(p person) bool { return s.withheld[p.Member] != 0 })
}

// hear takes the capture time of a member's frame, and reports whether that followed any erasure of theirs.
func (s *session) hear(member string, at int64) bool {
	since := s.withheld[member]
	if at < since {
		return false
	}
	if s.dormant {
		s.dormant, s.unsaved = false, nil
		s.mark(s.ranAt)
	}
	if since != 0 {
		delete(s.withheld, member)
		s.note(s.ranAt, func(*state) {})
		if _, told := s.told[member]; told { // or else they have left the roster meanwhile
			s.told[member] = since
		}
	}
	return true
}
