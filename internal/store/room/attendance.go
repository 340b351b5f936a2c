package room

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"time"
)

// Attendance rides on the writes that joins and leaves already make. The record alone says when a member
// comes (Track). Only the owner knows when they were last heard (Observe). See journal/attendance.md.
//
// Invariant: only packets lengthen a stay or bridge a gap in it. If no relay saw its end, it ends at the last that a Book has, and is marked.

const (
	// LeaveAfter is the longest absence that is no leave. It spans a reload, a cold failover and a change of network.
	LeaveAfter = 15 * time.Second
	// accuracy is that of a stay's ends. It spans the pause between two checks of an idle connection.
	accuracy = 3 * time.Second
	// MaxStays bounds a bill. A lesson with that many is ended, and goes on as a new one.
	MaxStays = 200
	// stayPage finished stays leave the record in mid-lesson, since every change writes it whole.
	stayPage = 16
)

// Millis is a Unix time, which is a third as long in the record as a time.Time.
type Millis int64

// Time is in UTC.
func (m Millis) Time() time.Time { return time.UnixMilli(int64(m)).UTC() }

func (m Millis) add(d time.Duration) Millis { return m + Millis(d.Milliseconds()) }

func orNever(m Millis) Millis { return cmp.Or(m, never) }

// MillisOf drops what is finer.
func MillisOf(t time.Time) Millis { return Millis(t.UnixMilli()) }

// Stay is a time that a member spent in the lesson.
type Stay struct {
	Member string `json:"m"`
	// Role is set once, since a change of role begins another stay. Lesson is the Started of its lesson, and zero before cluster version 4: see WithLessons.
	Role   Role   `json:"role,omitempty"`
	Lesson Millis `json:"lesson,omitempty"`
	From   Millis `json:"from"`
	// Until is when they were last known to be there.
	Until Millis `json:"until"`
	// Estimated says that nobody saw its end, so that it may be short. From release 0.6 or earlier, it may also hold time that nobody heard.
	Estimated bool `json:"estimated,omitempty"`
	// Unseen becomes Estimated with Final, unless a later packet comes first.
	Unseen bool `json:"unseen,omitempty"`
	// EndHeard says that such a release's estimate was followed by packets, so that Until is exact.
	EndHeard bool `json:"end_heard,omitempty"`
	// Opened is when they last came. It is zero once they have gone.
	Opened Millis `json:"opened,omitempty"`
	// Due, unless zero, is when the first packet must have come if that is sooner than LeaveAfter. A later one begins another stay.
	Due Millis `json:"due,omitempty"`
	// Barred is when it was cut short. If it is open, it waits for the owner to say when the member was last heard.
	Barred Millis `json:"barred,omitempty"`
	// Cut is when the member ceased to count, and Back when they did so again, if that was within LeaveAfter. Unlike Barred, they outlast Final.
	Cut  Millis `json:"cut,omitempty"`
	Back Millis `json:"back,omitempty"`
	// Admitted says that it began as its member came to count, or may have, so that the time before it was no gap.
	Admitted bool `json:"admitted,omitempty"`
	// Void is only read. An earlier program set it in an empty stay that it had announced for a lesson that was over.
	Void bool `json:"void,omitempty"`
	// Recorded says that the room had Record set at some time in it.
	Recorded bool `json:"recorded,omitempty"`
	// Bill is the Name of its LessonEnded, and Further is that event's: see BillsAgain. A stay that left the record in mid-lesson has neither.
	Bill    string `json:"bill,omitempty"`
	Further bool   `json:"further,omitempty"`
	// Final says that it cannot go on.
	Final bool `json:"final,omitempty"`
}

// Open reports whether the member is there, as far as the record knows.
func (s Stay) Open() bool { return s.Opened != 0 }

// hasExactEnd is false for an open stay, which a backup extends.
func (s Stay) hasExactEnd() bool { return !s.Open() && !s.Unseen && (!s.Estimated || s.EndHeard) }

// name tells it from the room's other stays, in a webhook's ID.
func (s Stay) name() string {
	return fmt.Sprintf("%08x_%d", crc32.ChecksumIEEE([]byte(s.Member)), s.From)
}

func (s Stay) empty() bool { return s.Until == s.From }

// after moves its start past that of an empty one among some others. A member and a start are all that pairs a visit's events.
func (s Stay) after(others []Stay) Stay {
	for slices.ContainsFunc(others, func(other Stay) bool { return other.Member == s.Member && other.From == s.From && other.empty() }) {
		s.From++
	}
	s.Until = max(s.Until, s.From)
	return s
}

// due is the latest time at which a packet continues the stay.
func (s Stay) due() Millis {
	if s.empty() && s.Due != 0 {
		return s.Due
	}
	return s.Until.add(LeaveAfter)
}

// lastSign is its last packet. A dial holds an empty one open, so that someone who keeps trying causes no events.
func (s Stay) lastSign() Millis {
	if s.empty() {
		return max(s.Until, s.Opened)
	}
	return s.Until
}

