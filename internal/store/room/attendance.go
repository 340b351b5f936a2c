package room

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Attendance rides on the writes that joins and leaves already make. The record alone says when a member
// comes (Track). Only the owner knows when they were last heard (Observe). See journal/attendance.md.
//
// Invariant: only packets lengthen a stay or bridge a gap in it. Time that no relay watched is estimated, and stays marked.

const (
	// LeaveAfter is the longest absence that is no leave. It spans a reload, a cold failover and a change of network.
	LeaveAfter = 15 * time.Second
	// accuracy is that of a stay's ends. It spans the pause between two checks of an idle connection.
	accuracy = 3 * time.Second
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

// MillisOf drops what is finer.
func MillisOf(t time.Time) Millis { return Millis(t.UnixMilli()) }

// Stay is a time that a member spent in the lesson.
type Stay struct {
	Member string `json:"m"`
	// Role is the member's last in it. Lesson is the Started of its lesson, and zero before cluster version 4: see WithLessons.
	Role   Role   `json:"role,omitempty"`
	Lesson Millis `json:"lesson,omitempty"`
	From   Millis `json:"from"`
	// Until is when they were last known to be there.
	Until     Millis `json:"until"`
	Estimated bool   `json:"estimated,omitempty"`
	// EndHeard says that an estimate was followed by packets, so that Until is exact.
	EndHeard bool `json:"end_heard,omitempty"`
	// Opened is when they last came. It is zero once they have gone.
	Opened Millis `json:"opened,omitempty"`
	// Due, unless zero, is when the first packet must have come if that is sooner than LeaveAfter. A later one begins another stay.
	Due Millis `json:"due,omitempty"`
	// Barred is when it was cut short. If it is open, it waits for the owner to say when the member was last heard.
	Barred Millis `json:"barred,omitempty"`
	// Final says that it cannot go on.
	Final bool `json:"final,omitempty"`
}

// Open reports whether the member is there, as far as the record knows.
func (s Stay) Open() bool { return s.Opened != 0 }

// hasExactEnd is false for an open stay, which a backup extends.
func (s Stay) hasExactEnd() bool { return !s.Open() && (!s.Estimated || s.EndHeard) }

func (s Stay) empty() bool { return s.Until == s.From }

// due is the latest time at which a packet continues the stay.
func (s Stay) due() Millis {
	if s.empty() && s.Due != 0 {
		return s.Due
	}
	return s.Until.add(LeaveAfter)
}

// leftAt is when a stay that is not open could no longer go on. That is not before its end, whichever clock barred it.
func (s Stay) leftAt() Millis {
	barred := max(s.Until, cmp.Or(s.Barred, never))
	if s.empty() && s.Barred != 0 {
		return barred
	}
	return min(s.Until.add(LeaveAfter), barred)
}

// InOrder sorts stays by their starts, in place. A relay that was cut off stores some late.
func InOrder(stays []Stay) []Stay {
	slices.SortStableFunc(stays, func(a, b Stay) int { return cmp.Compare(a.From, b.From) })
	return stays
}

// Attendance is that of the running lesson, or else of the last one.
type Attendance struct {
	// Started is zero between lessons.
	Started Millis `json:"started,omitempty"`
	Stays   []Stay `json:"stays,omitempty"`
	// Named says that the cluster has the feature Lessons.
	Named bool `json:"named,omitempty"`
	// Observed is when the owner last stored what it knew.
	Observed Millis `json:"observed,omitempty"`
	// Lost, unless zero, is when all of the room's relays were found dead.
	Lost Millis `json:"lost,omitempty"`
	// Pages counts the earlier lessons, which each have a key of their own.
	Pages int `json:"pages,omitempty"`
	// Paged is the latest end of a stay in them. Zero means that it is not known.
	Paged Millis `json:"paged,omitempty"`
	// NewPages are the last of those, which the change in hand has taken out of the record. The store writes them with it.
	NewPages []Page `json:"-"`
	// Mended are the pages that a restore has corrected, by number. The store writes them likewise.
	Mended map[int]Page `json:"-"`
	// Earlier counts the leading Stays that a backup has taken from pages.
	Earlier int `json:"earlier,omitempty"`

	restored []Stay // by the change in hand
	stop     Span   // see KnowOfStop
}

// AnyoneThere reports whether a stay is open.
func (a Attendance) AnyoneThere() bool { return slices.ContainsFunc(a.Stays, Stay.Open) }

// NeedsRecorder reports whether a lesson is to be recorded, and is not over.
func (r Room) NeedsRecorder(at time.Time) bool {
	return r.Record && !r.Closed && !r.ClosedBy(at) && slices.ContainsFunc(r.Attendance.Stays, func(s Stay) bool { return s.holdsLesson() && !r.hasLeft(s, at) })
}

// holdsLesson is false for an observer, who neither starts a lesson nor prolongs it.
func (s Stay) holdsLesson() bool { return !s.Final && !s.Role.Watches() }

// Lesson is what the running lesson's stays and events carry.
func (a Attendance) Lesson() Millis {
	if a.Named {
		return a.Started
	}
	return 0
}

// begin stores a new stay. An observer has one only during a lesson.
func (r *Room) begin(s Stay) {
	a := &r.Attendance
	if s.Role.Watches() && (a.Started == 0 || len(a.Stays) >= MaxStays) {
		return
	}
	if a.Started != 0 && len(a.Stays) >= MaxStays {
		r.endLesson(s.From)
	}
	r.startLesson(s.From)
	s.Lesson = a.Lesson()
	a.Stays = append(a.Stays, s)
	r.Outbox.add(Event{Type: MemberJoined, At: s.From, Member: s.Member, Lesson: s.Lesson})
}

// startLesson does nothing if one is running.
func (r *Room) startLesson(at Millis) {
	a := &r.Attendance
	if a.Started != 0 {
		return
	}
	a.addPage(a.finished())
	a.Stays = slices.DeleteFunc(a.Stays, func(s Stay) bool { return s.Final })
	if a.Started = at; a.Pages > 0 && a.Paged == 0 { // an earlier release wrote them, before this lesson
		a.Paged = at - 1
	}
	if r.Outbox.add(Event{Type: LessonStarted, At: at, Lesson: a.Lesson()}); r.Outbox.On {
		r.Outbox.Lesson = r.Outbox.Last
	}
}

// settle makes final the stays that are over. It ends the lesson with the last of its class who came before a time.
func (r *Room) settle(before Millis, isOver func(Stay) bool) {
	a := &r.Attendance
	ended, anyLeft, anyStays := a.Started, false, false
	for i, s := range a.Stays {
		if !s.Final && isOver(s) {
			r.finish(i)
			anyLeft = true
		} else if s.holdsLesson() {
			anyStays = anyStays || s.From < before
			continue
		}
		if !s.Role.Watches() {
			ended = max(ended, s.Until)
		}
	}
	if a.Started == 0 || !anyLeft || anyStays {
		return
	}
	for i, s := range a.Stays {
		if !s.Final && s.Role.Watches() && s.From < before {
			a.Stays[i].Until, a.Stays[i].Opened = max(s.From, min(s.Until, ended)), 0
			r.finish(i)
		}
	}
	r.endLesson(ended)
}

func (r *Room) finish(i int) {
	s := &r.Attendance.Stays[i]
	s.Due, s.Barred, s.Final, s.Lesson = 0, 0, true, r.Attendance.Lesson()
	r.Outbox.addEnding(fmt.Sprint(i, "_", s.From), Event{Type: MemberLeft, At: s.Until, Member: s.Member, Lesson: s.Lesson, Stays: []Stay{*s}})
}

func (r *Room) settleAll() { r.settle(never, func(Stay) bool { return true }) }

func (r *Room) hasLeft(s Stay, at time.Time) bool {
	return !s.Open() && (r.barred(s, at).Barred != 0 || MillisOf(at) > s.leftAt())
}

func (r *Room) endLesson(at Millis) {
	r.Outbox.addEnding("end", Event{Type: LessonEnded, At: at, Lesson: r.Attendance.Lesson(), Started: r.Attendance.Started, Stays: InOrder(r.Attendance.finished())})
	// The report is ready at once, since the API also reads what relays have yet to write.
	r.Outbox.addEnding("report", Event{Type: ReportReady, At: at, Lesson: r.Attendance.Lesson(), Started: r.Attendance.Started, OfLesson: r.Outbox.LessonReports})
	r.Attendance.Started, r.Outbox.Lesson = 0, 0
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
	latest := min(noticed, s.Until.add(r.checkpointEvery()+checkpointSlack), cmp.Or(r.Attendance.Lost, never), cmp.Or(s.Barred, never))
	return max(latest, s.Until)
}
