package room

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxAwaited stays may wait for an owner's word. One that has let more gather is not writing, and the record must stay bounded.
	maxAwaited = MaxStays / 2
	// strandedFor is how long a lesson outlasts all of its relays. They may only be cut off, and still be carrying it.
	strandedFor = 15 * time.Minute
)

// Track brings the attendance into line with a change of the record. It ends no stay of which the owner may know more.
func (r *Room) Track(before *Room, at time.Time) {
	now, a := r.trackMetadata(before, MillisOf(at)), &r.Attendance
	for _, s := range a.Stays { // no stay is cut before another's start, whichever clock dated that
		switch {
		case s.From > MillisOf(at).add(MaxSkew):
		case s.empty() && (s.Final || r.barred(s, at).Barred != 0): // or its member's next would begin after the change: see after
			now = max(now, s.From+1)
		case !s.Final:
			now = max(now, s.From)
		}
	}
	reopened := !r.IsSame(*before)
	deserted, overrun := reopened || r.releasedSince(before), len(a.Stays)-len(a.finished()) > maxAwaited
	classIsThere := !deserted && r.Ended <= before.Ended && slices.ContainsFunc(a.Stays, func(s Stay) bool { return s.Open() && s.holdsLesson() && before.barred(s, at).Barred == 0 })
	r.trackBars(before, at, now)
	if deserted || overrun {
		a.Stays = r.closed(func(s Stay) bool { return deserted || s.Barred != 0 }, before.Epoch, at)
	}
	if reopened {
		r.settleAll()
	} else if deserted || overrun {
		r.replay(nil, at)
	}
	if !a.AnyoneThere() {
		a.Lost = 0
	}
	r.trackLife(before, now)
	r.trackStop(before)
	for _, watchers := range []bool{false, true} { // the class first, whose lesson those join
		for _, client := range r.Clients {
			switch member := memberOf(client); {
			case !r.counts(member, at) || r.roleOf(member).Watches() != watchers:
			case !slices.Contains(before.Clients, client):
				r.trackJoin(member, before.Devices[member].Client != client, now)
			case r.wasWaiting(before, member) || before.HasLetIn(member) && before.roleOf(member) != r.roleOf(member):
				r.trackAdmission(member, classIsThere, now)
			}
		}
	}
	for i, s := range a.Stays {
		if a.Started != 0 && (!s.Final || s.Lesson == 0) {
			a.Stays[i].Lesson = a.Lesson()
		}
	}
	r.trackOwners(before)
	r.moveFinished()
	a.evidence = nil
}

// trackBars cuts the stays that a change ends, and notes when their members count again. Now is the change's date.
func (r *Room) trackBars(before *Room, at time.Time, now Millis) {
	a := &r.Attendance
	for i, s := range a.Stays {
		if s.Back == 0 && now < s.Cut.add(LeaveAfter) && r.IsSame(*before) && r.counts(s.Member, at) && !before.counts(s.Member, at) {
			s.Back, a.Stays[i].Back = now, now
		}
		if s.Final {
			continue
		}
		s.Role = cmp.Or(s.Role, before.roleOf(s.Member))
		if s = before.barred(s, at); s != r.barred(s, at) || s.Barred == 0 && r.Ended > before.Ended {
			s.Barred, s.Cut = now, now // also if the change closes the room as of an earlier time
			if opens := MillisOf(r.Opens); r.HasLetIn(s.Member) && now < opens && opens < now.add(LeaveAfter) {
				s.Back = opens // which no change will mark
			}
		} else if s.Barred == 0 && s.Open() {
			s.Recorded = s.Recorded || r.Record
		}
		a.Stays[i] = s
	}
}

// NoteStranded is for a room that has no live relay. In time that ends its lesson. Its events go to the backlog.
func (r *Room) NoteStranded(at time.Time) {
	now, a := MillisOf(at), &r.Attendance
	r.Outbox.stranded = true
	if a.Lost = cmp.Or(a.Lost, now); a.AnyoneThere() && now < a.Lost.add(strandedFor) {
		return
	}
	a.Stays = r.closed(func(Stay) bool { return true }, r.Epoch, at)
	r.replay(nil, at)
}

// closed returns the record's stays, with some ended where the books do. It is for when the owner of an epoch will say no more.
func (r Room) closed(which func(Stay) bool, epoch uint64, at time.Time) []Stay {
	inDoubt := func(s Stay) bool { return (s.Open() || s.Unseen) && which(s) }
	if r.Attendance.Stays = slices.Clone(r.Attendance.Stays); !slices.ContainsFunc(r.Attendance.Stays, inDoubt) {
		return r.Attendance.Stays
	}
	p, stays := Presence{Hearing: r.withBooks(Hearing{}, MillisOf(at)).watchedSince(epoch)}, r.Attendance.Stays
	for i, s := range stays {
		if inDoubt(s) {
			stays[i] = r.follow(s, stays, p, at)
		}
	}
	return stays
}