// leftAt is when a stay that is not open could no longer go on. That is not before its end, whichever clock barred it.
func (s Stay) leftAt() Millis {
	barred := max(s.Until, orNever(s.Barred))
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
	// ByPlace says that the running lesson began without it. Its leaves are named to the end as release 0.6 names them, by their stays' places.
	ByPlace bool `json:"by_place,omitempty"`
	// Observed is when the owner last stored what it knew.
	Observed Millis `json:"observed,omitempty"`
	// Admitted is when someone was last let in whose stay only their packet can begin.
	Admitted Millis `json:"admitted,omitempty"`
	// Lost, unless zero, is when all of the room's relays were found dead.
	Lost Millis `json:"lost,omitempty"`
	// Stopped, unless zero, is when nodes started again on a store that may have gone back: see SuspectStop.
	Stopped Millis `json:"stopped,omitempty"`
	// Suspended is the lesson that ran at a snapshot, until Recover has billed it. No change alters it in place.
	Suspended *Entry `json:"suspended,omitempty"`
	// Owners are the running lesson's earlier ones that the record no longer names: see Bookkeepers.
	Owners []string `json:"owners,omitempty"`
	// Moved counts the running lesson's stays that are in pages.
	Moved int `json:"moved,omitempty"`
	// Pages counts the room's, which each have a key of their own.
	Pages int `json:"pages,omitempty"`
	// Paged is the latest end of a stay in them. Zero means that it is not known.
	Paged Millis `json:"paged,omitempty"`
	// NewPages are the last of those, which the change in hand has taken out of the record. The store writes them with it.
	NewPages []Page `json:"-"`
	// Mended are the pages that a restore has corrected, by number. The store writes them likewise.
	Mended map[int]Page `json:"-"`
	// Remains, unless nil, are of the room that the change in hand has deleted or replaced. The store writes them likewise.
	Remains *Remains `json:"-"`
	// Earlier counts the leading Stays that a backup has taken from pages.
	Earlier int `json:"earlier,omitempty"`

	restored  []Stay   // by the change in hand
	suspected Millis   // likewise
	deleted   bool     // likewise
	evidence  Evidence // see Consult
}

// AnyoneThere reports whether a stay is open.
func (a Attendance) AnyoneThere() bool { return slices.ContainsFunc(a.Stays, Stay.Open) }

// NeedsRecorder reports whether a lesson is to be recorded, and is not over.
func (r Room) NeedsRecorder(at time.Time) bool {
	return r.Record && !r.Closed && !r.ClosedBy(at) && slices.ContainsFunc(r.Attendance.Stays, func(s Stay) bool { return s.holdsLesson() && !r.hasLeft(s, at) })
}

// holdsLesson is false for an observer, who neither starts a lesson nor prolongs it.
func (s Stay) holdsLesson() bool { return !s.Final && !s.Role.Watches() }

// showsClass reports whether its lesson lasted until its end.
func (s Stay) showsClass() bool { return !s.Role.Watches() && !s.Void }

// Lesson is what the running lesson's stays and events carry.
func (a Attendance) Lesson() Millis {
	if a.Named {
		return a.Started
	}
	return 0
}

// NameLessons sets Named. Release 0.6 may have written a lesson that is running, and keeps no sign of a wait. So any of its stays may follow one.
func (a *Attendance) NameLessons() {
	if !a.Named && a.Started != 0 {
		a.ByPlace = true
		for i := range a.Stays {
			a.Stays[i].Admitted = true
		}
	}
	a.Named = true
}

func (a Attendance) isFull() bool { return a.Started != 0 && a.Moved+len(a.Stays) >= MaxStays }

// begin stores a new stay. An observer has one only during a lesson.
func (r *Room) begin(s Stay) {
	a := &r.Attendance
	if s.Role.Watches() && (a.Started == 0 || a.isFull()) {
		return
	}
	if a.isFull() {
		r.splitLesson(max(s.From, a.Started+1))
	}
	r.addStay(s)
}

// addStay puts a stay in the running lesson, or starts one with it.
func (r *Room) addStay(s Stay) {
	a := &r.Attendance
	if s.From <= a.Paged {
		earlier, _ := a.earlier(s.From)
		s = s.after(earlier)
	}
	s = s.after(a.Stays)
	r.startLesson(s.From)
	s.Lesson, s.Recorded = a.Lesson(), r.Record
	s.Admitted = s.Admitted || a.Admitted.add(-accuracy) <= s.From && s.From <= a.Admitted.add(LeaveAfter)
	a.Stays = append(a.Stays, s)
	r.Outbox.add(Event{Type: MemberJoined, At: s.From, Member: s.Member, Lesson: s.Lesson})
}

// splitLesson ends the running one at a time, and starts the next with the rest of each stay that goes on.
func (r *Room) splitLesson(at Millis) {
	a := &r.Attendance
	var rests []Stay
	for i, s := range a.Stays {
		if s.Final || s.From >= at {
			continue
		}
		if head := &a.Stays[i]; s.Open() || s.Until > at {
			head.Until, head.Opened, head.Unseen, head.Cut, head.Back = min(s.Until, at), 0, false, 0, 0
			s.From, s.Until, s.Admitted = at, max(s.Until, at), false
			rests = append(rests, s)
		}
		r.finish(i)
	}
	r.endLesson(at)
	r.startLesson(at)
	for _, s := range rests {
		r.addStay(s)
	}
}

