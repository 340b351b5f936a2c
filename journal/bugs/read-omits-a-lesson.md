# A read of attendance can leave out the last lesson

**State:** open.

**Found by:** a model tester of the core, at a952c4fe.

**How it showed:** for a moment after a pair returned from an outage, `GET attendance` showed only their new visits (9 of 12 rooms).

**To repeat it:** cut both members' links for 17 to 20 s, and read the attendance every 30 ms as they return. After an outage of under 7 s, every answer has the first visits.

**Cause:** `onStays` in `internal/control/cluster/attendance.go` runs `Observe` on a copy. That begins a lesson and moves the last one to `NewPages`, but only `Stays` is returned.
