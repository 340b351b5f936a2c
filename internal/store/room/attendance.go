package room

import (
	"fmt"
	"slices"
	"time"
)

// Attendance rides on the writes that joins and leaves already make. The record alone says when a member
// comes (Track). Only the owner knows when they were last heard (Observe). See journal/attendance.md.

const (
	// LeaveAfter is the longest absence that is no leave. It spans a reload, a cold failover and a change of network.
	LeaveAfter = 15 * time.Second
	// MaxStays bounds the record. A lesson with that many is ended, and goes on as a new one.
	MaxStays = 200
	// An open stay is stored again this often. That bounds the estimate if all of a room's relays are lost.
	checkpointEvery, checkpointWithEventsEvery = 2 * time.Hour, 15 * time.Minute
	checkpointSlack                            = time.Minute
)

// Millis is a Unix time, which is a third as long in the record as a time.Time.
type Millis int64

// Time is in UTC.
func (m Millis) Time() time.Time { return time.UnixMilli(int64(m)).UTC() }

func (m Millis) add(d time.Duration) Millis { return m + Millis(d.Milliseconds()) }

func millis(t time.Time) Millis { return Millis(t.UnixMilli()) }

// Stay is a time that a member spent in the lesson.
type Stay struct {
	Member string `json:"m"`
	From   Millis `json:"from"`
	// Until is when they were last known to be there.
	Until     Millis `json:"until"`
	Estimated bool   `json:"estimated,omitempty"`
	// Opened is when they last came. It is zero once they have gone.
	Opened Millis `json:"opened,omitempty"`
	// Barred is when the record ended an open stay, which now waits for the owner to say when they were last heard.
	Barred Millis `json:"barred,omitempty"`
	// Final says that it cannot go on.
	Final bool `json:"final,omitempty"`
}

// Open reports whether the member is there, as far as the record knows.
func (s Stay) Open() bool { return s.Opened != 0 }

// Attendance is that of the running lesson, or else of the last one.
type Attendance struct {
	// Started is zero between lessons.
	Started Millis `json:"started,omitempty"`
	Stays   []Stay `json:"stays,omitempty"`
	// Observed is when the owner last stored what it knew.
	Observed Millis `json:"observed,omitempty"`
	// Pages counts the earlier lessons, which each have a key of their own.
	Pages int `json:"pages,omitempty"`
	// NewPages are the last of those, which the change in hand has taken out of the record. The store writes them with it.
	NewPages [][]Stay `json:"-"`
	// Earlier counts the leading Stays that a backup has taken from pages.
	Earlier int `json:"earlier,omitempty"`

	restored []Stay // by the change in hand
}

// AnyoneThere reports whether a stay is open.
func (a Attendance) AnyoneThere() bool { return slices.ContainsFunc(a.Stays, Stay.Open) }

// Includes reports whether a member is there, or has not been away for long enough to have left.
func (a Attendance) Includes(member string) bool { return a.current(member) != nil }

// NeedsRecorder reports whether a lesson is to be recorded, and is not over.
func (r Room) NeedsRecorder(at time.Time) bool {
	return r.Record && !r.Closed && !r.ClosedBy(at) && slices.ContainsFunc(r.Attendance.Stays, func(s Stay) bool { return !s.Final && !r.hasLeft(s, at) })
}

// current returns the member's stay that is not final, or nil.
func (a Attendance) current(member string) *Stay {
	if i := slices.IndexFunc(a.Stays, func(s Stay) bool { return s.Member == member && !s.Final }); i >= 0 {
		return &a.Stays[i]
	}
	return nil
}

// Track brings the attendance into line with a change of the record.
func (r *Room) Track(before *Room, at time.Time) {
	now, a := millis(at), &r.Attendance
	reopened := !r.Created.Equal(before.Created) || before.Closed && !r.Closed
	for i := range a.Stays {
		s := &a.Stays[i]
		if !s.Open() {
			continue
		}
		counts := r.counts(s.Member, at)
		switch {
		case s.Barred != 0:
		case before.ClosedBy(at):
			s.Barred = millis(before.Closes)
		case !counts || reopened:
			s.Barred = now
		}
		kept := func(client string) bool {
			return memberOf(client) == s.Member && slices.Contains(before.Clients, client)
		}
		vanished := a.Observed == before.Attendance.Observed && !slices.ContainsFunc(r.Clients, kept)
		if reopened || vanished || s.Barred != 0 && counts {
			s.Until, s.Estimated, s.Opened = r.estimate(*s, now), true, 0
		}
	}
	r.settle(at, reopened)
	if restored := a.restored; reopened && a.Pages+len(a.Stays)+len(restored) > 0 {
		*a = Attendance{Observed: now} // the owner may still remember the earlier room
		a.addPage(restored)
	}
	for _, client := range r.Clients {
		if member := memberOf(client); r.counts(member, at) && (!slices.Contains(before.Clients, client) || r.admitted(before, member, at)) {
			r.arrive(Stay{Member: member, From: now, Until: now, Opened: now})
		}
	}
}

