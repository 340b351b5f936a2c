package recording

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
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

// vouchAfterMS is well over what a relay takes to say that it no longer hears a member, and a recorder to notice that it is cut off.
const vouchAfterMS = unheardMS + 2000

// vouch names again those who send no frame, and whom the relay has heard since they were withheld. Its roster would have said otherwise by now.
func (s *session) vouch(now time.Time) {
	if !s.state.Connected {
		return
	}
	for _, p := range s.roster {
		since := s.withheld[p.Member]
		hasDevice := slices.Contains(p.Sending, track.Microphone) || slices.Contains(p.Sending, track.Camera) // whose frames would tell
		if since == 0 || hasDevice || p.Unheard != 0 || s.millis(now)-max(since, s.steadySince) < vouchAfterMS {
			continue
		}
		there := max(since, s.listed[p.Member])
		if s.dormant {
			s.dormant, s.unsaved = false, []state{{At: there, Connected: true, People: []person{}}}
		}
		delete(s.withheld, p.Member)
		s.note(now, func(*state) {})
		last := &s.unsaved[len(s.unsaved)-1]
		last.People = slices.Clone(last.People)
		last.People[slices.IndexFunc(last.People, func(named person) bool { return named.Member == p.Member })].Since = there
	}
}

// withVouched adds those who have a Since to the states that left them out. The states are in order.
func withVouched(states []state) {
	for i, now := range states {
		for _, p := range now.People {
			for before := i - 1; p.Since != 0 && before >= 0 && states[before].At >= p.Since; before-- {
				if _, has := states[before].find(p.Member); !has {
					states[before].People = append(states[before].People, person{Member: p.Member, Name: p.Name, Role: p.Role})
				}
			}
		}
	}
}

// meet takes a roster. One on it who has not been heard since the session began may be gone, and erased by a job that its folder has passed.
func (s *session) meet(roster []person) []person {
	roster = slices.Clone(roster)
	for i, p := range roster {
		known := slices.IndexFunc(s.roster, func(was person) bool { return was.Member == p.Member && was.Unheard != 0 })
		if p.Unheard == 0 {
			s.proven[p.Member] = true
		} else if known >= 0 { // or each roster would be a change
			roster[i].Unheard = s.roster[known].Unheard
		}
	}
	return roster
}

// provenOnly is for states that are about to be stored. So one who is heard by then is named from the start.
func (s *session) provenOnly(states []state) []state {
	states = slices.Clone(states)
	for i := range states {
		states[i].People = slices.DeleteFunc(slices.Clone(states[i].People), func(p person) bool { return !s.proven[p.Member] })
	}
	return states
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
	if told, is := s.told[member]; is && at >= told && !s.proven[member] {
		s.proven[member] = true
		s.mark(s.ranAt)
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
