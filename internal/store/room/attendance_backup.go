package room

import (
	"slices"
	"time"
)

// MaxRestoredStays fit one transaction. A room with more gets back its latest.
const MaxRestoredStays = 8000

// ForBackup returns the room with all of its attendance in the record. Open stays are seldom stored, so it extends them to the backup's time.
func (r Room) ForBackup(earlier []Stay, at time.Time) Room {
	r.Attendance.Stays, r.Attendance.Pages, r.Attendance.Earlier = slices.Concat(earlier, r.Attendance.Stays), 0, len(earlier)
	for i, s := range r.Attendance.Stays {
		if s.Open() {
			r.Attendance.Stays[i].Until = r.estimate(s, MillisOf(at))
		}
	}
	return r
}

// FitStays returns the longest run of rooms from the first that has at most so many stays to restore.
func FitStays(rooms []Room, most int) []Room {
	for i, r := range rooms {
		const inEvents = 4 // a stay's events are that many times its own size
		if most -= min(len(r.Attendance.Stays)+inEvents*len(r.Attendance.latest()), MaxRestoredStays); most < 0 {
			return rooms[:i]
		}
	}
	return rooms
}

// toRestore ends the stays that were open at the backup.
func (a Attendance) toRestore() (stays []Stay) {
	for _, s := range a.Stays[max(0, len(a.Stays)-MaxRestoredStays):] {
		stays = append(stays, Stay{Member: s.Member, From: s.From, Until: s.Until, Estimated: s.Estimated || s.Open(), Final: true})
	}
	return stays
}

// latest returns those of a backup's stays that were in the record.
func (a Attendance) latest() []Stay { return a.Stays[min(max(a.Earlier, 0), len(a.Stays)):] }

// lastEvents returns what a backup's room had yet to deliver, and the end of its lesson.
func (r Room) lastEvents() Batch {
	r = r.Clone()
	r.Attendance.Stays = r.Attendance.latest()
	for i, s := range r.Attendance.Stays {
		r.Attendance.Stays[i].Estimated, r.Attendance.Stays[i].Opened = s.Estimated || s.Open(), 0
	}
	if r.Outbox.Lesson != 0 { // otherwise a second end would have another ID
		r.settleAll()
	}
	return Batch{r.ID, r.OutboxName(), r.Outbox.Events}
}
