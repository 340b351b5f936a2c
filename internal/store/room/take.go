package room

import (
	"slices"
	"time"
)

// Take is an unbroken stretch of one lesson with Record set. Its start names it. See journal/recording.md.
type Take struct {
	Started Millis `json:"started"`
	Ended   Millis `json:"ended,omitempty"`
	// Lesson is the Started of its LessonID, and zero before cluster version 4.
	Lesson Millis `json:"lesson,omitempty"`
	// Metadata is the room's at its end. Only the take's own key has it.
	Metadata string `json:"metadata,omitempty"`
	// After is when the take before it ended, not counting those that were over before a recorder could join.
	After Millis `json:"after,omitempty"`
}

// briefTake is the time that a recorder may need to join.
const briefTake Millis = 1000

// Running returns the take's name, or zero once it has ended.
func (t Take) Running() Millis {
	if t.Ended != 0 {
		return 0
	}
	return t.Started
}

// TrackTake must follow Track. It returns the take that the change has ended, if any.
func (r *Room) TrackTake(before *Room, at time.Time) (ended Take) {
	lesson := r.Attendance.Started
	recorded, sameLesson := r.Record && !r.Closed && lesson != 0, lesson == before.Attendance.Started
	if r.Take.Running() != 0 && (!recorded || !sameLesson) {
		r.Take.Ended = max(r.Take.Started, r.endOfTake(before.Attendance.Started, at))
		ended = r.Take
	}
	if r.Take.Running() == 0 && recorded {
		started := lesson
		if sameLesson && !before.Record {
			started = MillisOf(at)
		}
		after := r.Take.After
		if r.Take.Ended-r.Take.Started > briefTake {
			after = r.Take.Ended
		}
		r.Take = Take{Started: max(started, r.Take.Ended, r.Take.Started+1), After: after}
	}
	if recorded {
		r.Take.Lesson = r.Attendance.Lesson()
	}
	return ended
}

// endOfTake is now, unless the last of that lesson's members has gone earlier.
func (r *Room) endOfTake(lesson Millis, at time.Time) (end Millis) {
	a := r.Attendance
	isSuspended := a.Suspended != nil && a.Suspended.lastLesson().Started == lesson // it may have run until the store went back
	if isSuspended || a.Started == lesson && slices.ContainsFunc(a.Stays, func(s Stay) bool { return s.Open() && s.holdsLesson() }) {
		return MillisOf(at)
	}
	for _, s := range append(StaysIn(a.NewPages), a.Stays...) {
		if (s.Final || a.Started == lesson) && !s.Role.Watches() {
			end = max(end, s.Until)
		}
	}
	return min(end, MillisOf(at))
}