// releasedSince reports whether the room has been without an owner, if only within one change.
func (r *Room) releasedSince(before *Room) bool {
	kept := slices.ContainsFunc(r.Clients, func(client string) bool { return slices.Contains(before.Clients, client) })
	return r.Owner == "" || before.Owner == "" || r.Epoch != before.Epoch && len(before.Clients) > 0 && !kept
}

// barred cuts a stay short if its member does not count, or has another role.
func (r *Room) barred(s Stay, at time.Time) Stay {
	switch {
	case s.Final || s.Barred != 0:
	case r.ClosedBy(at):
		s.Barred, s.Cut = MillisOf(r.Closes), MillisOf(r.Closes)
	case !r.counts(s.Member, at) || s.Role != "" && s.Role != r.roleOf(s.Member):
		s.Barred, s.Cut = MillisOf(at), MillisOf(at)
	}
	return s
}

// counts reports whether a member's time is attendance.
func (r *Room) counts(id string, at time.Time) bool {
	return r.HasLetIn(id) && !r.ShutAt(at)
}

// ShutAt reports whether a time is outside the room's hours. Its clients may have come by another node's clock.
func (r Rules) ShutAt(at time.Time) bool { return r.ClosedBy(at) || r.OpensAfter(at.Add(MaxSkew)) }

func (r *Room) roleOf(id string) Role {
	member, _ := r.Member(id)
	return member.Role
}

// HasLetIn reports whether someone is a member, and does not wait.
func (r *Room) HasLetIn(id string) bool {
	i := r.indexOf(id)
	return i >= 0 && !r.Members[i].Waiting
}

// wasWaiting is false for a new member whose ID has an earlier one's client listed.
func (r *Room) wasWaiting(before *Room, id string) bool {
	member, _ := r.Member(id)
	was, _ := before.Admit(id, member.Incarnation)
	return was.Waiting
}

// current returns the member's stay that can go on, or nil.
func (a Attendance) current(member string, now Millis) *Stay {
	for i, s := range slices.Backward(a.Stays) {
		if s.Member == member && !s.Final && s.Barred == 0 && (s.Open() || now <= s.leftAt()) {
			return &a.Stays[i]
		}
	}
	return nil
}

// lasts reports whether one of some stays has had a packet or a dial within LeaveAfter, which shows that its lesson is not over.
// An open stay does not, since the record lags for as long as its owner cannot write. It stores what only the books show.
func (r *Room) lasts(which func(Stay) bool, now Millis) bool {
	a := &r.Attendance
	isRecent := func(s Stay) bool { return s.holdsLesson() && which(s) && now <= s.lastSign().add(LeaveAfter) }
	if slices.ContainsFunc(a.Stays, isRecent) {
		return true
	}
	for i, s := range a.Stays {
		if !s.holdsLesson() || !s.Open() || !which(s) {
			continue
		}
		heard, _ := a.inBooks(Hearing{})
		if s, _ = extend(s, heard, min(nextStay(s, a.Stays), orNever(s.Barred)), now); isRecent(s) {
			a.Stays[i].Until, a.Stays[i].Due = s.Until, s.Due
			return true
		}
	}
	return false
}

// trackJoin holds a member's stay open, or begins an empty one. In a lesson that is full, or may be over,
// their first packet does, since only its owner can end it.
func (r *Room) trackJoin(member string, newClient bool, now Millis) {
	a := &r.Attendance
	s := a.current(member, now)
	if s != nil && (!newClient || s.From >= a.Stopped) {
		if s.Opened = now; newClient && s.empty() && now < s.due() { // its packets do not show that the first join worked
			s.Due = max(now, s.From.add(accuracy))
		}
		return
	}
	begins := !a.isFull() && (a.Started == 0 || r.lasts(func(s Stay) bool { return s.Barred == 0 }, now))
	if s != nil { // it may be in a bill that has gone out
		s.Barred, s.Cut, s.Back = now, now, now
	}
	if begins {
		r.begin(Stay{Member: member, Role: r.roleOf(member), From: now, Until: now, Opened: now})
	}
}

// trackAdmission follows an admission or a new role. Unlike a join, neither is a sign that the member is there.
// So it begins an empty stay only in a lesson that goes on anyway. In any other case their first packet does.
func (r *Room) trackAdmission(member string, classIsThere bool, now Millis) {
	a := &r.Attendance
	if !classIsThere || a.Started == 0 || a.isFull() || !r.lasts(func(s Stay) bool { return s.Barred == 0 || s.Barred == now }, now) {
		a.Observed = cmp.Or(a.Observed, now.add(-accuracy)) // or an owner of release 0.6 would mark the stay as an estimate
		a.Admitted = now
	} else if a.current(member, now) == nil {
		r.begin(Stay{Member: member, Role: r.roleOf(member), From: now, Until: now, Opened: now, Due: now.add(accuracy), Admitted: true})
	}
}
