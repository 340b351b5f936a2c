# An export showed a deleted room's child

**State:** fixed.

**Found by:** a model tester.

**How it showed:** a room was deleted, and made again for other people within ten minutes. The second room's export began with the first one's lesson.

**Cause:** sessions were grouped by time alone.

**Fix:** a folder's name has its room's time of creation, and two rooms never share a recording.

**Test:** `TestARoomThatIsMadeAgainHasARecordingOfItsOwn` in `internal/egress/recording`.

**Cost:** it needs cluster version 3. Earlier folders are grouped as before.

**What failed:** nothing.
