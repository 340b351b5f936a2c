# A screen's sound that waited in TURN still left after a lock of the screen

**State:** fixed.

**Found by:** a model tester, by reading. It was shown in a unit test, and not on real processes.

**How it showed:** a viewer on a stalled TURN connection could get the sound that was queued for it before the lock. The picture was recalled.

**Cause:** `Session.SetAccess` looked for each track's own source among those denied. A screen's sound is never there, since it has the screen's permission.

**Fix:** it looks for the source's permission, as the media core does. That costs nothing.

**Test:** `TestWhatWaitsInTURNLeavesOnlyIfItStillMay` in `internal/dataplane/shard`.
