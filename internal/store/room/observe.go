package room

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// believedFor is the longest silence for which a standby's word is taken. An owner would have reported a longer
	// absence, so it may be only the connection with the standby that has failed.
	believedFor = LeaveAfter + 2*accuracy

	never Millis = math.MaxInt64
)

// Observe adds to the attendance what the owner knows. The presence must be newer than the record, and than at.
func (r *Room) Observe(p Presence, at time.Time) {
	a, stays := &r.Attendance, r.review(p, at)
	if slices.ContainsFunc(stays, func(s Stay) bool { return s.Unseen || r.mayHaveLaterPacket(s, p.Hearing, MillisOf(at)) }) {
		p.Hearing = r.withBooks(p.Hearing, MillisOf(at))
		stays = r.review(p, at)
	}
	stored := copy(a.Stays, stays)
	r.doubtOwner(p, MillisOf(at))
	if r.replay(stays[stored:], at); len(a.Stays) > 0 {
		a.Observed = MillisOf(at)
	}
	a.Lost = 0
}

// mayHaveLaterPacket reports whether an earlier owner may show that a gap is shorter than it seems. A standby hears only some of a member's packets.
func (r *Room) mayHaveLaterPacket(s Stay, h Hearing, now Millis) bool {
	return !s.Final && !s.Open() && len(h.unwatched(s.Until, min(now, s.Until.add(believedFor)))) > 0 && len(r.Bookkeepers()) > 1
}

// StaysAt returns the record's stays as Observe would leave them, with those that it would move to a page.
func (r Room) StaysAt(p Presence, at time.Time) []Stay {
	r = r.Clone()
	r.Observe(p, at)
	stays := append(StaysIn(r.Attendance.NewPages), r.Attendance.Stays...)
	for i, s := range stays {
		stays[i].Estimated = s.Estimated || s.Unseen
	}
	return stays
}

// NeedsObserving reports whether Observe has something to store that cannot wait for the next write.
func (r *Room) NeedsObserving(p Presence, at time.Time) bool {
	a, stays := r.Attendance, r.review(p, at)
	watched := slices.ContainsFunc(stays, func(s Stay) bool { return s.Open() && s.Role.Watches() }) // so no release will end the lesson
	for i, s := range a.Stays {
		cameOrWent := s.Open() != stays[i].Open() || !s.Open() && stays[i].Until > s.Until.add(accuracy)
		// Only a write can rule out that someone who has left is back elsewhere.
		if cameOrWent || (r.Outbox.On || watched) && !s.Final && r.hasLeft(stays[i], at) {
			return true
		}
	}
	return len(stays) > len(a.Stays) || a.Lost != 0
}

// review returns the record's stays as the owner sees them, and then those that no join has stored.
func (r *Room) review(p Presence, at time.Time) []Stay {
	stays := slices.Clone(r.Attendance.Stays)
	p.Hearing = p.Hearing.watchedSince(r.Epoch - 1) // an heir has watched the rest itself
	for i, s := range stays {
		if !s.Final {
			stays[i] = r.follow(s, stays, p, at)
		}
	}
	for _, span := range p.Hearing.Spans {
		for _, part := range unbilled(span, stays) {
			if s, begins := r.stayFrom(span, part, stays, p, at); begins {
				stays = append(stays, r.follow(s, stays, p, at))
			}
		}
	}
	return stays
}

// follow takes a stay as far as the evidence goes, but not into a later one among the others, and closes it if the member has gone.
func (r *Room) follow(s Stay, others []Stay, p Presence, at time.Time) Stay {
	now, next, stored := MillisOf(at), nextStay(s, others), s.Until
	s = r.barred(s, at)
	s, resumed := extend(s, p.Hearing, min(next, orNever(s.Barred)), now)
	next = min(next, resumed)

	connected := hasClient(p.Clients, s.Member)
	heard := s.lastSign()
	switch {
	case s.Barred != 0 || next != never || !connected || now > heard.add(LeaveAfter):
		if s.empty() && s.Open() && (next != never || now > s.From.add(LeaveAfter)) {
			s.Barred = min(cmp.Or(s.Barred, now), next, heard.add(LeaveAfter))
		}
		s.Opened = 0
	case s.Until > stored:
		s.Opened = cmp.Or(s.Opened, s.Until)
	}
	s.Unseen = s.Unseen && !s.Open()
	return s
}

// nextStay is when the same member's next one begins, or never.
func nextStay(s Stay, others []Stay) Millis {
	next := never
	for _, other := range others {
		if other.Member == s.Member && other.From > s.From {
			next = min(next, other.From)
		}
	}
	return next
}

// extend adds to a stay the spans that continue it, up to a limit. It also returns the start of the first that comes too late or in a new role, or never.
func extend(s Stay, h Hearing, limit, now Millis) (_ Stay, resumed Millis) {
	var last Span
	stored, resumed := s.Until, never
	for _, span := range h.Spans {
		if span.Member != s.Member || span.Until < s.From || span.From >= limit {
			continue
		}
		otherRole := span.Role.isNot(s.Role) && span.From >= s.Until
		if otherRole && s.Barred != 0 { // it follows the bar, by a clock that is behind
			continue
		}
		if span.From > s.due() || otherRole && last.Role == s.Role {
			resumed = span.From
			break
		}
		s.EndHeard = s.EndHeard || s.Estimated && min(span.Until, limit) > s.Until
		s.Until, s.Due, last = max(s.Until, min(span.Until, limit)), 0, span
	}
	if s.Open() || s.Unseen || s.Until > stored {
		s.Unseen = slices.ContainsFunc(h.unwatched(s.Until, min(limit, now, resumed)), func(gap Span) bool { return mayHide(gap, s, last) })
	}
	return s, resumed
}