// startLesson does nothing if one is running.
func (r *Room) startLesson(at Millis) {
	a := &r.Attendance
	if a.Started != 0 {
		return
	}
	a.addPage(a.finished())
	a.Stays = slices.DeleteFunc(a.Stays, func(s Stay) bool { return s.Final })
	if a.Started, a.ByPlace = at, false; a.Pages > 0 && a.Paged == 0 { // an earlier release wrote them, before this lesson
		a.Paged = at - 1
	}
	if r.Outbox.add(Event{Type: LessonStarted, At: at, Lesson: a.Lesson()}); r.Outbox.On {
		r.Outbox.Lesson = r.Outbox.Last
	}
}

// settle makes final the stays that are over. It ends the lesson with the last of its class who came before a time.
// A watcher's ends no later than the class's last packet.
func (r *Room) settle(before Millis, isOver func(Stay) bool) {
	a := &r.Attendance
	isLeaving := func(s Stay) bool { return !s.Final && isOver(s) }
	ends := a.Started != 0 && slices.ContainsFunc(a.Stays, isLeaving) &&
		!slices.ContainsFunc(a.Stays, func(s Stay) bool { return s.holdsLesson() && s.From < before && !isOver(s) })
	ended := a.Started
	for _, s := range a.Stays {
		if s.showsClass() && (!ends || s.Final || isOver(s)) {
			ended = max(ended, s.Until)
		}
	}
	for i, s := range a.Stays {
		if isLeaving(s) && !s.Role.Watches() {
			r.finish(i)
		}
	}
	for i, s := range a.Stays {
		if !s.Role.Watches() || !isLeaving(s) && (s.Final || !ends || s.From >= before) {
			continue
		}
		a.Stays[i].Until, a.Stays[i].Opened = max(s.From, min(s.Until, ended)), 0
		r.finish(i)
	}
	if ends {
		r.endLesson(ended)
	}
}

func (r *Room) finish(i int) {
	s := &r.Attendance.Stays[i]
	s.Due, s.Barred, s.Final, s.Lesson = 0, 0, true, r.Attendance.Lesson()
	s.Estimated, s.EndHeard, s.Unseen = s.Estimated || s.Unseen, s.EndHeard && !s.Unseen, false
	if s.Estimated {
		r.Doubted = max(r.Doubted, s.Until)
	}
	name := s.name()
	if !r.Attendance.Named || r.Attendance.ByPlace {
		name = fmt.Sprint(i, "_", s.From)
	}
	r.Outbox.addEnding(name, Event{Type: MemberLeft, At: s.Until, Member: s.Member, Lesson: s.Lesson, Stays: []Stay{*s}})
}

func (r *Room) settleAll() { r.settle(never, func(Stay) bool { return true }) }

func (r *Room) hasLeft(s Stay, at time.Time) bool {
	return !s.Open() && (r.barred(s, at).Barred != 0 || MillisOf(at) > s.leftAt())
}

func (r *Room) endLesson(at Millis) {
	first, further := r.bills(at)
	r.Outbox.add(first)
	// The report is ready at once, since the API also reads what relays have yet to write.
	r.Outbox.addEnding("report", Event{Type: ReportReady, At: at, Lesson: r.Attendance.Lesson(), Started: r.Attendance.Started, OfLesson: r.Outbox.LessonReports})
	if len(further.Stays) > 0 {
		r.Outbox.add(further)
	}
	r.Attendance.Started, r.Attendance.Moved, r.Attendance.Stopped, r.Outbox.Lesson = 0, 0, 0, 0
}

// moved returns the running lesson's stays that are in pages. A damaged page costs only its own.
func (a Attendance) moved() (stays []Stay) {
	for _, since := range []Millis{a.Started, 0} { // a late stay may have ended earlier, and so may one by another clock
		if len(stays) < a.Moved {
			stays, _ = a.earlier(since)
			stays = slices.DeleteFunc(stays, func(s Stay) bool { return s.Lesson != a.Started })
		}
	}
	return stays
}

// moveFinished keeps each member's last stay, by which messages and late spans are judged. Release 0.6 would leave the others out of its bill.
func (r *Room) moveFinished() {
	a := &r.Attendance
	if !a.Named || a.ByPlace || a.Stopped != 0 || len(a.Stays) < stayPage {
		return
	}
	var kept, gone []Stay
	for i, s := range a.Stays {
		isLater := func(other Stay) bool { return other.Final && other.Member == s.Member }
		if s.Final && (r.indexOf(s.Member) < 0 || slices.ContainsFunc(a.Stays[i+1:], isLater)) {
			gone = append(gone, s)
		} else {
			kept = append(kept, s)
		}
	}
	if len(gone) < stayPage {
		return
	}
	a.Stays = kept
	if a.addPage(gone); a.Started != 0 {
		a.Moved += len(gone)
	}
}

func (a Attendance) finished() []Stay {
	return slices.DeleteFunc(slices.Clone(a.Stays), func(s Stay) bool { return !s.Final })
}
