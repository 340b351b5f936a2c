# A change that waited for the quorum drops a visit from the bill

**State:** open.

**Found by:** a model tester of the core, at a952c4fe.

**How it showed:** a student who attended 33 s in two visits was billed 8 s in one, as exact (12 of 12 rooms).

**To repeat it:** cut every node from the store during a lesson. Have the student leave for 18 s, return for 25 s, and leave. Delete the room, remove the student or set `waiting`, and repeat that call while the store is mended. If the call comes 12 s after the mending, both visits are billed.

**Cause:** only the owner knows of the second visit. `missing` in `internal/store/room/observe.go` asks whether it counts by the present record, in which the member is gone or waits.

See also [unstored visits](unstored-visits-dropped.md).
