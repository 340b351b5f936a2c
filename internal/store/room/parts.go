package room

import (
	"fmt"
	"slices"
)

// A room's attendance has no bound, and a call or a transaction has. So a backup's room is restored in parts, the oldest first.

const (
	// RestoreBytes of attendance and events fit a transaction, beside the records. etcd takes 1.5 MiB.
	RestoreBytes = 768 << 10
	// partBytes leaves room for a lesson's events, and for two pages that are corrected.
	partBytes = RestoreBytes / 2
	// These are sizes in JSON, without the IDs.
	stayBytes, eventBytes = 150, 185
)

// Part says which of a saved room's stays a copy of it has. It is zero if that has all.
type Part struct {
	From int `json:"from"`
	Of   int `json:"of"`
}

// Restoring is zero unless a restore has yet to bring back some of a room's stays.
type Restoring struct {
	// Backup, unless empty, says that the room has just the first Done stays of that one.
	Backup string `json:"backup,omitempty"`
	Done   int    `json:"done"`
}

// Parts splits a backup's room. It fills them from the end, so that the last has the whole of the last lesson.
func (r Room) Parts() (parts []Room) {
	stays := r.Attendance.Stays
	for from, end := len(stays), len(stays); end > 0; end = from {
		for size := 0; from > 0 && size < partBytes; from-- {
			size += bytesOf(stays[from-1 : from])
		}
		part := r
		part.Attendance.Stays, part.Attendance.Earlier = stays[from:end], max(0, r.Attendance.Earlier-from)
		part.Part = Part{r.Part.From + from, max(r.Part.Of, len(stays))}
		parts = append(parts, part)
	}
	if len(parts) <= 1 {
		return []Room{r}
	}
	slices.Reverse(parts)
	return parts
}

// IsLastPart is true of a whole room too.
func (r Room) IsLastPart() bool { return r.Part.From+len(r.Attendance.Stays) >= r.Part.Of }

func (r Room) backupName() string { return fmt.Sprint(r.Identity, "/", r.Part.Of) }

// progress is that of a room which has got this part, and those before it.
func (r Room) progress() Restoring {
	if r.IsLastPart() {
		return Restoring{}
	}
	return Restoring{r.backupName(), r.Part.From + len(r.Attendance.Stays)}
}

// BillBytes is about the most that a backup's room adds to a restore in attendance and events.
func (r Room) BillBytes() int {
	return bytesOf(r.Attendance.Stays) + r.LastEvents().Bytes()
}

// Bytes is about the most that a batch takes in the store, with its compressed spare.
func (b Batch) Bytes() (size int) {
	size = 2 * (len(b.Metadata) + b.PastMetadata.bytes())
	for _, e := range b.Events {
		size += eventBytes + len(b.Room) + len(b.Outbox) + len(e.Member) + len(e.Location) + bytesOf(e.Stays)
	}
	if len(b.Events) == 0 {
		return 0
	}
	return size + size/2
}

func bytesOf(stays []Stay) (size int) {
	for _, s := range stays {
		size += stayBytes + len(s.Member)
	}
	return size
}

// FitParts returns the first parts that have at most so many BillBytes, with at most one of each room.
func FitParts(parts []Room, most int) []Room {
	parts = Fit(parts, most, Room.BillBytes)
	if i := slices.IndexFunc(parts, func(part Room) bool { return !part.IsLastPart() }); i >= 0 {
		return parts[:i+1]
	}
	return parts
}

// Fit returns the first item, and as many more as keep their size within a bound.
func Fit[T any](items []T, most int, size func(T) int) []T {
	for i, item := range items {
		if most -= size(item); most < 0 {
			return items[:max(i, 1)]
		}
	}
	return items
}
