# One fast clock expired every room

**State:** fixed for all that the store holds. a952c4fe has it. [A lone clock](lone-clock-is-trusted.md) is another bug.

**Found by:** a model tester.

**How it showed:** with `room-expiry`, a node whose clock was far ahead deleted every room, with its attendance. It would also give up on any event at its first failed delivery.

**Cause:** an age was the difference of two times of day. The sweep wanted a second clock only if a second relay was listed, and webhooks wanted none.

**Fix:** the nodes add up, on their monotonic clocks, how long the store has run since some of its revisions (`internal/store/ages.go`). A room's expiry is judged no later than its last use plus that time, which also guards its hours and bookings. An event is given up by that time and the sender's own. This holds even if all clocks are wrong together.
Reports expire only while a second clock agrees, or no other relay is listed (`TestAClockThatNobodyHasCheckedExpiresNothing`). So a cluster of one still expires them by its own clock.

**Test:** `TestALoneNodeWhoseClockJumpsExpiresNoRoomEarly` in `internal/node`, `TestAnEventThatOnlyTheWallClockCallsOldIsNotGivenUp` in `internal/egress/events`, and `TestAnAgeIsNeverTooHighAndAYearOfThemStaysSmall` in `internal/store`.

**Cost:** a read a minute on each node, and a write a minute in the cluster. Deletions come up to a tenth later, plus the cluster's downtime. Ages begin at the upgrade, so no room expires for one `room-expiry` after it.

**What failed:** on paper, always asking for a second clock: a cluster of one would never expire a room. Ages in memory alone would begin again at each restart.
