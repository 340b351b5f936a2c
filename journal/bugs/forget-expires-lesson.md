# `relays forget` let the room of a running lesson expire

**State:** fixed.

**Found by:** a model-run outside test that followed earlier testers' leads.

**How it showed:** a lesson had run for longer than `--room-expiry` with no join or change, on a relay with no standby. The relay died and was forgotten. The next sweep deleted the room, and its members got the final `no_room` (3 of 3 runs).

**Cause:** a room that lists clients never expires, so `Used` is set only when the list changes. `Forget` emptied the list without setting it. A former owner that took itself off a room with no owner did the same, and so did a refused client's `leave`.

**Fix:** each of those writes calls `Room.Attend`.

**Test:** `TestALongLessonsRoomDoesNotExpireWhenItsRelayIsTakenOff` in `internal/control/cluster/plan`.

**Cost:** none.

**What failed:** nothing.
