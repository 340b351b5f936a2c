package room

import (
	"slices"
	"time"
)

const (
	// maxEpoch leaves a restored room 2^52 moves before JavaScript loses count.
	maxEpoch = 1 << 52
	// leastJump outruns a room's moves even if the clock has gone back.
	leastJump = 1000
)

// Reopen makes a closed room a new one. It keeps the relays, the epoch and the identity, because
// those relays may not have applied the closing yet, and every change must still wait for them.
func (r *Room) Reopen(now time.Time) {
	r.forgetUnknown()
	if r.Closed {
		r.beginLife(now)
	}
	fresh := New(r.ID, now)
	r.Created, r.Budget, r.Members, r.Closed = fresh.Created, fresh.Budget, nil, false
	r.Region, r.Rules, r.Refused, r.WaitedMS = "", Rules{}, time.Time{}, 0
	r.Booked, r.Attended, r.Devices = time.Time{}, time.Time{}, nil
	r.Restoring, r.Metadata, r.PastMetadata, r.Ended = Restoring{}, "", nil, 0
}

// Restore fills a new or closed room from a backup, as Reopen does. The backup's relays are not taken over.
//
// Nobody knows what happened after the backup. So earlier tokens are void, as their
// member may have been removed. And the epoch becomes at least the given one,
// which must outrun every move since, and every earlier restore of any backup.
func (r *Room) Restore(saved Room, now time.Time, epoch uint64) {
	r.Reopen(saved.Created)
	r.beginLife(now)
	r.Budget, r.Booked, r.Used = saved.Budget, saved.Booked, now.UTC().Truncate(time.Second)
	r.Region, r.Rules, r.Metadata = saved.Region, saved.Rules, saved.Metadata
	r.Attendance.restored = toRestore(saved.Attendance.Stays)
	r.notePart(saved, saved.progress())
	r.Epoch = max(r.Epoch, min(saved.Epoch, maxEpoch)+leastJump, epoch)
	for _, m := range saved.Members {
		m.Incarnation = newIncarnation()
		r.Members = append(r.Members, m)
	}
}

// beginLife never repeats a Began, whatever the clocks say.
func (r *Room) beginLife(now time.Time) { r.Began = max(MillisOf(now), r.Began+1) }

// Carriers lists the relays that may carry the room's media.
func (r Room) Carriers() (names []string) {
	for _, former := range r.Former {
		names = append(names, former.Relay)
	}
	if len(r.Clients) > 0 {
		names = append(names, r.Owner)
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}