// mayHide reports whether a stay may have gone on in a time that no owner is known to have watched. Last is its latest span, if any.
func mayHide(gap Span, s Stay, last Span) bool {
	cameBack := last.Listened < s.Opened && s.Opened < gap.Until
	gone := gap.From > s.due() || last.Ended && !cameBack
	knownSilent := gap.Until <= min(last.Listened.add(accuracy), s.Until.add(believedFor))
	return !gone && !knownSilent && gap.Until > gap.From.add(accuracy)
}

// uncovered returns the parts of a span that are in none of the stays.
func uncovered(span Span, stays []Stay) []Span {
	parts := []Span{span}
	for _, s := range stays {
		if s.Member == span.Member {
			parts = cut(parts, s.From, s.Until)
		}
	}
	return parts
}

// unbilled is uncovered, less all that follows the start of an open stay.
func unbilled(span Span, stays []Stay) []Span {
	parts := uncovered(span, stays)
	for _, s := range stays {
		if s.Member == span.Member && s.Open() {
			parts = cut(parts, s.From, never)
		}
	}
	return parts
}

// stayFrom returns the stay that an unbilled part of a span begins: the store was down, or the connection outlasted a long outage.
// It reports false for what the record has barred or taken in, and for what clocks and delays leave over at a stay's edges. AddLate has the last word on those.
//
// A packet may be noted only after a write that is dated later. So a span that began before Observed can still be news.
func (r *Room) stayFrom(span, part Span, stays []Stay, p Presence, at time.Time) (Stay, bool) {
	a := r.Attendance
	var earlier Stay
	for _, s := range a.Stays {
		if s.Member == span.Member && earlier.From <= s.From && s.From <= part.From {
			earlier = s
		}
	}
	role := r.roleIn(span)
	if role.Watches() {
		return r.watchersStay(span, part, role, p, at)
	}
	whole, takenIn := part.From == span.From, max(a.Observed, a.Paged)
	if whole && earlier.Open() { // a write that had seen the span would have closed that
		takenIn = 0
	}
	takenIn = max(takenIn, a.Started) // time before the running lesson is another's, and is billed late
	from := max(part.From, takenIn)
	early := slices.ContainsFunc(stays, func(s Stay) bool {
		return s.Member == span.Member && part.From < s.From && s.From <= from.add(accuracy)
	})
	// A relay that had missed an end went on with the lesson before it.
	missedEnd := 0 < span.Term && span.Term < r.Term() && span.From <= earlier.Cut
	if early || missedEnd || part.From >= orNever(earlier.Barred) || part.Until <= takenIn || r.ClosedBy(part.From.Time()) {
		return Stay{}, false
	}
	if whole { // its stay may be in an earlier lesson's page
		part.From = from
	}
	s := Stay{Member: span.Member, Role: role, From: from, Until: from, Opened: from, Barred: earlier.Barred}
	// Each write moves Observed on, so a span that had to outlast it by some seconds might never do so.
	goesOn := whole && !span.Ended && hasClient(r.Clients, span.Member) && hasClient(p.Clients, span.Member)
	return s, from == span.From || (goesOn || part.Until > part.From.add(accuracy)) && (whole || !span.Ended) && r.counts(span.Member, at)
}

// watchersStay is stayFrom for an observer or an assistant who is there during a lesson. Their stay begins no earlier than that,
// nor in the time of the pages, which may have it already.
func (r *Room) watchersStay(span, part Span, role Role, p Presence, at time.Time) (Stay, bool) {
	a, from := r.Attendance, max(part.From, r.Attendance.Started, r.Attendance.Paged)
	isThere := part.Until == span.Until && !span.Ended && part.Until > from && hasClient(p.Clients, span.Member) && r.counts(span.Member, at)
	return Stay{Member: span.Member, Role: role, From: from, Until: from, Opened: from}, isThere && a.Started != 0 && !a.isFull()
}

// replay stores new stays and makes others final, in order of time. So where lessons end does not depend on when it runs.
func (r *Room) replay(unstored []Stay, at time.Time) {
	a := &r.Attendance
	arrivals := slices.DeleteFunc(slices.Clone(a.Stays), func(s Stay) bool { return !s.holdsLesson() || s.From <= max(a.Started, a.Observed) })
	arrivals = append(arrivals, unstored...)
	slices.SortStableFunc(arrivals, func(a, b Stay) int { return cmp.Compare(a.From, b.From) })
	for _, s := range arrivals {
		r.settle(s.From, func(other Stay) bool { return !other.Open() && other.leftAt() < s.From })
		if slices.Contains(unstored, s) {
			r.begin(s)
		} else {
			r.startLesson(s.From)
		}
	}
	r.settle(never, func(s Stay) bool { return r.hasLeft(s, at) })
}
