package room

import "slices"

// MaxRestoredStays fit one transaction. A room with more gets back its latest.
const MaxRestoredStays = 8000

// WithEarlierStays returns the room as a backup holds it, with all of its attendance in the record.
func (r Room) WithEarlierStays(earlier []Stay) Room {
	r.Attendance.Stays, r.Attendance.Pages = slices.Concat(earlier, r.Attendance.Stays), 0
	return r
}

// FitStays returns the longest run of rooms from the first that has at most so many stays to restore.
func FitStays(rooms []Room, most int) []Room {
	for i, r := range rooms {
		if most -= min(len(r.Attendance.Stays), MaxRestoredStays); most < 0 {
			return rooms[:i]
		}
	}
	return rooms
}

// toRestore ends the stays that were open at the backup when they were last stored.
func (a Attendance) toRestore() (stays []Stay) {
	for _, s := range a.Stays[max(0, len(a.Stays)-MaxRestoredStays):] {
		stays = append(stays, Stay{Member: s.Member, From: s.From, Until: s.Until, Estimated: s.Estimated || s.Open(), Final: true})
	}
	return stays
}
