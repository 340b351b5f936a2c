# A relay that woke from a long pause planted deleted rooms on its peers

**State:** Fixed. A relay of 4f52032 or earlier can still be given such a room, until it restarts.

**Found by:** a model-run outside test of the core.

**How it showed:** a relay was paused, its lessons moved, and their rooms were deleted. It woke 65 s later, and its peers then owned one room for each. Their streams stayed reserved, so an empty cluster refused 4 of 12 lessons as `full`. SIGTERM took the whole drain timeout.

**Cause:** the woken relay read the takeover's record from its watch's socket, and handed it to its successor. A relay remembered for one minute that it had lost a room, so it took the record, and no event of its watch was left to remove it. A late mirror or change call could do the same. The hub had no such memory for a room without a lesson, so a late mirror could open standby sessions even within the minute.

**Fix:** a relay takes up a room only by a record that is ahead of its own watch (`Planner.Lost`), so the watch always brings that room's end. No time is involved. Every record passes this test before the hub or the planner sees it, and `records_outdated` counts those that fail. A room that is held never goes back to an earlier record, as before, so no member returns either.

**Test:** `TestNoRecordFromAPeerBringsBackADeletedRoom` in `internal/control/cluster`, for both messages, after a deletion, a reset of the watch and a restart.

**Cost:** none.

**What failed:** dropping a room when a write finds none was considered. It would mend only an owner that writes, and only after the harm.
