package room

import (
	"slices"
	"time"
)

// Observe adds to the attendance what the owner knows. The presence must be newer than the record.
func (r *Room) Observe(p Presence, at time.Time) {
	now, a := millis(at), &r.Attendance
	r.judgeAll(p, at)
	for _, heard := range p.Heard {
		if stay, missing := r.missing(heard, p, now); missing {
			r.arrive(stay)
			r.judgeAll(p, at)
		}
	}
	if len(a.Stays) > 0 {
		a.Observed = now
	}
}

// NeedsObserving reports whether Observe has something to store that cannot wait for the next write.
func (r *Room) NeedsObserving(p Presence, at time.Time) bool {
	now := millis(at)
	for _, s := range r.Attendance.Stays {
		stale := now > max(s.Until, s.Opened).add(r.checkpointEvery())
		if s.Open() && (stale || !r.counts(s.Member, at) || !r.judge(s, p, now).Open()) {
			return true
		}
		if r.Outbox.On && !s.Final && r.hasLeft(s, at) { // only a write can rule out that they are back elsewhere
			return true
		}
	}
	return slices.ContainsFunc(p.Heard, func(heard Heard) bool { _, missing := r.missing(heard, p, now); return missing })
}

func (r *Room) judgeAll(p Presence, at time.Time) {
	for i, s := range r.Attendance.Stays {
		if s.Open() {
			r.Attendance.Stays[i] = r.judge(s, p, millis(at))
		}
	}
	r.settle(at, false)
}

// judge returns an open stay as the owner sees it.
func (r *Room) judge(s Stay, p Presence, now Millis) Stay {
	until, guessed := s.Until, false
	if began := now.add(-p.Owned); s.Until < began {
		until, guessed = r.estimate(s, began), true
	}
	for _, heard := range p.Heard {
		first, last := now.add(-heard.First), now.add(-heard.Last)
		if heard.Member == s.Member && last >= until && first <= max(until, s.Opened).add(LeaveAfter) {
			until, guessed = s.bounded(last), false
		}
	}
	connected := slices.ContainsFunc(p.Clients, func(client string) bool { return memberOf(client) == s.Member })
	if s.Barred != 0 || !connected || now > max(until, s.Opened).add(LeaveAfter) {
		s.Until, s.Estimated, s.Opened = until, s.Estimated || guessed, 0
	} else if !guessed {
		s.Until = until
	}
	return s
}

// missing returns a stay that no join has stored: the store was down, or the connection outlasted a long outage.
func (r *Room) missing(heard Heard, p Presence, now Millis) (Stay, bool) {
	a, first, last := r.Attendance, now.add(-heard.First), now.add(-heard.Last)
	known := a.Observed
	for _, s := range a.Stays {
		if s.Member == heard.Member && s.Open() {
			return Stay{}, false
		} else if s.Member == heard.Member {
			known = max(known, s.Until)
		}
	}
	// If nothing is known, the stay may have begun on another relay, before the cluster kept attendance.
	stay := Stay{Member: heard.Member, From: first, Until: last, Opened: last, Estimated: known == 0}
	if first > known && heard.Last < p.Owned && r.counts(heard.Member, first.Time()) {
		return stay, true
	}
	stay.From = last
	return stay, heard.Connected && heard.Last < LeaveAfter/2 && r.counts(heard.Member, now.Time())
}