// admitted reports whether a member who did not count is still the same one. A new one's ID may have an earlier one's client listed.
func (r *Room) admitted(before *Room, id string, at time.Time) bool {
	member, _ := r.Member(id)
	_, same := before.Admit(id, member.Incarnation)
	return same && !before.counts(id, at)
}

// counts reports whether a member's time is attendance.
func (r *Room) counts(id string, at time.Time) bool {
	i := r.indexOf(id)
	return i >= 0 && !r.Members[i].Waiting && !r.ClosedBy(at)
}

// arrive goes on with a member's stay, or begins one, and perhaps a lesson.
func (r *Room) arrive(fresh Stay) {
	a := &r.Attendance
	if s := a.current(fresh.Member); s != nil {
		s.Opened = fresh.Opened
		return
	}
	if a.Started != 0 && len(a.Stays) >= MaxStays {
		r.endLesson(fresh.From)
	}
	if a.Started == 0 {
		a.addPage(a.finished())
		a.Stays = slices.DeleteFunc(a.Stays, func(s Stay) bool { return s.Final })
		a.Started = fresh.From
		if r.Outbox.add(Event{Type: LessonStarted, At: fresh.From}); r.Outbox.On {
			r.Outbox.Lesson = r.Outbox.Last
		}
	}
	a.Stays = append(a.Stays, fresh)
	r.Outbox.add(Event{Type: MemberJoined, At: fresh.From, Member: fresh.Member})
}

// settle makes final the stays that cannot go on, and ends the lesson with the last.
func (r *Room) settle(at time.Time, all bool) {
	a := &r.Attendance
	ended, over := a.Started, a.Started != 0
	for i := range a.Stays {
		s := &a.Stays[i]
		if !s.Final && (all || r.hasLeft(*s, at)) {
			s.Barred, s.Final = 0, true
			r.Outbox.addEnding(fmt.Sprint(i, "_", s.From), Event{Type: MemberLeft, At: s.Until, Member: s.Member, Stays: []Stay{*s}})
		}
		ended, over = max(ended, s.Until), over && s.Final
	}
	if over {
		r.endLesson(ended)
	}
}

func (r *Room) hasLeft(s Stay, at time.Time) bool {
	return !s.Open() && (s.Barred != 0 || millis(at) > s.Until.add(LeaveAfter) || !r.counts(s.Member, at))
}

func (r *Room) endLesson(at Millis) {
	r.Outbox.addEnding("end", Event{Type: LessonEnded, At: at, Started: r.Attendance.Started, Stays: r.Attendance.finished()})
	r.Outbox.addEnding("report", Event{Type: ReportReady, At: at, Started: r.Attendance.Started}) // the API also reads what relays have yet to write
	r.Attendance.Started, r.Outbox.Lesson = 0, 0
}

func (a *Attendance) addPage(stays []Stay) {
	if len(stays) > 0 {
		a.Pages, a.NewPages = a.Pages+1, append(a.NewPages, stays)
	}
}

func (a Attendance) finished() []Stay {
	return slices.DeleteFunc(slices.Clone(a.Stays), func(s Stay) bool { return !s.Final })
}

func (r *Room) checkpointEvery() time.Duration {
	if r.Outbox.On {
		return checkpointWithEventsEvery
	}
	return checkpointEvery
}

// estimate is the latest that a stay can have ended, if nobody who knows is left at a time.
func (r *Room) estimate(s Stay, noticed Millis) Millis {
	return s.bounded(min(noticed, max(s.Until, s.Opened).add(r.checkpointEvery()+checkpointSlack)))
}

func (s Stay) bounded(until Millis) Millis {
	if s.Barred != 0 {
		until = min(until, s.Barred)
	}
	return max(until, s.Until)
}
