package room

import "time"

const (
	// maxEpoch leaves a restored room 2^52 moves before JavaScript loses count.
	maxEpoch = 1 << 52
	// leastJump outruns a room's moves even if the clock has gone back.
	leastJump = 1000
)

// Reopen makes a closed room a new one. It keeps the relays and the epoch, because
// those relays may not have applied the closing yet.
func (r *Room) Reopen(now time.Time) {
	fresh := New(r.ID, now)
	if r.Closed && fresh.Created.Equal(r.Created) { // Created tells the two apart
		fresh.Created = fresh.Created.Add(time.Millisecond)
	}
	r.Created, r.Budget, r.Members, r.Closed = fresh.Created, fresh.Budget, nil, false
	r.Booked = time.Time{}
}

// Restored returns a room from a backup as it may be stored again, on no relay.
//
// Nobody knows what happened after the backup. So earlier tokens are void, as their
// member may have been removed. And the epoch becomes the time in milliseconds,
// which outruns every move since, and every earlier restore of any backup.
func (r Room) Restored(now time.Time) Room {
	restored := New(r.ID, r.Created)
	restored.Budget, restored.Booked, restored.Used = r.Budget, r.Booked, now.UTC().Truncate(time.Second)
	restored.Epoch = max(min(r.Epoch, maxEpoch)+leastJump, uint64(now.UnixMilli()))
	for _, m := range r.Members {
		m.Incarnation = newIncarnation()
		restored.Members = append(restored.Members, m)
	}
	return restored
}
