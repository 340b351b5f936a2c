package room

import (
	"fmt"
	"slices"
)

// A store that has returned to a snapshot may have a running lesson whose bill has gone out. If no disk shows that, it looks like a plain restart.
//
// Invariant: after such a stop, new clients add nothing to a lesson's first bill unless one of its own is back. See journal/rollbacks.md.

// SuspectStop tells the change in hand that all nodes were down before a time, and that this one's disk cannot vouch for the store. Zero says nothing.
func (r *Room) SuspectStop(before Millis) { r.Attendance.suspected = before }

// mayBeBilled reports whether the running lesson began before a stop, and none of its clients has gone on since.
func (a Attendance) mayBeBilled(stop Millis) bool {
	return a.Started != 0 && a.Started < stop && !slices.ContainsFunc(a.Stays, func(s Stay) bool {
		reloaded := s.Cut != 0 && s.Back == s.Cut // see trackJoin
		return s.From < stop && s.Until >= stop && !reloaded
	})
}

// trackStop notes a suspected stop only in a write that lists a client, and forgets one that the lesson has outlasted.
func (r *Room) trackStop(before *Room) {
	a := &r.Attendance
	if !a.mayBeBilled(a.Stopped) {
		a.Stopped = 0
	}
	if a.Stopped == 0 && a.mayBeBilled(a.suspected) && !slices.Equal(r.Clients, before.Clients) {
		a.Stopped = a.suspected
	}
	a.suspected = 0
}

// bills makes the running lesson's. What followed its Stopped goes into a further one, whose ID no lost history can have used.
func (r *Room) bills(at Millis) (first, further Event) {
	a := &r.Attendance
	isCut := a.mayBeBilled(a.Stopped)
	first = Event{Type: LessonEnded, Name: r.Outbox.endingName("end"), At: at, Lesson: a.Lesson(), Started: a.Started, Stays: a.moved()}
	further = first
	further.Name, further.Further, further.Stays = r.Outbox.endingName(fmt.Sprint(a.Stopped, "_late_end")), true, nil
	for i, s := range a.Stays {
		bill := &first
		if !s.Final {
			continue
		} else if isCut && s.From >= a.Stopped {
			bill = &further
		}
		if a.Named {
			a.Stays[i].Bill, a.Stays[i].Further = bill.Name, bill.Further
		}
		bill.Stays = append(bill.Stays, a.Stays[i])
	}
	first.Stays, further.Stays = InOrder(first.Stays), InOrder(further.Stays)
	return first, further
}
