# An empty room kept its relays for as long as the application changed it

**State:** fixed.

**Found by:** a model-run outside test of the core under faults, from an earlier test's lead.

**How it showed:** everyone had left, and the budget was set every 20 s. After 80 s the room still had an owner and a standby.

**Cause:** the minute was counted from `Used`, which every change sets.

**Fix:** it also counts from `Attended`, which only clients set, once the relay has had the room for as long.

**Test:** `TestAnEmptyRoomIsReleasedThoughTheApplicationGoesOnChangingIt` in `internal/control/cluster/plan`.

**Cost:** none.

**What failed:** nothing.
