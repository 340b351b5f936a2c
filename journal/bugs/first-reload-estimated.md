# An early reload marks a room's first visit as estimated

**State:** open.

**Found by:** a model tester of the core, at a952c4fe.

**How it showed:** with no fault, 12 of 12 such visits were billed as `estimated`.

**To repeat it:** join an empty room, and leave before media has connected. Join again a few seconds later, and hold the lesson. Without the first try, no visit is estimated.

**Cause:** the first join is dated before the owner's `hearing.since`. `judge` in `internal/store/room/observe.go` takes that for a takeover, and the mark outlasts the reload.
