# A take that nobody recorded was listed as a pause

**State:** fixed. No release had it.

**Found by:** a model tester of the fixes to recordings.

**How it showed:** no recorder ran during the second of three takes, of 12 s. The list said that 0.1 s was lost.

**Cause:** all the time between two takes that have files counted as a pause.

**Fix:** a take knows when the one before it ended, and its closing note says so. Only the time since then is a pause.

**Test:** `TestATakeThatNobodyRecordedIsNoPause` in `internal/egress/recording`. `TestATakeKnowsTheEndOfTheLastThatCouldHaveBeenRecorded` in `internal/store/room`.

**Cost:** 22 bytes in the room's record. The pause before an unrecorded take counts as lost too.

**What failed:** nothing.
